# Busy cores slow a move

Open. Slow, and nothing is lost.

**How it showed.** With several times more runnable threads than cores, a move over loopback took 47 s, where the earlier pacer took 13. On quiet cores it took 3.7 s against 7.0.

**Cause.** Pings that wait for a processor pass for a queue on the link, so its rate is cut to the least, 2 MB/s. With the link's pacer off the move took 20 s, so the device's has a part too.

**Fix.** None yet. Allowing noise on links, or 20 ms of harmless delay, gave 33 s. A least rate of 16 MB/s would be more than a narrow link may have to spare. The time that a chunk takes to arrive shows how wide the link is, and could set the least rate.

**Tests.** `pings_that_wait_for_a_processor_do_not_slow_backfill` is expected to fail.
