# A backfill that Kafka still kept was deleted at the promotion

Status: fixed, lost data

Fixed. A tester wrote 300 MB with timestamps past the retention, and then live records. Kafka kept all, and the promoted copy deleted 2,582 of a group's 3,900 unread records at once.

**Cause.** A copied batch counted as appended at its timestamp. Kafka expires only whole segments, and Hawser's end elsewhere.

**Fix.** A batch is dated like the end of a Kafka segment that began with it: at most `segment.ms` later, and `segment.bytes` further on. The time there is interpolated between the batch and the present. So nothing within a segment of the log's end expires sooner than in Kafka.

**Wrong guess.** That copying Kafka's default `segment.bytes` would do. The script then lost 2,816.

**Cost.** Records from Kafka can stay up to `segment.ms` longer than before, which is about one segment for each partition.

**Left.** Further back it is an estimate. Records that are past the retention by their own timestamps can go sooner than in Kafka, if the timestamps leap within their segment.

**Test.** `a_backfill_that_kafkas_segment_keeps_outlasts_the_promotion`.
