# A saturated disk filled with expired records

Status: fixed, other

Fixed. A stop. The review's devices 5 and R11.

**How it showed.** Producers wrote as fast as the device took it, to two topics of different retention. What was retained fitted twice over, but the disk was full after 35 s, and refused writes again and again.

**Cause.** Only sorting frees journal files that such topics share. It got 16 MB/s however little space was left, and nothing slowed the producers. The waste was not even looked at while a pass was under way, however slowly that went.

**Fix.** Once the waste exceeds half of the free space, group commits are spaced so that each second takes at most a twentieth of what is free beyond the reserve (`storage/commits/brake.rs`). Sorting is then not paced, and gets the bandwidth that this leaves,
so the two settle where it frees as much as is written.

**Cost.** On such a disk a group commit waits for up to 0.4 s. A disk on which nearly all that is sorted is still live can fill even so, since the writes never stop altogether.

**Tests.** `a_saturated_disk_slows_its_writes_rather_than_fill_with_what_has_expired` and `writes_are_slowed_for_waste_that_arises_while_a_pass_of_sorting_crawls` fail without the fix. The review's script passes, with about 104 MB/s written of the 131 that the device takes.

**Review.** Read only. The script holds with the disk's later bandwidth shares too.
