# A client could create an internal topic beyond the limits, which nobody could delete

Status: fixed, other

Fixed. A stall. The review's coordinators 10.

**How it showed.** Before any transaction had run, a client created `__transaction_state` with three times the replicas that the cluster allowed. No other topic could be created after that.

**Cause.** The limits are waived by the topic's name, whoever asks.

**Fix.** A client may give an internal topic no more partitions than `broker.coordinator.partitions` or Kafka's default of 50, whichever is more.

**Cost.** None.

**Tests.** `a_client_cannot_create_an_internal_topic_that_fills_the_cluster` fails without the fix. The review's script, which was an expected failure, holds.

**Review.** Against real brokers, 51 partitions were refused by count, by assignment and with `validate_only`, and 500 from the command line. So were 30 replicas, a broker that was named twice, and `CreatePartitions`.
A Metadata request did not create the topic. Read only: 50 partitions with a replica on every broker still pass, which fills only a cluster whose limit is below about 50 replicas a broker.
