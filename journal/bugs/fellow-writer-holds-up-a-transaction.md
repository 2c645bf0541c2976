# A user of the same topic could hold up another's transaction until it timed out

Status: fixed, security

Fixed. Security, and a stop. It broke P43. Found by [an attack from outside](../past-verification.md#the-second-attack-on-a401122).

**How it showed.** A user who may write a topic, and has a transactional id of its own, sent one Produce with many batches under another user's producer id. All were refused.
But the owner's next write waited behind them: for 0.4 s behind 1,000 batches, and for 10 s behind 10,000. Behind 20,000, a transaction with a timeout of 5 s was aborted, and its producer was fenced.
Other producers of the partition were not held up, and no acknowledged record of a committed transaction was lost.

**Cause.** In `add_partitions.rs`, the writes that wait for a transaction coordinator were queued by partition and producer id, whatever transactional id they named. So the owner's writes waited behind
the other user's. A refusal counted only for the first write of a queue, and the rest were queued again, so each cost a round trip and the work was quadratic.

**Fix.** Each transactional id and epoch has its own queue. A refusal counts for all the writes that had arrived when the coordinator was asked.

**Cost.** None.

**Tests.** `writes_under_another_transactional_id_hold_up_no_producer_and_are_refused_together` replaces the script that was expected to fail, and fails without the fix. The script was run again, and passed.

**Review.** A final refusal reaches only writes that had arrived before the question was sent, so none of them can belong to a later transaction than the answer. A second reviewer ran the simulator with 2,000 forged batches, in both versions of the protocol, under the owner's epoch and later ones, and under later ones inside an open transaction.
The owner's write took at most 4 ms, and its transaction committed.
