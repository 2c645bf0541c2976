# A user of the same topic can hold up another's transaction until it times out

Open. Security, and a stop. It breaks P43. Found by [an attack from outside](../../docs/verification.md#the-second-attack-on-a401122).

**How it showed.** A user who may write a topic, and has a transactional id of its own, sent one Produce with many batches under another user's producer id. All were refused.
But the owner's next write waited behind them: for 0.4 s behind 1,000 batches, and for 10 s behind 10,000. Behind 20,000, a transaction with a timeout of 5 s was aborted, and its producer was fenced.
Other producers of the partition were not held up, and no acknowledged record of a committed transaction was lost.

**Cause.** In `add_partitions.rs`, the writes that wait for a transaction coordinator are queued by partition and producer id, whatever transactional id they name. So the owner's writes wait behind
the other user's. A refusal counts only for the first write of a queue, and the rest are queued again, so each costs a round trip and the work is quadratic.

**Fix.** None was tried. Writes under different transactional ids need no order among them, so they need not share a queue.

**Cost.** None.

**Tests.** `fellow_writer_holds_up_a_transaction` in `testing/known-bugs` is expected to fail. It passes if the other user writes under an id that nobody has.
