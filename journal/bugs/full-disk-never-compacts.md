# A disk that was full of replaced records was never compacted

Status: fixed, other

Fixed. A stop. Found by a tester of the core.

**How it showed.** Ten keys were written over and over while `min.compaction.lag.ms` held compaction back, until three disks of 1.5 GB were full. 500 kB were live. Long after the lag nothing had been compacted, and no topic on those disks took writes.

**Cause.** A full disk abandoned every pass, and nothing else frees a compacted topic. Its fixer found more causes. A follower on a full disk gets no more records, and waited for all those up to the goal before it compacted any.
If it had space for a moment, it jumped, and then waited for a gap that it could not fill.
And on a nearly full disk, a pass filled the disk with a copy, was abandoned, and began in the same way again.

**Fix.** On a full disk, and after a pass has run short of space, a pass is *sparing* (`storage/src/maintenance/compaction/sparing.rs`). It sifts one segment without writing, copies it only if that removes something and the rest fits,
and frees the old file before it goes on. Before each write it checks that the emergency file can stay whole, unless it [borrows](disk-without-a-free-byte-is-not-compacted.md), and that a quarter of the reserve stays free for the journal. A segment with no live record needs no space.
A pass that leaves a segment out does not count, so the replica's marks stay as they are and nothing is purged early. A replica on a full disk compacts up to its own last stable offset or its first gap, if the goal lies beyond that. It purges nothing while it has a gap.

The first version took a group commit for each segment, and on a disk with no free byte and tiny segments it used up the journal's reservation. Small gains are now recorded together, and a pass stops while 32 KiB of the reservation are left.
Writing small segments would not have done: an old file is freed only once all of it has been replaced, so they would take space and free none.

**Cost.** A sparing pass reads what it copies once more, and merges no segments. While it waits for a file to be freed, so do the disk's other passes. One that has left a segment out reads the log again 5 s later, at the pace of other maintenance.
No format changes. [Segments whose live records do not fit](full-disk-cannot-copy-a-large-segment.md) remain. [Records after a gap](full-follower-compacts-nothing-after-its-gap.md) and [a disk without a free byte](disk-without-a-free-byte-is-not-compacted.md) were fixed later.

**Tests.** These fail without the fix: `compaction_frees_a_full_disk_even_if_it_has_no_free_space_at_all`, `a_full_disk_does_not_copy_a_segment_that_would_lose_nothing`,
`a_segment_that_does_not_fit_is_left_for_a_later_pass_and_so_is_the_journals_space`, `a_pass_that_has_run_out_of_space_is_followed_by_one_that_needs_less`,
`a_full_disk_keeps_the_same_records_and_markers_as_any_other`, `a_follower_whose_disk_is_full_of_replaced_records_compacts_them_and_catches_up` and `a_follower_whose_disk_is_too_full_to_fill_its_gap_compacts_what_lies_before_it`.
`a_full_disks_journal_is_not_used_up_by_the_records_of_compaction` guards the reservation. Another developer ran all seven against the commit before the fix, since its fixer had not done so for every one. Each failed, the two stories with the disk still full.

**Review.** On real processes, twelve runs of 100 s had disks squeezed to between 0 and 8 MB free, under transactions, tombstones, moves, kills, disk faults and corruption. No record was lost, wrong or brought back.
But as first written, the fix often did not free a follower that filled up while writes went on: see the review of [what remains](full-disk-cannot-copy-a-large-segment.md). The change to remembered places was read, and not tried with a sector that heals. No test was weakened.
