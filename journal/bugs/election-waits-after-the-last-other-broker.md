# After a clean restart with one dead broker, a partition stayed offline for 10 s more than it had to

Status: fixed, other

Fixed. A stall. Caused by [the fix for one absent holder](one-absent-holder-may-have-gone-on.md), and found by a reviewer in the simulator.

**How it showed.** Four brokers stop cleanly, and three start again after the controllers. If the last of those had no replica of a partition, that one got its leader 10 s later.

**Cause.** Every unheard broker can hold up an election, but hearing one reviewed only the partitions of which it was a holder.

**Fix.** An offline partition is also reviewed once fewer brokers than its min ISR are unheard.

**Cost.** None.

**Tests.** `a_partition_with_an_emptied_holder_goes_on_as_soon_as_no_broker_is_absent` failed before the fix.

**Review.** A second reading found no flaw: an extra review decides nothing that the rules would not. Hearing a broker that is no holder can end a wait only if fewer than min ISR stay unheard.
By reading, the removal of an unheard broker that has no replica of the partition does not review it, so that case still waits out the 10 s.

**Since then.** [A later fix](absent-holder-went-on-with-less-than-the-backup-requires.md) has made one absent or lost holder cost a restart a skip after all, and changed these tests to match.
