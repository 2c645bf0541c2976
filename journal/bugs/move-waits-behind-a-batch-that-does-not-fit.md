# A move does not end if the full disks that it keeps have no space for a batch that they were fed

Status: fixed, other

Fixed. A stop. What [the fix for moves to one added broker](one-added-broker-frees-no-full-disk.md) has left. Found by a tester of that fix.

**How it shows.** Another program fills the disks of three brokers to the last byte while a producer writes. Partitions are then moved from the first broker to a fourth, which copies them and leads.
In 12 of 23 runs on real processes every move stalled, and the first broker was never freed. Restarting the other brokers did not help. Nothing is lost.

**Cause.** Traced in the simulator. The move ends only once the holders that it keeps have answered, and an answer counts only if the holder has written its adoption of the new leader's epoch (`replication/src/leader/isr.rs`).
A disk writes its requests in order (`storage/src/commits.rs`), and the adoption waits behind a batch that the disk took before it knew that it was full. That batch may be of any partition.
The journal may use three eighths of the emergency file to reach an adoption. But that file is sized by the largest journal file, so beside a small journal it yields less than one large batch needs.
A stalled run on real processes left emergency files that were cut by as much. The story does not explain why a restart did not help.

**Fix.** The [reserve](../space-grants.md) holds at least 4 MiB for the writes that are on their way, and a follower takes no batch beyond its disk's credit.

**Tests.** `a_move_ends_although_the_disks_that_it_keeps_have_no_space_for_a_batch_that_they_were_fed`.
