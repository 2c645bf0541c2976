# A batch that was too large to decompress counted as empty

Status: fixed, wrong answer

Found by a tester of storage.

**How it showed.** A batch with 66 MiB of records came through a mirror, or was compressed for its topic. A key that was deleted later had its old value again once the tombstone was purged, and a search by time passed over the batch.

**Cause.** Stored batches were held to the producers' limit of 64 MiB, and compaction and both searches took the error for "no records".

**Fix.** A topic's codec is not applied to a batch over that limit. A stored batch is read up to 512 MiB, so a mirror need not halt at what Kafka allows.
One that cannot be read even so is unknown, and not empty: no tombstone behind it is purged, and a search counts all its offsets as having its greatest timestamp.

**Cost.** Up to 512 MiB of memory while such a batch is compacted or searched. Beyond that, its replaced records and the later tombstones stay, and a search may answer with an earlier offset of the batch.
An uncompressed batch of over 64 MiB is now refused unless `max.message.bytes` allows its full size.

**Tests.** `a_batch_that_is_larger_than_a_producer_may_send_is_compacted`, `no_tombstone_is_purged_behind_a_batch_that_cannot_be_read` and `a_batch_that_no_producer_could_have_sent_compressed_is_not_compressed`.
