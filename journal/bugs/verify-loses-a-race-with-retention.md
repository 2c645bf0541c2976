# `hawser verify` can come to no conclusion while retention deletes quickly

Open. A stall of a command (P48). Found by a tester of the promises.

**How it showed.** For 80 s, no run of `hawser verify` compared every partition of a topic with a retention of 20 s. It called two of them "not compared", and none different. The load average was about 300 on 32 cores.
One more run of the same scenario and seed, on a quieter machine, passed.

**Cause.** Probably this, by the errors and by reading: each of its five tries begins at the earliest offset, which retention can delete before it is read (`hawser/src/commands/verify/compare.rs`).

**Fix.** None has been tried. A comparison could go on from the new start of the log.

**Tests.** None yet. It was seen once, and a test that loses that race every time has yet to be written.
