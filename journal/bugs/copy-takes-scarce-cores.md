# A copy took scarce cores from live writes

Status: fixed, other

Fixed. Nothing was lost.

**How it showed.** With cores exhausted, live writes lagged 11 to 15 s behind a copy, where they had lagged 1 to 5 s before [links were paced by the kernel](../link-pacing.md).
We reproduced a lag of 1 to 2 s, and no more, with a whole cluster and its generator on one core of a busy machine:

    taskset -c 16 hawser-bench backfill move --systems hawser --gigabytes 0.9 --megabytes-per-second 1 --calm 8 --seconds 20 --event-bytes 512 --rate 4500 --data /dev/shm/b

**Cause.** [The cure for slow moves on busy cores](busy-cores-slow-a-move.md) left nothing that made a copy give way for a lack of them. Its threads each took as much as a broker's own.

**Fix.** The thread that sends and receives every chunk has a niceness of 10. The kernel then gives it idle cores, or a tenth of another thread's share, and the windows slow the disks' threads with it.
Those keep their priority, since they hold locks that the journal needs.

| four pairs, at 5,000, 3,500, 4,500 and 4,500 events a second | before | now |
|---|---|---|
| p99 during the move, ms | 1049, 1147, 1286, 1663 | **2540**, 179, 369, 631 |
| the move of 1 GB, seconds | 15.6, over 20, 15.4, 15.7 | over 20 in all |

In the first pair the lag was growing before the move began. On four cores of a quiet machine, at 30,000 events a second, p99 went from 129 to 391 before, and from 91 to 94 now.
At 55,000 it went from 188 to 195, and from 1,532 to 1,630: that calm was already overloaded.

**What it costs.** A copy is slower while cores are exhausted, also by other programs. A container's quota of CPU time takes no notice of niceness.

**Test.** `only_a_background_thread_gives_way_to_others`.
