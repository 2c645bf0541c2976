# On a saturated disk, checkpoints starve repairs and moves

Open. A stall. The review's devices 3.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A late checkpoint does not wait for the pacer, but is charged to the bandwidth that all needed work shares.

**Fix.** None has been tried yet.

**Tests.** [`checkpoints_starve_a_repair`](../../testing/known-bugs/scripts/checkpoints_starve_a_repair.py) is expected to fail.
