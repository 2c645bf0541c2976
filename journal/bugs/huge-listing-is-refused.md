# One user's long names can get everybody's listings of groups or transactions refused

Open. A refusal that lasts. It came with [the limit on gathered answers](gathered-answers-escape-the-budgets.md), which cured a worse bug.

**How it showed.** In a test, a client makes 4,200 transactional ids of 32,000 bytes. A ListTransactions without a filter then gets `POLICY_VIOLATION`, however often it is repeated.
That holds for everyone who may describe those ids, until they expire, by default after seven days without use. The default limits also allow an honest fleet more ids on one broker than can be listed.

**Cause.** An answer to ListGroups or ListTransactions is gathered in memory and is refused beyond 128 MiB, while a broker's coordinators may hold far more. Neither request has a cursor.
ListGroups can be filtered only by state and type, so for groups a filter may not help.

**Fix.** None yet, and none was built. A shortened list would be a wrong answer, and without the limit listings exhaust the memory. A frame begins with its length, so an answer cannot be sent while it is gathered.
It could be spooled to a disk, or its rows could share their names with the coordinators. Meanwhile, use a filter, or [ACLs](../../docs/security.md) that say who may make groups and transactional ids.

**Tests.** `a_client_with_long_transactional_ids_does_not_keep_them_all_from_being_listed` is expected to fail. The case of groups was read, and not run.

**Review.** `a_listing_that_would_be_huge_is_refused` was rearranged to share its setup with that test. By reading, it demands the same two answers, each now from a fresh cluster. The fix must replace it.
