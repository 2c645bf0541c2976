# One state for each producer, and one function

Date: 2027-01-08. Status: current.

## The problem

A leader turned ten verdicts into seven decisions, in two functions that took the whole request context and had no unit test. Three maps each kept a part of what a refused producer had been told,
and "refuse once, believe the repeat" was written three times. A retry in a topic with `LogAppendTime` also [waited for the disk](bugs/retry-waits-behind-slow-reads.md).

## The design

1. `Log::judge` says what memory knows. `produce/retries.rs` reads the archive and the log until the batch is found, or is known to be new.
2. `produce/decision.rs` gathers the facts: one of six verdicts, the sequence that is due, and what could explain a gap.
3. `State::step` in `produce/state.rs` maps a state and those facts to the next state and a decision. A producer is in order, rejected, skipping or resuming. `state/tests.rs` is its table.

Two copies of the rule about repeats became `append_if_oldest`, with the stricter one's conditions. The third went with [the guard against late writes](late-requests.md).

Three tables stay apart, since they are not a producer's state. The errors that pipelined batches inherit belong to a connection, must never be forgotten early, and may name a topic that the broker has yet to hear of.
The pace of new producers is a connection's too. Unfinished searches are a cache.

## Where to keep append times

A `Producer` has 96 bytes, none spare, and a broker holds tens of millions.

| | memory | against |
|---|---|---|
| five timestamps | 40 bytes more | Every topic pays |
| only the latest batch's | 8 bytes more | A producer that times out repeats all that it had in flight |
| let these reads go first | none | A retry still waits for a hung disk |
| 20 spare bits of each remembered offset | none | chosen. It needs an offset below 2^43, and a time within 524 s of the producer's latest batch. Otherwise the log is read |

Stored states need no conversion, since a plain offset is a place without a time. A packed offset is stored in nine bytes, where most took five, so topics with `CreateTime` keep no times.

## Measured

Instructions in `Producers::handle` for one batch, by callgrind, over 300,000 batches of 1,000 producers, half in Produce version 7 and half in 9. Times on the busy machine varied by 60%, and showed nothing.

| | instructions |
|---|---|
| before | 6,295 |
| the state machine, and all five places rewritten for each batch | 6,518 |
| only places that have a time rewritten, and `copy_within` for `rotate_right` | 6,193 |

A `Producer` still has 96 bytes. A `State` has 56, and as before only a producer that was refused, or uses Produce below version 8, has one. Both sizes are asserted at compile time.
