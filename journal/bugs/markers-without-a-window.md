# Many wide transactions that timed out together exhausted the brokers

Status: fixed, other

Fixed. A crash. The review's coordinators 6.

**How it showed.** 3,000 transactions of 1,000 partitions each timed out together, and brokers ran out of memory.

**Cause.** All their markers were sent at once, and again every 200 ms.

**Fix.** A coordinator sends markers while it has fewer than 2,048 in flight. Transactions queue for that window, and narrow ones pass wide ones. A marker that is not acknowledged gives its place up after 200 ms,
so the window also bounds the rate of repeats. A leader takes no marker while 4,096 wait to commit, or twice as many for a transaction with at most eight partitions there.
With 50,000, the brokers survived, but other writes waited behind the markers for over 10 s on a busy machine.

**Cost.** A transaction of over 2,048 partitions takes a round trip for each such part. While thousands of markers wait for an offline partition, the other transactions of their coordinator may wait 200 ms or more for theirs.

**Tests.** `transactions_that_time_out_together_send_a_window_of_markers_and_let_a_narrow_one_pass`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.
The leader's limit has `a_leader_lets_only_so_many_markers_wait_and_keeps_room_for_narrow_transactions`, which was seen to fail without it.

**Review.** 1,500 random runs mixed narrow and wide transactions with failovers, and with lost, partial, late and repeated acknowledgements. Every partition got its marker, and the window ended empty.
The leader's limit was only read. While over 2,048 markers wait for an offline partition, a transaction waits about 10 ms more for each of its partitions, by reading.
