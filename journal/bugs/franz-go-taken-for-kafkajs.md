# franz-go was taken for KafkaJS, and its transactions failed

Status: fixed, other

Fixed. A refusal of a correct client. It came with [another fix](kafkajs-offsets-fail-after-an-abort.md), and was never released. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Four cases of `TestTxnEtl`, in franz-go's own suite, could not commit their offsets: `UNKNOWN_TOPIC_OR_PARTITION`.

**Cause.** Every client that had given no name was asked for a repeat with that error, for KafkaJS's sake. But franz-go first sends a version of ApiVersions that is not served.
The refusal listed every API, so it did not ask again, and its name was never read on that connection. It does not retry that error.

**Fix.** Only versions 0 and 1 of TxnOffsetCommit, the two that KafkaJS has, get that error.

**Cost.** None.

**Tests.** `late_offsets_neither_go_back_nor_commit_with_the_next_transaction` expects `COORDINATOR_LOAD_IN_PROGRESS` again for an unnamed client of version 3, and fails without the fix. franz-go's suite.

**Review.** Run: franz-go's suite four times, and the 32 tests of KafkaJS, sarama and kafka-python. All passed.
Read only: sarama 1.62, kafka-python 3.0.12 and aiokafka retry `UNKNOWN_TOPIC_OR_PARTITION`. franz-go [still gives up](old-franz-go-fails-at-a-new-coordinator.md) if `MaxVersions` holds it to Kafka 2.0 or older, since it then sends KafkaJS's versions.
The other rules for unnamed clients do franz-go no harm: it retries after a closure, and its default back-off is longer than the pause before a repeat.
The same review found that [kafka-python 2 hangs after an abort](kafka-python-2-hangs-after-an-abort.md), which this fix did not cause.

**Later.** A refused ApiVersions now lists only its own versions, as Kafka's does, so franz-go asks again. Without its name it was asked for repeats, which are weaker proof than a new connection,
and that answer has no feature levels either. `a_client_from_the_future_learns_how_to_ask_again_in_the_oldest_format` replaces the test that expected the whole list.

**Second review.** The shorter refusal was read. Its test compares the whole list, and so is as strict as the one that it replaces.
