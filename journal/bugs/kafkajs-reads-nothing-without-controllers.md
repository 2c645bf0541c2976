# A KafkaJS consumer stops reading while all controllers and a broker are down

Status: not fixed

No bug: Kafka does the same, and no record is skipped. A tester saw 484 of 806 records unread, and no error, 36 s after the only controller and one broker of three were killed.

**Cause.** The dead broker is in the ISR of every partition of `__consumer_offsets`, and only a controller can remove it. So each commit gets `COORDINATOR_NOT_AVAILABLE`, or finds its coordinator dead.
KafkaJS awaits a commit after each batch, and retries it. It tells only its log, which the tester had turned off.

**Measured.** A group at each coordinator, on topics without a replica on the dead broker. Each had about 100 records before the kill.

| | unread after 35 s | 43 s after both were started |
|---|---|---|
| `024bbefc` | 837 and 838 of 945 and 946, and 781 of 945 at the dead coordinator | none |
| `f8a60b92` | 689, 694 and 691 of 792 | none |
| Kafka 4.4 | 555 of 650, 549 of 638, and 501 of 635 | none in two groups. The third's coordinator did not yet take connections |
