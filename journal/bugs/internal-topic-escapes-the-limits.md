# A client could create an internal topic beyond the limits, which nobody could delete

Fixed. A stall. The review's coordinators 10.

**How it showed.** Before any transaction had run, a client created `__transaction_state` with three times the replicas that the cluster allowed. No other topic could be created after that.

**Cause.** The limits are waived by the topic's name, whoever asks.

**Fix.** A client may give an internal topic no more partitions than `broker.coordinator.partitions` or Kafka's default of 50, whichever is more.

**Cost.** None.

**Tests.** `a_client_cannot_create_an_internal_topic_that_fills_the_cluster` fails without the fix. The review's script, which was an expected failure, holds.
