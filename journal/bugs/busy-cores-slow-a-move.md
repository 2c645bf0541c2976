# Busy cores slow a move

Status: fixed, other

Fixed. Nothing was lost.

**How it showed.** With several times more runnable threads than cores, a move over loopback took 47 s, where the earlier pacer took 13. On quiet cores it took 3.7 s against 7.0.

**Cause.** Pings that wait for a processor pass for a queue on the link, so its rate is cut to the least, 2 MB/s. With the link's pacer off the move took 20 s, so the device's has a part too.

**Fix.** Links are [paced by the kernel's round trips](../link-pacing.md), and a group commit is excused its wait for a processor. The run above has not been repeated.

**What failed.** Allowing noise on links, or 20 ms of harmless delay, gave 33 s. A least rate of 16 MB/s would be more than a narrow link may have to spare. Giving it only while the broker's own ticks are late gained nothing: 21, 30 and 22 s, beside 13, 28 and 19 without it and 13, 10 and 13 for the earlier pacer. Discounting that lateness from the pings let a model's rate run away on a narrow link.

**Tests.** `a_peer_that_waits_for_a_processor_does_not_slow_backfill_but_a_queue_does`, `commits_that_wait_for_a_processor_do_not_slow_background_work`.
