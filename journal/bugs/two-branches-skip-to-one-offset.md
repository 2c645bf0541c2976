# By a small chance, restored controllers resume at an offset or in a leader epoch that the lost branch had skipped to

Status: not fixed

Beyond any cure if no remaining disk has stored the first skip, as the proof below shows, and fixed otherwise. Lost data. Found while [the skip was made unconditional](absent-holder-went-on-with-less-than-the-backup-requires.md), and older than that.

**How it showed.** A partition has two replicas and a minimum of one. After the controllers' backup everything restarts without one of its brokers, so the other skips offsets, and acknowledges a record.
The controllers are restored, and that broker's disks are lost. The first one skipped too, and acknowledged another record at the same offset.
With any settings, the two branches also had different leaders in one leader epoch.

**Cause.** A skip's target depended only on where the log ends, and on the earlier skips that the metadata has. Restored controllers have lost the later ones, and the later epochs.

**Fix.** Only an operator skips offsets. A skip is a structural change, which every running broker stores, so restored controllers get it back: see [the rules](../metadata-cannot-fork.md). The random part of a skip, which had made a collision only unlikely, is gone.

**A skip that was ordered with most brokers down** can still be forgotten, and a tester showed two records acknowledged at offset 11,000,000,000 for that. Such a skip now goes 15 to 645 billion offsets further, to one of a million places that the Raft term picks.
So an ordinary skip from the same end stops at least 15 billion short of it. Two forgotten skips met once in 64 times while the places were ten billion apart. They now share an offset about once in a million times for every 600,000 records that follow them.

**Why no rule can exclude that.** Let a rule pick the skip's end from the remaining disks, the clocks and random numbers.

1. The second skip starts from the same backup and the same log as the first, and no disk shows that there was a first. So the rule has the same inputs both times, except for the clocks.
2. Clocks may be wrong, also all together, so they may read the same too.
3. With the same inputs, whatever end the rule can pick the first time it can pick the second time. Both branches then acknowledge a record at that offset.

So only the chance can be lowered, or the second skip be refused until the first one's broker returns, which it never does. The operator's `--restored` is the consent to go on without it.
A skip by the date would lower the chance if clocks are right. To stay ahead of a million records a second, it would pass 31,500 billion offsets for each year of the log's age, in 31,500 empty batches, which every later backfill copies.

**Tests.** `restored_controllers_resume_beyond_a_lost_skip_although_its_only_holder_was_emptied`, `and_far_short_of_one_that_no_remaining_disk_has_stored`, `skips_that_may_be_forgotten_end_apart_whichever_terms_two_restarts_draw`.
`a_skip_passes_one_that_no_remaining_disk_has_stored` is expected to fail.
