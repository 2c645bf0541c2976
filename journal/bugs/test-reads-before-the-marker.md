# A test read a transaction before its marker was written

Status: fixed, other

Fixed. A fault of a test. Found by a failed run of that test.

**How it showed.** `sarama::transactions_go_on_after_it_has_expired` failed once on a busy disk, and called the last transaction's 100 records lost.

**Cause.** A commit is answered once it is decided, before its markers are written, as in Kafka. The test read once, straight after that answer. On an idle disk it passed 84 of 84 runs.
Beside large fsyncs the first read missed the transaction in 42 of 56, and each time a read within 0.6 s had all of it.

**Fix.** The test waits until the last stable offset has reached the end, and then reads once, as before. Without transactions that is no wait.

**Cost.** None.

**Review.** Read only. The test was wrong: an answered commit promises no marker yet. Its successor makes the same single, exact read, so it still fails for a record that is lost, doubled or aborted, and for a marker that never comes.
It no longer fails for a marker that is merely late, within the patience that its first two transactions already had. The stable offset is asked for before the end, so an open transaction cannot pass for none.
No other test of the stock clients or of real processes was found with this race. They retry, wait for a consumer or for the coordinator's state, or read only after the producer's next transaction has written, which follows the markers.
