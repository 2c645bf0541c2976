# By a small chance, restored controllers resume at an offset or in a leader epoch that the lost branch had skipped to

Open. Lost data. Found while [the skip was made unconditional](absent-holder-went-on-with-less-than-the-backup-requires.md), and older than that. It was certain, and is now unlikely.

**How it showed.** A partition has two replicas and a minimum of one. After the controllers' backup everything restarts without one of its brokers, so the other skips offsets, and acknowledges a record.
The controllers are restored, and that broker's disks are lost. The first one skipped too, and acknowledged another record at the same offset.
With any settings, the two branches also had different leaders in one leader epoch.

**Cause.** A skip's target depended only on where the log ends, and on the earlier skips that the metadata has. Restored controllers have lost the later ones, and the later epochs.

**What was done.** The controllers' term leaps by a random number at every restart of the quorum, so two branches have different terms, but for about two cases in a million.
If a holder is unheard, or was lost unheard, a skip adds under a billion offsets and under 16,384 leader epochs, by a hash of the term (`controller/src/rules/skips.rs`).
The skip's last batch takes the added offsets, so there are no more batches than before. Later skips carry them over, so that the branches stay apart.

**What is left.** Suppose that both branches skip into the same billion, as they do above.

- If the lost branch has written *n* records since its skip and the restored one *m*, an offset has been used twice with a chance of about (*n* + *m*) in a billion. That is 1 in 500,000 for a thousand each, and 1 in 500 for a million each.
- So the chance grows as the partition is written to. In half of the cases the restored branch resumes below the lost one, on average 330 million offsets below, and a busy partition gets there in the end.
  Until then, a consumer that has kept a position on the lost branch is beyond the log's end.
- If the branches have been through *j* and *k* leader epochs since, they share one with a chance of about (*j* + *k*) in 16,384.
- In half of the cases the restored branch has the lower epoch. A client that has kept running since the lost branch may then take the metadata for stale, and must be restarted.

Every controller must have been restored, from a backup that is older than a skip, and every disk that has seen later metadata must be absent or gone. Back up the controllers after a skip.

**Why it is not cured.** Two restores of one backup, beside equal disks, differ in nothing but random numbers and the clock. Only a clock could put the later one beyond the earlier.
A target that grows with time, at the million records a second that a skip allows for, takes 30,000 batches for a topic that is a year old, since a batch spans at most 2^31 offsets. It would also trust the clock. That was not built.
A wider random range takes a batch for each billion offsets too.

**Cost.** Such a skip ends at no round number, and is half a billion offsets longer on average. Ten thousand of them leave offsets below 2^47 and epochs below 2^27.
A salvage leaps over 2^20 epochs, which is sure to pass 63 such skips of one partition that no surviving node has seen, and no longer a million. No format has changed.

**Tests.** `nor_do_they_skip_to_the_offset_to_which_an_absent_holder_had_skipped_alone` and `nor_do_they_elect_a_leader_in_an_epoch_of_the_lost_branch` were the expected failures, and pass.
`two_branches_seldom_resume_near_one_offset_or_in_one_epoch` counts the collisions over all the terms that can be drawn. `restored_controllers_always_resume_beyond_a_lost_skip` is expected to fail.

Nine stories had demanded a round offset after a skip. They now demand the same billion, and the exact offset that the metadata names.
The torture checker had taken a gap for a skip if it was ten billion offsets wide and ended at a whole billion. It now demands five billion, and that a replica's disk shows a skip with that very end, unless the offsets have been deleted since.

**Review.** On real processes, a tester had both branches skip from one offset in five restores, and no offset was used twice. Three clusters were each restarted four times without one broker, under librdkafka's idempotent producer and
a consumer, and then had a disk wiped. The consumer and every replica had each record once, in a compacted topic too. By reading, the nine stories are as strict as before, and so is the torture checker for a gap within a log.
As first changed, it was looser for a gap at a log's start: one of any width passed if a replica's disk began at or after its end, or the topic had been deleted. Such a gap must now also end beyond five billion, so only a partition that has skipped is still checked less strictly there.
A second reader agrees: that change only adds a condition, and no real skip ends before five billion.
