# Small compressed writes stopped other producers, although they were refused

Status: fixed, other

Fixed. A stall. The review's shell 5, and a part of R19.

**How it showed.** A user without rights sent 65 kB/s of requests that expand to 60 MB each. A producer of 300 kB batches got no acknowledgement in 20 s.

**Cause.** Batches were decompressed before they were authorized. The pool that decodes was first come, first served, and a request kept its room in the
write window while it waited there. Nothing bounded what an I/O thread decompressed for all its connections together.

**Fix.** A batch is refused unread if its user may not write it. That alone would not help without authentication, so the work is shared out too: an I/O thread decodes
4 MiB in a round, and connections take turns in the pool. A request is tried there with an allowance of 128 KiB, and then an ordinary one. The try with the full allowance has two threads of its own.
Fair turns in one pool were tried first, and failed: jobs of 64 MiB made the queue's virtual time leap, and a user with the right to write still held up a large batch for 15 s.
A write is admitted only after it is decoded, and each of its batches then counts as at least 256 bytes, so a flood of empty batches fills the window sooner.

**Cost.** A request that expands to over 2 MiB and 16 times its size is decompressed in part twice. Writes whose batches average under 256 bytes get a smaller share
under overload. A Produce with many entries that have no batch closes its connection. Throughput was not measured.
A topic that is named by id is screened only if the user may write to no topic at all, since only the broker knows its name.

**Tests.** `a_batch_that_its_user_may_not_write_is_not_decompressed`, `an_ordinary_request_does_not_wait_behind_those_that_expand_enormously`,
`a_thread_decompresses_only_so_much_in_a_round_however_many_connections_it_has` and `empty_batches_take_room_in_the_window_for_the_work_that_they_cause`.
Each fails with its rule taken out. The review's script holds, and so does its control.

**Review.** Read only. Every codec spends the whole allowance when it meets it, so a valid batch is always tried again with more.
The screen learns new ACLs before the answers of that step leave. Turns in the pools go by connection, not by user.
