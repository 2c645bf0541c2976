# A restore shows a transaction in one partition, and lacks it in another

Open. A wrong answer.

**Found by.** The manual stated it as a limit, and a review counted it against P21.

**How it shows.** Partitions upload at their own pace. If the cluster dies, one may have a transaction with its commit, and another a part of it, or nothing.

**Cause.** Nothing in the store says which partitions a transaction wrote to. A partition that has uploaded none of it looks the same as one that had no part in it, so
no restore of today's objects can be both complete (P109) and atomic.

**What was done.** The restore names each committed transaction whose end a partition had not uploaded. No cure was built.

**Designs.** Each head could carry the cluster time up to which its partition is wholly uploaded, and idle partitions would have to renew that. A restore would then abort every transaction
that was committed after the least of those times, which can be an hour of uploaded records, and so needs the operator's choice. Or markers could list their partitions, which costs every commit.
Neither covers other topics.

**A related lead, not reproduced.** A stale leader that has all uploaded records, but not the marker of an aborted transaction that begins in the store, lists it as in doubt. If it is committed, its uploaded part stays hidden.

**Test.** `a_restore_shows_a_transaction_in_all_its_partitions_or_in_none` is expected to fail.
