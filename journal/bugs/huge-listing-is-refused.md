# One user's long names could get everybody's listings of groups or transactions refused

Status: fixed, other

Fixed. A refusal that lasted. It came with [the limit on gathered answers](gathered-answers-escape-the-budgets.md), which cured a worse bug. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, a client made 4,200 transactional ids of 32,000 bytes. A ListTransactions without a filter then got `POLICY_VIOLATION`, for everyone who might describe those ids, until they expired.
The default limits also allowed an honest fleet more ids on one broker than could be listed.

**Cause.** An answer to ListGroups or ListTransactions was refused beyond 128 MiB, while a broker's coordinators could hold 4 GiB of names. Neither request has a cursor, and a frame cannot exceed 2 GiB.

**Fix.** What can be stored can now be listed. A group or transactional id is charged at least eight times its row in a listing, so with the defaults a listing has under 512 MiB, and one user can cause half of that.
That also charges an empty group for its protocol type, which nothing counted. Rows are encoded in the slice that finds them, and only a listing that no frame can hold is refused.

**Cost.** Fewer long names fit: a transactional id of over 32 bytes, or a group's id of over about 240, is charged 8 bytes for each further one. Of ids of 36 bytes 5% fewer fit, and of 100 bytes 44% fewer. Those that exist are kept.
The bound on a broker's memory rises by about 2 GiB, and the largest answer takes longer to copy. A listing can still exceed a frame if `broker.coordinator.memory_bytes` is about four times its default, or with names that an earlier release took. Some clients refuse an answer of over 100 MB unless they are told otherwise.

**Tests.** `a_client_with_long_transactional_ids_does_not_keep_them_all_from_being_listed` was an expected failure. It now also counts the rows, and has the memory for all 4,200 ids.
`a_listing_of_full_coordinators_takes_at_most_an_eighth_of_their_memory` replaces the test of the refusal, and fails without the fix. Also `groups_are_listed_in_every_version`. `a_listing_is_refused_only_if_it_nearly_fills_a_frame` checks where the refusal begins, but builds no such listing.
On real processes, one client filled all 16 coordinators with 8,286 ids, and all were listed in 253 MiB. Each of three such listings held up a write for 0.1 to 0.3 s, on a busy machine.

**Review.** The new charge [could stop transactions after an upgrade](long-ids-stop-transactions-after-an-upgrade.md). It could [stop groups from growing](long-ids-stop-groups-after-an-upgrade.md) too. Both now go to a budget of their own.
The changed tests are as strict as before, but that none shows a refusal. No name that the reviewed release took is too long to encode. All slices go by the rights that the request came with.
