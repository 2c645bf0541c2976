# A copy halted when Kafka's compaction dropped records without a key

Status: fixed, other

Fixed. A tester made a topic with such records compacted. The comparison halted the copy, and blamed `delete.retention.ms`.

**Cause.** It assumed that nothing removes a record without a key, which holds only for Hawser.

**Fix.** A compacted topic of Kafka's may lack them. The copy keeps those that it has.

**Test.** `a_copy_is_compacted_after_its_source_and_goes_on_though_kafka_drops_keyless_records`.
