# A second process took the id of a broker that was only paused

Status: fixed, other

Fixed. A stall. The review's R25.

**How it showed.** A process that was started by mistake with a broker's id, and with empty disks, was let in if that broker had been silent for 2 s. The rightful broker exited when it was heard again.

**Cause.** The controller turned a second process away only while the first was not fenced.

**Fix.** A registration lists its disks. A process that has neither the broker's address nor one of its disks waits until the first process is known to have ended, or has been silent for `controller.repair_grace`, or is removed.

**Cost.** A replacement with a new address and new disks, for a machine that vanished without closing its connections, waits that long unless an operator runs `hawser remove-broker`. A process with a copy of the broker's disks is still let in at once.

**Tests.** `a_process_with_other_disks_takes_a_silent_brokers_id_only_after_the_grace_period`, seen to fail without it.

**Review.** With real processes [the rightful broker still exited](waiting-process-ends-a-paused-broker.md) when it woke, which is fixed. The test above has no links, and
could not see that.
