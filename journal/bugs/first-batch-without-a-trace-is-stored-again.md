# A producer's very first batch is stored again if every replica has lost its page and the index

Status: open

Open. What [an earlier fix](producer-without-a-trace-is-believed.md) has left.

**Cause.** If the index page is lost on every replica as well, any id may be in the lost page. Sequence 0 of epoch 0 is then taken, or the partition would never take a new producer. So the retry of a producer's very first batch can be stored again, once that has left the log.

**Why no answer is right.** Take two producers whose ids were issued before the loss. One has written its first batch here, and never got the answer. The other has yet to write here.
No replica has a bit left that tells them apart, and both now send sequence 0 of epoch 0. Appending doubles the first one's batch (P7). Acknowledging without an append loses the second one's (P3).
After a retriable error the same batch comes again, and a final one stops a correct producer (P1). The batch's timestamps do not help, since applications set them.

**Test.** `a_producers_very_first_batch_is_stored_once_although_nothing_is_left_of_it`. It is expected to fail.

**Untried.** A final error would be the better wrong answer, if a producer that is created anew got in. That takes ids which show that they were issued after the loss, so the controller would have to record the loss.
