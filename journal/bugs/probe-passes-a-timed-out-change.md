# A paused broker still made the change of a client that keeps its connection after a timeout

Status: fixed, lost data

Found by the tester of [the first fix](paused-broker-makes-abandoned-changes.md).

**How it showed.** sarama's admin client timed out on a DeleteTopics and lived on. The paused broker's probe passed, and it deleted the re-created topic with 100 records.

**Cause.** An open connection was taken to mean that its client still waits.

**Fix.** An overtaken change is [not repeated](../abandoned-requests.md#where-two-histories-look-the-same) if the cluster itself may have held it up that long.

**Cost.** For 4 s after a pause, such a change on an older connection gets `REQUEST_TIMED_OUT`, and a deletion of records or offsets a retriable error.

**Test.** `a_paused_broker_makes_no_overtaken_change_although_its_client_has_kept_the_connection`.
