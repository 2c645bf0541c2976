# A test read a transaction before its marker was written

Fixed. A fault of a test.

**How it showed.** `sarama::transactions_go_on_after_it_has_expired` failed once on a busy disk, and called the last transaction's 100 records lost.

**Cause.** A commit is answered once it is decided, before its markers are written, as in Kafka. The test read once, straight after that answer. On an idle disk it passed 84 of 84 runs.
Beside large fsyncs the first read missed the transaction in 42 of 56, and each time a read within 0.6 s had all of it.

**Fix.** The test waits until the last stable offset has reached the end, and then reads once, as before. Without transactions that is no wait.

**Cost.** None.
