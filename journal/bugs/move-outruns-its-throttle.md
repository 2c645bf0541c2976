# A move outran its throttle

Status: fixed, other

**How it showed.** At 100 kB/s, with batches of 500 kB, 23 MB were copied in 12 s. And 60 MB that had just been written moved in 2 s at 500 kB/s.

**Causes.** Both ends charged the size that was asked for, but a chunk has at least one batch. And a new replica got whatever was still in the leader's memory by the replication stream, which has no throttle.

**Fix.** Both ends also charge what a chunk has beyond that size. The debt is kept in bytes: kept as a time, one batch at 10 B/s would have stopped the move for hours after its throttle was raised.
A new replica under a throttle jumps to the high watermark, and gets all earlier records by backfill.

**By design,** records that are written during the move are not throttled, so that it ends.

**Tests.** The stories in `throttles.rs`.
