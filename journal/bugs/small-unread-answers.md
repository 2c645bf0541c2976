# Small answers that were never read escaped the memory budget

Status: fixed, other

Fixed. A crash. The review's shell 10.

**How it showed.** 800 connections each left 31 answers of just under 64 KiB unread, and held 1.2 GiB.

**Cause.** An answer of up to 64 KiB was not counted, and nor were the rows of a Fetch.

**Fix.** All that waits on a connection beyond 4 KiB is counted, and the connection is not read while over 64 KiB wait. One client may hold one and a half times
the budget, and all together twice. Beyond that a Fetch gets no large batch, where it used to get one whatever was held.

**Cost.** While over half of the budget is taken, a client that leaves 4 KiB of answers behind a long poll for 5 s is disconnected.

**Tests.** `small_answers_that_wait_are_counted_and_stop_their_connection_from_being_read` and `a_user_who_reads_nothing_leaves_room_for_the_large_answers_of_others`.
Each fails with its rule taken out. The review's script holds, and so does its control.

**Review.** A connection's first 64 KiB are counted but never refused. So one user with over 8,000 connections could hold twice the budget, and deny all others their large answers.
What a client holds beyond its one and a half budgets no longer counts toward that limit.
`one_users_small_answers_on_many_connections_leave_room_for_the_large_answers_of_others` was seen to fail before that.
