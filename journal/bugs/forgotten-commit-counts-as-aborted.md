# A committed transaction is hidden in a partition that lost its marker, if the coordinator has forgotten that partition

Open. A wrong answer.

**How it showed.** In a story, a partition loses a commit marker in a skip. Before it has asked for that, its producer aborts in 70 other partitions. The committed record then counts as aborted.

**Cause.** A coordinator remembers [a bounded number of partitions](lost-marker-of-a-forgotten-partition.md) for each id. For the others it knows only the latest abort among them all, and an outcome that is not known counts as an abort.
By reading, the same happens without any abort if the producer does not come back to the forgotten partition within `broker.coordinator.max_transaction_timeout`.

**Fix.** None yet. Remembering every partition would put all that an id has ever used into each of its records. The transaction's number in each batch would still need the outcomes of old numbers.

**Tests.** `so_does_a_skipped_commit_though_its_producer_has_aborted_in_all_those` is expected to fail.
