# Disks that hang together on three brokers excuse each other

Open. A stall. Found by the tester of the core, on `f8a60b92`.

**How it shows.** Three of 18 disks, on three of six brokers, hang at once. Partitions with two healthy replicas take no write for 22 to 26 s, where two hung disks cost 1.3 s.

**Cause.** A disk that completes nothing reports an ever longer commit time. Two such peers count as overload, which slows the clock that would find the disk stalled (`broker/overload_detector.rs`).

**Untried.** Report the time of a broker's quickest busy disk, since overload slows them all. It must not bring back failovers under overload.

**Test.** [`hung_disks_excuse_each_other`](../../testing/known-bugs/scripts/hung_disks_excuse_each_other.py) is expected to fail.
