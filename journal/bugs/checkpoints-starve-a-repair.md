# On a saturated disk, checkpoints starved repairs and moves

Status: fixed, other

Fixed. A stall. The review's devices 3.

**How it showed.** A repair onto a saturated disk with many idempotent producers stood still until the disk was full. So did the removal of files.

**Cause.** A late checkpoint did not wait for the pacer, but was charged to the 16 MB/s that all needed work shared. It also went ahead of every other task.

**Fix.** Each needed task has 16 MB/s of its own, and a late checkpoint takes turns with the others until writes are waiting for it (`storage/maintenance/turns.rs`).

**Cost.** On a saturated disk, several needed tasks together now take more than 16 MB/s from the writes.

**Tests.** `late_checkpoints_without_end_leave_every_other_needed_task_its_share`, seen to fail when a late checkpoint always goes first. The review's script was rerun, and holds.

**Review.** Only read; nothing was found. The test covers the choice of turns, and not which checkpoints count as urgent.
