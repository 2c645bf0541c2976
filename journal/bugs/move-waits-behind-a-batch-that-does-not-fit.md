# A move does not end if the full disks that it keeps have no space for a batch that they were fed

Open. A stop. What [the fix for moves to one added broker](one-added-broker-frees-no-full-disk.md) has left. Found by a tester of that fix.

**How it shows.** Another program fills the disks of three brokers to the last byte while a producer writes. Partitions are then moved from the first broker to a fourth, which copies them and leads.
In 12 of 23 runs on real processes every move stalled, and the first broker was never freed. Restarting the other brokers did not help. Nothing is lost.

**Cause.** Traced in the simulator. The move ends only once the holders that it keeps have answered, and an answer counts only if the holder has written its adoption of the new leader's epoch (`replication/src/leader/isr.rs`).
A disk writes its requests in order (`storage/src/commits.rs`), and the adoption waits behind a batch that the disk took before it knew that it was full. That batch may be of any partition.
The journal may use three eighths of the emergency file to reach an adoption. But that file is sized by the largest journal file, so beside a small journal it yields less than one large batch needs.
A stalled run on real processes left emergency files that were cut by as much. The story does not explain why a restart did not help.

**Cures that are left to try.** A full disk could refuse the waiting batches that do not fit, or keep an emergency file that covers all that it may have taken. Neither has been built.

**What limits the harm.** With 5 MiB left on each disk, the moves ended in 4 of 4 runs. Freeing 2 MiB on the disks that stay ended stalled moves within 5 s in 6 of 6, although those disks still counted as full.
A deletion or a trim that waits behind such a batch frees its space at once: see `a_delete_or_a_trim_frees_a_disk_behind_a_batch_that_its_emergency_file_cannot_take`.

**Tests.** `a_move_ends_although_the_disks_that_it_keeps_have_no_space_for_a_batch_that_they_were_fed` is expected to fail.
`a_move_ends_although_the_disks_that_it_keeps_have_no_byte_left` is the same story with a small batch, and passes.
