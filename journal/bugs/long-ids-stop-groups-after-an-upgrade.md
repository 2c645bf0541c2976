# An upgrade could stop the groups of a coordinator that held many long ids from growing

Status: fixed, other

Fixed. A stall, in no release. It came with [the charge for listings](huge-listing-is-refused.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, a coordinator loaded nearly as many groups with ids of 2,000 bytes as an earlier release had room for. One of them then committed for a further partition, and got `INVALID_COMMIT_OFFSET_SIZE`.

**Cause.** The higher charge put what existed over the limit, where new offsets are refused, and over twice the limit, where members are too.

**Fix.** [As for transactional ids](long-ids-stop-transactions-after-an-upgrade.md), the charge for a listing goes to a budget of its own. It refuses only a new group, or a protocol type that is longer than both the group's own and `consumer`.

**Cost.** Three more words of memory for each group.

**Tests.** `groups_with_long_ids_that_an_earlier_release_had_room_for_can_grow_and_give_their_room_back`, seen to fail without the fix. `a_groups_id_takes_memory_once_for_each_offset_whose_record_repeats_it` expects again what it did before the charge for listings.

**Review.** Read, and the tests of the budgets were run. The charge is set anew after each event, and is zero before a group is dropped, so it neither leaks nor goes below zero. The changed test is again exactly what it was.
A new group whose only JoinGroup has waited in the queue is counted twice when its turn comes, so it can be refused the very last row. Protocol types, which earlier releases did not count, still count once as memory.
