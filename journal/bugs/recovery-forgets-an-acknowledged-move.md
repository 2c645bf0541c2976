# A recovery could forget a move that had been acknowledged

Status: fixed, lost data

Fixed at feature level 5. What [the fix for settings](setting-acknowledged-on-full-disks-is-undone.md) had left, as its developer recorded.

**How it showed.** A move was ordered while most brokers' disks were full, or it added no replica. It was acknowledged, the controllers lost their disks, and the replicas were where they had been.

**Cause.** A move is how an operator frees full disks, and those could store nothing. So a move was acknowledged by the brokers' memory, and waited only for the last structural change.

**Fix.** A move waits until half of the brokers have stored it, like any other change. The file of the metadata keeps 16 to 32 KiB allocated behind its last save, so a full disk still stores it.
If that is used up too, the move is carried out, and its order times out. So it does if the broker has restarted on the full disk, or the file system allocates nothing in advance.
A tester found that the failovers of 150 replicas, which the filling itself causes, use the space up. So a save now [draws on the disk's reserve](move-off-full-disks-times-out.md).

**Tests.** `a_move_off_full_disks_is_acknowledged_and_a_recovery_finds_it`, `a_move_that_no_disk_can_store_is_carried_out_but_not_acknowledged`, `a_move_that_adds_no_replica_is_not_acknowledged_until_it_is_stored`.
