# An aborted record was exposed if its sector was read again just after an unclean election

Status: fixed, wrong answer

Fixed. A wrong answer (P21, P40). What [the fix for repairs behind the scan](repair-behind-the-scan-exposes-aborted-records.md) had left. Found by a reviewer.

**How it showed.** The last replica had lost its producer state, and could not read an aborted batch. The operator gave that batch up. The disk read it again a few milliseconds
after the replica had begun to lead, before the gap was written off, and `read_committed` consumers were shown the record.

**Cause.** The rebuilt producer state had never seen the batch, so it knew of no abort.

**Fix.** A transaction's batch at an offset that was given up is hidden from `read_committed` consumers (`broker/requests/fetch/answer.rs`), and compaction treats it as aborted.

**Cost.** That holds for a committed batch too, and for one whose repair crosses with the election. The operator has accepted its loss.

**Test.** `an_aborted_batch_that_is_read_again_just_after_the_unclean_election_stays_hidden` fails without either half of the fix.
`so_does_one_whose_repair_crosses_with_the_unclean_election` now tells the simulator's checks of the gap that its election gives up, since that batch is served empty.

**Review.** By reading, only offsets that were named to the operator are hidden or compacted away, and no later batch takes them. Replicas can differ there, as before: one has the batch, and another has written it off.
The hiding let the crossing story pass without the wait for a chunk that it was written for, so that story now repairs a commit marker too.

**Second review.** A later change, which stopped [the hiding of torn transactions](given-up-batch-tears-a-transaction.md) in compacted topics, stopped this too, and the aborted record was shown there until a pass removed it.
The test now also reads before the first pass, and failed until the two were kept apart.
