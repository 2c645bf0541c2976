# A late request of transactions v1 acted on the producer's next transaction

Status: fixed, lost data

Fixed. Lost data, and a wrong answer. The review's K11 and coordinators 11.

**How it showed.** Stock librdkafka lost the packets of one connection for a few seconds, gave it up, and went on. Its old EndTxn then arrived, and committed half of the
next transaction. In the same way a late abort hid records whose commit had been acknowledged, a late write of an aborted transaction was committed with the next, a late
TxnOffsetCommit set a group's offset back, and a late AddPartitionsToTxn or InitProducerId got a live producer fenced.

**Cause.** In v1 a producer keeps its epoch, so no field says which transaction a request is for. We ignored its connection, which does, and wrote that no broker could tell.

**Fix.** A request is taken only if it is known to have been sent after the last transaction ended. [The design](../late-requests.md) says how.

**Cost.** No format changes. For v1 producers:

- After an abort, the first write to each of that transaction's partitions is refused once with a retriable error, which costs the client's retry back-off (100 ms by default).
  So is the first write on an older connection after a change of leader, and the first TxnOffsetCommit in both cases, the latter also under v2.
- After a change of transaction coordinator, a connection that was open before may be closed at its first transactional request. KafkaJS repeats neither EndTxn nor
  AddOffsetsToTxn, so its transaction fails if the coordinator leaves a broker and returns to it while their connection stays open.
- A client that spreads one producer's requests to a coordinator over several connections has one closed for each transaction.

**Tests.** The stories of `late_requests.rs`, beginning with `a_late_end_does_not_end_the_next_transaction`. Four fail without the coordinator's rule, and four without
the leader's. The simulator's producer no longer takes a new epoch after a lost answer, and finds both planted bugs, `end-on-any-connection` and `write-on-any-connection`.
Six stock clients play `transactions_go_on_through_aborts_and_moves`.

**Review.** Read for retries that cross, changes of epoch and of leader, and calls that wait. Stories confirmed three holes that the author had named: a [late EndTxn](late-end-passes-for-a-timely-one.md) in two forms, and
a [write that is sent twice](late-write-sent-twice-is-taken.md). Another shows the [cost to KafkaJS](kafkajs-commit-fails-when-coordinator-returns.md). Their files say what has been fixed since.
