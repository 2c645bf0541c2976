# `hawser verify` overlooked a lost marker, or another producer or leader epoch, on a compacted topic

Status: fixed, wrong answer

Fixed. A wrong answer. What two reviewers of [an earlier fix](verify-misses-a-lost-latest-record.md) had found by reading.

**How it showed.** In a unit test, two batches with the same record and different producers agreed. By reading, so did a replica that had a transaction's records and lacked its marker.

**Cause.** Only records were compared, and any batch could be missing that was no key's latest.

**Fix.** Batches that share a record must have the same leader epoch, producer and kind. Compaction removes a marker only after all its records, so a replica that lacks one is asked whether it still has the transaction's last record.

A record of an open transaction that one replica lacks is still not reported. The first run after the commit reports it.

**Cost.** One more fetch for each transaction that a replica compacted away while it was being read.

**Tests.** `another_producer_or_epoch_is_a_difference_even_on_a_compacted_topic` failed before the fix. `a_replica_that_has_a_record_of_a_transaction_and_lacks_the_marker_is_suspect` tests new code, and not the fetch that confirms the suspicion.

**Review.** Read against compaction, and no false alarm found. A pass keeps a marker whose transaction had a record at its start, and the record is asked for again after the marker was missed.

**Second review.** Three brokers compacted 1.8 million records down to 2,751, from 58,000 transactions of five producers, of which three in ten aborted. 100 runs during and just after that raised no alarm, though a quarter were paused for seconds while they read. No broker failed meanwhile.
