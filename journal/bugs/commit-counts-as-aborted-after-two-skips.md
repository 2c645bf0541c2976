# A lost commit marker counts as an abort, if its producer has since used many partitions and its coordinator has skipped offsets too

Open. A wrong answer. What [a fix](forgotten-commit-counts-as-aborted.md) has left, beside [the case of a new producer id](former-ids-commit-counts-as-aborted.md).

**How it shows.** In a story, a partition loses a commit marker in a skip. Before its leader can ask for that, the producer commits in 40 other partitions, and the coordinator's log skips offsets too.
The leader then aborts the committed transaction.

**Cause.** The coordinator remembers the last marker of 32 earlier partitions, and gives a stand-in for the others. After a skip of its own it gives none, since what is open there may be a transaction whose record it has lost,
and that [must not be committed](stand-in-commits-a-lost-transaction.md).

**Fix.** None yet. The coordinator would have to tell a transaction that it has decided from a later one, and the leader's question names only the producer and the partition.

**Tests.** `a_skipped_commit_is_sent_again_after_many_partitions_and_a_skip_of_its_coordinator` is expected to fail. `a_skipped_commit_is_sent_again_though_its_coordinator_has_skipped_too` is the same with 30 partitions, and passes.
