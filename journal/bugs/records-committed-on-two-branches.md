# Under restored controllers, replicas that had been released led, and used offsets again

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [lost controllers' disks](lost-controller-disks.md).

**How it showed.** A partition had four replicas and a minimum of two. Two of its brokers were stopped, the controllers were backed up, and the other two acknowledged
a record. After a blackout all the controllers were restored, and started with the two stopped brokers. Those acknowledged another record at the same offset.

**Cause.** The release of the stopped replicas was in no disk that was present, so they still counted as holders. It was not in the absent disks either: a leader committed as soon as it
heard of a release, and the power failed before its disk had recorded that.

**Fix.** A leader records a release on its disk before it commits without that holder. After a restart of the quorum the controllers note which brokers have yet to show a disk. While enough holders are among those
to have committed by themselves, a partition's ISR does not change at its leader's request, and it gets no new leader that could append (`controller/src/state_machine/unheard.rs`).
Holding back only the release was tried first. The stale leader then appended in a later epoch, and the returning replicas were cut back to it.

**Cost.** A commit that waits for a release waits for one more fsync. After a restart of the quorum, a partition with two absent holders waits for one of them or for `hawser remove-broker`, even if
it has a third to repair from. So does one with an absent holder, a crashed one and one that stopped cleanly. It needs feature level 3.

One absent holder beside sound ones was never waited for, since that is an ordinary dead broker, and no node that is present can tell it from one that went on alone. A topic with a minimum of 1 was not protected
against it, until [a later fix](one-absent-holder-may-have-gone-on.md).

**Tests.** `restored_controllers_do_not_let_replicas_that_were_released_use_offsets_again` failed before the fix, and now also reads the first record back.
`a_partition_that_waits_for_brokers_after_a_restart_of_the_quorum_says_how_to_go_on` covers a failover of the controller, the advice, and a single absent broker.

**Review.** Three new stories show that the wait spares the ordinary cases: one dead broker beside a restart of the quorum or a blackout, with one, two or three replicas and a minimum of one or two,
and two dead brokers beside a failover of the controller. The case of one absent holder was reproduced, and has been fixed since. The leader's recording of a release was not attacked.
