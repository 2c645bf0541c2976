# `hawser verify` came to no conclusion while retention deleted quickly

Fixed. A stall of a command (P48). Found by a tester of the promises.

**How it showed.** For 80 s, no run of `hawser verify` compared every partition of a topic with a retention of 20 s. It called two of them "not compared", and none different. The load average was about 300 on 32 cores.
One more run of the same scenario and seed, on a quieter machine, passed.

**Cause.** Each of its five tries began at the earliest offset, which retention can delete before it is read (`hawser/src/commands/verify/compare.rs`). The test gives one of that run's two errors this way.

**Fix.** A comparison that fails goes on from the log's new start, as long as that has moved. Its end stays where it was, so it does end.

**Cost.** None.

**Tests.** `verify_goes_on_from_the_new_start_if_records_are_deleted_before_it_reads_them` failed before the fix.
