# Consumers that replayed history almost stopped a repair

Status: fixed, other

Fixed. A stall. The review's devices 4.

**How it showed.** With four consumers reading cold history from each source, a repair of 200 MB copied 50 kB/s.

**Cause.** Backfill got one read in seventeen, however long each took. The receiver gave up on a chunk after 5 s and dropped it when it came, while the source went on reading it.

**Fix.** While both have reads waiting, clients and backfill each get half of the read thread's time. A source says every second that it is still reading a chunk, and the receiver's 5 s count from then.
A source that the receiver cannot reach is tried last.

**Cost.** Consumers of cold history get half of a disk's reads during a repair. One new message, from feature level 3 on.

**Tests.** `backfill_gets_half_of_the_time_for_reads_while_clients_want_it_all` and `a_backfill_does_not_ask_again_for_a_chunk_that_is_still_being_read`, both seen to fail without their half of the fix. The review's script was rerun, and holds.

**Review.** The sharing of the read thread's time was only read; nothing was found. Reads of producer state still go ahead of both sides, one for each replica at a time.
The source's new message was not looked at.
