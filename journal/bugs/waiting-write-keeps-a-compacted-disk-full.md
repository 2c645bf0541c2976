# A full disk compacts nothing while a large write waits for space

Status: fixed, other

Fixed. A stop of one disk, which loses nothing. What the fixes for [records after a gap](full-follower-compacts-nothing-after-its-gap.md) and [a disk without a free byte](disk-without-a-free-byte-is-not-compacted.md) have left. Found by a tester of those fixes, on real processes.

**How it shows.** It takes no fault and no other program. A follower with a disk of 200 to 300 MB filled with replaced records under load. In 5 of 8 runs it was still full a minute after the last write.
One held 180 MB of segments, and its leader 3 MB. The build from before those fixes ended in the same way. A disk of 1.1 GB freed itself in two of two runs.

**Cause.** The disk had space again for a moment, and took a write of 8.4 MB from a follower's catching up. The journal grows only while the emergency file is twice the size that the journal will have (`storage/src/commits.rs`).
Beside a small journal, a write therefore needs three times its size, and the disk had 20 MB. Compaction would free the rest, but a pass begins only once all earlier requests have been applied (`storage/src/maintenance/compaction.rs`). Nor is a gap filled meanwhile.
[A move can wait](move-waits-behind-a-batch-that-does-not-fit.md) behind such a write too.

**Fix.** Leaders and followers take a batch only against their disk's [credit](../space-grants.md). Letting the write through, with a smaller emergency file or from that file, had been tried: a restart then no longer freed the disk.

**Tests.** `compaction_frees_a_full_disk_after_the_largest_write_that_it_had_credit_for`, and the story `a_follower_takes_no_batch_that_would_keep_its_disk_from_being_compacted`.
