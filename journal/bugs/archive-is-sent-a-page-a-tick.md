# A new replica of a partition with 12 million producers took 72 s to start

Status: fixed, other

Found by a tester, whose move showed "starting, 0 B" for all that time.

**Cause.** The next page of the archive was read only once the last had been sent, and that read began at the next tick. 12 million producers are 1,465 pages, and as many ticks of 50 ms are 73 s.

**Fix.** A jump reads up to four pages ahead, so the budget of 1 MiB for each tick sets the pace. It has not been timed again at that size.

**Cost.** Four pages of memory for each jump under way. The status still shows no progress for this part of a move.

**Test.** `a_new_replica_is_sent_several_pages_of_the_archive_in_a_tick`.
