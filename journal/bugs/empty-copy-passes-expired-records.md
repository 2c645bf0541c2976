# A copy that has never had a record does not report those that expired before they were copied

Status: fixed, other

Fixed. A missing report. Found by a tester of mirrors, with Kafka 4.4 and with Hawser as the source.

**How it showed.** A mirror had caught up with an empty partition, and was paused. The source got ten records, and deleted them. After `resume` the status said that the mirror had caught up,
where a partition with one earlier record would have stopped with "the source expired the records". The copy equals its source, but a consumer of the copy never gets those records.

**Cause.** Until it has its first record, a copy begins wherever the source's log does (`Copying::is_blank`). Nothing records that it had already caught up with the source at offset 0.

**Fix.** The metadata says which partitions the source had already trimmed when their copy was created (`Origin::trimmed`). Only those begin wherever the source does, and only once.

**Cost.** One ListOffsets request for each new topic. One that was trimmed, and is trimmed again before its first fetch, still begins at the later offset.

**Test.** `records_that_expired_before_they_were_copied_stop_a_partition_that_was_empty_too`.
