# A full disk compacts nothing while a large write waits for space

Open. A stop of one disk, which loses nothing. What the fixes for [records after a gap](full-follower-compacts-nothing-after-its-gap.md) and [a disk without a free byte](disk-without-a-free-byte-is-not-compacted.md) have left. Found by a tester of those fixes, on real processes.

**How it shows.** It takes no fault and no other program. A follower with a disk of 200 to 300 MB filled with replaced records under load. In 5 of 8 runs it was still full a minute after the last write.
One held 180 MB of segments, and its leader 3 MB. The build from before those fixes ended in the same way. A disk of 1.1 GB freed itself in two of two runs.

**Cause.** The disk had space again for a moment, and took a write of 8.4 MB from a follower's catching up. The journal grows only while the emergency file is twice the size that the journal will have (`storage/src/commits.rs`).
Beside a small journal, a write therefore needs three times its size, and the disk had 20 MB. Compaction would free the rest, but a pass begins only once all earlier requests have been applied (`storage/src/maintenance/compaction.rs`). Nor is a gap filled meanwhile.
[A move can wait](move-waits-behind-a-batch-that-does-not-fit.md) behind such a write too.

**What was tried.** Two changes were built, and run in storage's harness with a write of 1 MiB. One kept only the emergency file that the journal needed before the write. The other let a waiting order to compact draw on that file, as a trim does.
Both let the write through, and both were worse than the bug. With 1,800 to 2,800 KiB of space the disk still compacted nothing, and a restart no longer freed it. They helped only at 3,000 KiB, and from 3,200 KiB no help is needed.
By reading, the write leaves a journal whose emergency file cannot be made whole, so that a pass has no space to use or to borrow.

**Cures that are left to try.** A full disk could refuse the waiting batches that do not fit. Or the saved state and the records of a pass could overtake them, which gives up the order of requests. Neither has been built.

**What limits the harm.** The other replicas go on. A restart of the broker drops the write, which was never acknowledged, and freed the disk within a second. Free space of three times the write's size ends it too.

**Tests.** `compaction_frees_a_full_disk_although_a_large_write_waits_for_space` is expected to fail.
`a_restart_lets_compaction_free_a_disk_on_which_a_large_write_waited` passes, and has the amounts of space at which both attempts left the disk full.
