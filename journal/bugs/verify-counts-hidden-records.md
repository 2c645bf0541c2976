# `hawser verify` fails after a torn transaction in a compacted topic is aborted and a replica is added

Status: fixed, wrong answer

Broken promise P48. A side effect of [hiding such transactions](torn-transaction-shows-in-other-partitions.md), whose bug was worse. Found by a tester of that fix.

**How it showed.** The operator aborted the transaction, and moved the partition. `verify` then said that the new replica lacks a key's latest record, in two runs of two. Consumers got the same records from every leader. After a commit it passes.

**Cause, by reading.** The new replica's compaction removes the hidden records, while the old ones had already compacted that range. `verify` goes by the commit marker, and knows nothing of hidden transactions.

**Fix.** Before it reports a lack in a compacted partition, `verify` reads the replicas again as a `read_committed` consumer, from which they withhold hidden transactions. If an open transaction stops that reading, it says that it cannot tell.

**Test.** `verify_passes_though_only_a_new_replica_has_compacted_a_hidden_transaction_away`.
