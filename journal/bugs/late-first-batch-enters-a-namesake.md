# A late first batch entered a new topic of the same name

Status: fixed, wrong answer

Found by a tester of the core.

**How it showed.** A producer's first batch was held up on a connection that it closed, and its topic was created anew. The batch landed there. An aborted one was committed with the next transaction, and an idempotent one got its live producer `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** Sequence 0 is due in the new topic, which knows nothing of the old one's aborts.

**Fix.** Such a batch is [probed](../abandoned-requests.md#the-rule) if its connection and its producer id are older than the topic.
Behind a proxy, an aborted one is refused by the last abort of which its coordinator tells.

**Test.** `an_aborted_first_write_does_not_enter_a_new_topic_of_the_same_name`.
