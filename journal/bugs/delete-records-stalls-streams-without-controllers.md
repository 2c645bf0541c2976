# While the controllers were down, DeleteRecords stalled Kafka Streams at a rebalance

Status: fixed, other

Fixed. Found by a tester.

**Cause.** Streams trims its repartition topics every 30 s. The request waited its whole timeout for a controller, and held up the later requests on the admin client's connection.

**Fix.** Once no controller answers, it fails within 2 s with `REQUEST_TIMED_OUT`, which clients retry.

**Test.** `without_controllers_a_deletion_of_records_does_not_hold_up_its_connection`.
