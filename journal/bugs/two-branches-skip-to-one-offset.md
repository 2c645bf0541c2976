# Restored controllers skip to the very offset to which the lost branch had skipped

Open. Lost data. Found while [the skip was made unconditional](absent-holder-went-on-with-less-than-the-backup-requires.md), and older than that. Fixes are left to try.

**How it shows.** A partition has two replicas and a minimum of one. After the controllers' backup everything restarts without one of its brokers, so the other skips offsets, and acknowledges a record.
The controllers are restored, and that broker's disks are lost. The first one skips too, and acknowledges another record at the same offset.
With any settings, the two branches can also have different leaders in one leader epoch.

**Cause.** A skip's target depends only on where the log ends, and on the earlier skips that the metadata has. Restored controllers have lost the later ones, and the later epochs.

**What was tried.** A skip is half as long where the absent holders are too few to have gone on. That parts the branches if each made one skip, and only one of them saw enough absent holders. Here both do.
Two short skips also come as far as one long one. So the unconditional skip has added a case: the lost branch has had two restarts of everything since the backup, each without a holder.

**Cures that are left to try.** Neither has been built. The target could depend on which replica is elected, since two branches elect different ones, but a second skip can then land on another's target.
Or it could grow with the time since the topic was created. That trusts a clock, and takes a batch for every billion offsets.
The leader epoch could leap at a skip, as it does in a salvage.

**What limits the harm.** Every controller must have been restored, from a backup that is older than a skip, and every disk that has seen later metadata must be absent or gone. Back up the controllers after a skip.

**Tests.** `nor_do_they_skip_to_the_offset_to_which_an_absent_holder_had_skipped_alone` and `nor_do_they_elect_a_leader_in_an_epoch_of_the_lost_branch` are expected to fail.
