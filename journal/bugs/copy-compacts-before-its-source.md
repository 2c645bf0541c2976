# A copy compacted away records that its source kept

Status: fixed, lost data

Fixed. A tester set a topic from compact to delete before Kafka had compacted it, and again while the broker that follows configs was cut off. The promoted topic had 10 of 1,000 records.

**Cause.** The copy compacted by its own configs and at its own pace.

**Fix.** The leader samples the source's log for holes, and its compaction goal stops at the highest that it has seen, or at the records that replaced that hole's. Without those, a second tester found every value that had been replaced only once still in the copy. See [the design](../mirror-difference.md).

**Cost.** A read of 32 KiB for each compacted partition, every 0.5 to 16 s. Each new hole has the copy read up to those records. At first a copy [kept some replaced values](copy-keeps-a-replaced-value.md).

**Left.** Below that hole, the copy purges a tombstone after `delete.retention.ms`, even if the source has not come to it.

**Tests.** `a_value_that_was_replaced_only_once_leaves_the_copy_when_it_has_left_the_source`, `a_copy_is_not_compacted_before_its_source_is`, `a_copy_is_compacted_after_its_source_and_goes_on_though_kafka_drops_keyless_records`.
