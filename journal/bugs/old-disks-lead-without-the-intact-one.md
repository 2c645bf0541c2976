# Old disks led while the intact ones were away

Status: fixed, lost data

Fixed. Lost data, and offsets used twice. The review's K1 and K2.

**How it showed.** After a blackout, one broker came back with a disk from a moment earlier, and the other two before their disks were mounted. The old disk led,
and the intact replicas were deleted when they returned. Or two old disks led after 30 s, because the third broker was slow to boot.

**Cause.** Two timers were taken for proof. A failed disk counted as gone after 5 s if its broker ran, although a restarted broker remembers nothing. And two
holders sufficed after `controller.comparison_wait`, 30 s.

**Fix.** A comparison waits for every holder that is not known to be gone. The first timer is removed, and the second is off unless an operator sets it.
A broker that outlives its disk now says where the commits must end, and a replica that has that batch leads at once. `hawser remove-disk` is the operator's
word that a disk is gone. A replica that returns after all is compared before it is deleted or cut. If it knows of a commit that the leader lacks, it is kept
and the status shows it. See [who may lead](../who-may-lead.md).

**Cost.** Availability: if a broker or a disk does not come back from a crash of all holders, its partitions wait for an operator. That includes two followers' disks that fail
while the leader loses power with records that only they had. New fields in the metadata, at level 3.

**Tests.** `an_old_disk_does_not_lead_while_the_intact_ones_cannot_be_opened` fails with the planted bug `give-up-on-an-unopened-disk`, and
`two_old_disks_do_not_outvote_the_intact_one_however_late_it_is` with `elect-without-every-holder`.
`a_replica_that_a_skip_passed_over_sets_its_records_aside_and_rejoins` fails with `delete-without-comparing`.

**Review.** After 400 simulated blackouts during moves and changes of leader, every partition had a leader again unaided. Old disks and kept replicas were read only.
