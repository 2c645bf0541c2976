# A salvage forgot a skip, and `hawser elect-unclean` then deleted records that it did not name

Status: fixed, wrong answer

Fixed. Lost data and a wrong answer. Found by a tester of that fix: [the one that made every absent holder cost a skip](absent-holder-went-on-with-less-than-the-backup-requires.md), which widened it.

**How it showed.** A holder acknowledged offsets 1 to 5 alone after the controllers' backup. The controllers were restored, the holder was over 10 s late, and the others skipped from offset 1.
When the holder returned, its metadata was salvaged, and the partition had no holder left. `hawser elect-unclean` named only the records from offset 6,000,000,000 on, and deleted the late holder's replica.
It did so even if the others had written nothing but the skip. In the partitions that stayed online, the internal topics among them, the skip was forgotten too.

**Cause.** A salvage took the other branches' epochs and holders into account, but not their skips. So the election had no skip to name, counted skipped offsets as records, and could skip to an offset that was in use.
And even a skip that was known made its replica the furthest.

**Fix.** A salvage keeps the skips of every branch (`controller/src/image/branches.rs`). A log that ends amid a skip does not count as having it, whatever its epoch.
An unclean election weighs a replica without the skips that no record follows, so the late holder is elected if the others have written nothing.
It also says so if the running replicas had different leaders before they parted, since their last batches before the skip may then differ.
At first a skip was still forgotten if its branch's log start offset had passed it, so that a late holder could lead without a skip of its own, at offsets that the other branch had passed. `a_salvage_keeps_a_skip_that_the_other_branchs_log_start_has_passed` failed then.

**Cost.** A partition whose new leader lacks another branch's skip skips once more. If both branches skipped, and the longer skip's log is elected, records that lie at the shorter one's offsets were [left out of later counts of lost records](other-branchs-skip-hides-lost-records.md),
which is fixed. [The partition still waits for an operator](late-holder-stops-a-partition-that-skipped.md).

**Tests.** The five plain stories in `testing/sim/tests/stories/late_holders.rs` were seen to fail without the fix. The tester's script passes on real processes in its four variants.

**Review.** A second tester restored the controllers of real processes nine times, with eight partitions each. The restored branch or both had skipped, and had written or not, and in five runs the restored branch's holder was stopped for the election.
Every record that was gone had been named, and no offset was used twice. But the first form of the fix had [a new bug](uncommitted-batches-outweigh-a-skip.md) that needed no restore. A skip commits the batches before it, and the election gave those up
for a released replica that had only unacknowledged records of a later epoch. That lost an acknowledged record in three runs of three, and the build before the fix lost none.
Also, if both branches have skipped, `hawser status` can [say that a replica with nothing but its skip keeps acknowledged records](bare-skip-passes-for-records.md), which is open.

After the last change, a third tester made four restores with nine partitions each. In two of the nine, the restored branch had deleted its records up to beyond its skip. Every record that was gone had been named or deleted, and no offset was used twice.
