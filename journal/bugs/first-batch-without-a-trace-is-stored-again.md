# A producer's very first batch is stored again if every replica has lost its page and the index

Status: not fixed

Fixed for every batch that is dated when it is sent. For one that is dated later than its append, no answer is right. What [an earlier fix](producer-without-a-trace-is-believed.md) has left.

**Cause.** If the index page is lost on every replica as well, any id may be in the lost page. Sequence 0 of epoch 0 is then taken, or the partition would never take a new producer. So the retry of a producer's very first batch can be stored again, once that has left the log.

**Why no answer is right.** Take two producers whose ids were issued before the loss. One has written its first batch here, and never got the answer. The other has yet to write here.
No replica has a bit left that tells them apart, and both now send sequence 0 of epoch 0. Appending doubles the first one's batch (P7). Acknowledging without an append loses the second one's (P3).
After a retriable error the same batch comes again, and a final one stops a correct producer (P1). The batch's timestamps do not help, since applications set them.

**Fix, in part.** The timestamps can still choose the wrong answer that shows. Whatever has left the log was appended before all that is left. So a first batch that is dated no later than the oldest remaining append gets `PRODUCER_FENCED`, and any other is taken.
If the log is empty, the bound is the leader's election: the index is found lost only when a disk is opened, so the original is older than that.
That is right for every client that dates its records when it sends them. After such a loss, a new producer that replays old timestamps is refused in that partition, and one that dates a retry anew, as KafkaJS does, is not caught.

**Tests.** `a_producers_very_first_batch_is_stored_once_although_nothing_is_left_of_it` and `a_producers_very_first_batch_is_stored_once_although_the_log_is_empty_too` were expected failures.

**Not built.** Refusing every id from before the loss needs the controller to record it, and would stop each running producer that has yet to write to the partition.
