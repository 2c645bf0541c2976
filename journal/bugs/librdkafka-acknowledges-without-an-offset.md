# A test of librdkafka failed now and then on a delivery without an offset

Status: fixed, other

Fixed. A flaky test. Found by the test suite.

**How it showed.** `confluent_kafka::eager_group` failed once with `garbled: 4 None scan-…`. The log held every scan once and in order.

**Cause.** The test was wrong. If a batch fails and the next one in flight succeeds, librdkafka concludes that both are stored, and reports the first without offsets. Its source calls that an implicit ack.
A change of leader can bring that about. The broker cannot have left the offset out: its successes always have one, and it never answers `DUPLICATE_SEQUENCE_NUMBER`.

**Fix.** The test's program gives such records the offsets right before the batch that acknowledged them, and fails if there is no such batch. So every record is still compared with the log, by partition and offset.

**Cost.** None.

**Tests.** By hand, a proxy turned four of a broker's answers into `REQUEST_TIMED_OUT`. The old program printed four records without an offset. The new one printed exactly the log.

**Review.** Read only. Every record's offset is still compared with the log, and one that no later batch places fails the test.

**Review.** Only read. The comparison with the log is unchanged, so a record that is lost, doubled or elsewhere still fails it.
This one program can no longer tell if a broker leaves the offset out of a success that is not a partition's last.
