# A re-created topic took a later batch first

Status: fixed, wrong answer

Listed as a limit, and shown on real processes by a tester.

**How it showed.** A producer from before the re-creation had two batches refused. The retry of the second came first and was stored, and the first then failed for good.

**Cause.** The leader compared a batch only with the last that it had refused.

**Fix.** It also remembers the lowest. A later batch is taken only once its client has retried for 10 s without that one, since a delayed copy of an acknowledged batch must not stop the producer for good.
A batch that the leader has never seen can still be passed: nothing in a request says which is the oldest in flight.

**Cost.** That wait, if the first batch to arrive is such a copy.

**Test.** `a_batch_does_not_pass_an_earlier_one_that_the_leader_has_seen`.
