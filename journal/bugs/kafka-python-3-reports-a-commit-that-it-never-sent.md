# kafka-python 3 reported the commit of a transaction that had been aborted

Status: fixed, wrong answer

Found by a tester of the clients. It is the client's fault, and Kafka 4.4 lets it happen too, but a broker can prevent it.

**How it showed.** kafka-python 3.0.12 wrote, idled past its transaction timeout, wrote again and at once called `commit_transaction()`. That returned normally, and a
`read_committed` reader saw nothing. In a run with paused producers, 4 of 192 such commits were absent.

**Cause.** The last write got `INVALID_PRODUCER_EPOCH`. The client meets that, `OUT_OF_ORDER_SEQUENCE_NUMBER` and `UNKNOWN_PRODUCER_ID` by asking for a new epoch, and forgets
that it has begun a transaction. It then takes the commit that was waiting for the write for that of an empty transaction, and sends no EndTxn.

**Fix.** If a connection's software is named `kafka-python`, its transactional writes get `PRODUCER_FENCED` in place of the first error, and `INVALID_TXN_STATE` in place of the
other two. Both stop the producer, and the commit raises them. An error that only calls for an abort would not do: the client keeps its epoch and its sequence through an abort,
so every later transaction would be refused too. Other clients, and kafka-python's writes outside transactions, get the same answers as before.

**Cost.** The application must create a new producer, as it already had to if a commit or offsets were the first to meet the timeout. Before, it could have begun another
transaction, though its `abort_transaction()` raised an error in that state. An abort that waits for such a write now fails too.

**Tests.** `kafka_python_3_is_stopped_by_a_write_to_a_transaction_that_has_timed_out`, `kafka_python_3_is_stopped_by_a_gap_in_its_sequence_only_in_a_transaction`
and `kafka_python_3_is_stopped_by_a_partition_that_has_forgotten_its_producer`, one for each error.
By hand, the real client raised an error in each of eight orders of calls after a timeout. Its abort after a record that is too large works as before.

**Review.** Six real producers were paused past their timeouts for 70 s, and five ran through kills, pauses and moves for 120 s. All of their 3,229 reported commits were whole, and no fault of a broker brought one of the new errors.
Under those faults the client hung about as often as before the fix. kafka-python 2.3.0 gets the same errors as before in all eight orders of calls.
