# A batch that was given up came back on a follower that could read it again

Status: fixed, wrong answer

Fixed. Replicas answered differently.

**How it showed.** The leader gave up a batch that was corrupt everywhere. A follower's sector healed before it had asked again, and it served the record once it led.

**Cause.** Each disk decided what its replica served at offsets that were given up. Only transactions' batches were hidden there.

**Fix.** The metadata decides. No fetch and no coordinator is given any batch but a marker at those offsets, and compaction drops it. So a batch that heals after the operator's command stays given up.

**Tests.** `a_batch_that_a_follower_reads_again_after_it_was_given_up_does_not_come_back`.
