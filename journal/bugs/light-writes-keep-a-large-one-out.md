# Light writes kept every large one out, on slow disks

Status: fixed, other

Fixed. A stall, which lost nothing. It broke P13 and P43. Found by an hour of torture on `024bbefc`, in seed 1799520752003 of the variety `crowded`.

**How it showed.** Every disk took 100 ms for each operation, and a broker was dead. One leader took small writes, but none of three batches of 66 to 220 kB got an answer in 30 s. Two never reached its log.
It kept logging that a Produce request had timed out before it could be read.

**Cause.** That line means that a large write has not had its turn in [the admission queue](../admission.md). The window was not recorded, but two faults explain it.

- Light connections may pass the queue until twice the window is unanswered, while the queue moves only when less than the window is. A producer that times out connects again, and is light again. So the queue could stand still for good.
- The window [widens while fsyncs are slow](slow-commits-starve-busy-producers.md), but they were timed beneath the layer that `hawser fault slow` delays. So under that fault, unlike on a slow device, it stayed narrow.

**Fix.** Writes that have passed the queue count for at most half of the window, as far as `clients.request_memory_bytes` allows. An fsync is timed as its caller sees it.

**Run again,** once, the seed logged that line nowhere, but failed earlier for [an old retry](slow-disks-still-stall-a-partition.md). So no run has shown the fix on real brokers.

**Cost.** While light writes take over half of the window, up to half a window more is unanswered. Each write takes an addition and two comparisons more, which was not timed by itself.

**Tests.** `light_writes_that_overfill_the_window_do_not_keep_a_large_one_out` and `an_fsync_takes_as_long_as_its_caller_has_waited`.
