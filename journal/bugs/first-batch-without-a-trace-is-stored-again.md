# A producer's very first batch is stored again if every replica has lost its page and the index

Open. What [an earlier fix](producer-without-a-trace-is-believed.md) has left.

**Cause.** If the index page is lost on every replica as well, any id may be in the lost page. Sequence 0 of epoch 0 is then taken, or the partition would never take a new producer. So the retry of a producer's very first batch can be stored again, once that has left the log.

No replica has a bit left that differs between the two histories, so any answer to that retry is also the answer to a new producer.

**Test.** `a_producers_very_first_batch_is_stored_once_although_nothing_is_left_of_it`. A cure needs an id that shows whether it was issued after the loss, or an operator's consent to new producers.
