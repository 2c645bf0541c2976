# Disks that hung together on three brokers excused each other

Status: fixed, other

Fixed. A stall. Found by the tester of the core, on `f8a60b92`.

**How it showed.** Three of 18 disks, on three of six brokers, hung at once. Partitions with two healthy replicas took no write for 22 to 26 s, where two hung disks cost 1.3 s.

**Cause.** A disk that completes nothing reports an ever longer commit time. Two such peers count as overload, which slows the clock that would find the disk stalled.

**Fix.** While a third of a broker's peers keep up, the others' steps count as no longer than `broker.stall_timeout`. The script's stall is now 5 s.
We did not take the first idea, to report a broker's quickest disk, since it does nothing for brokers with one.

**Cost.** If a device that some brokers share freezes for over 5 s while the others are idle, its disks count as stalled until it thaws. Where all are busy, that still takes about 25 s.

**Test.** [`hung_disks_excuse_each_other`](../../testing/known-bugs/scripts/hung_disks_excuse_each_other.py).
