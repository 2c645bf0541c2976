# A reader saw the rest of a committed transaction of which a batch was given up

Status: fixed, wrong answer

Fixed in part. A wrong answer. What was left of the review's K9. [Its other partitions](torn-transaction-shows-in-other-partitions.md) are not. [A commit that has no marker yet, or whose loss is in doubt](torn-transaction-is-not-always-hidden.md) was fixed later.

**How it showed.** Two disks were lost, and a batch of a committed transaction was damaged in more than one bit on the third. Once an operator had given it up,
a `read_committed` consumer got the transaction's other records.

**Cause.** Readers pass over a range that was given up, and nothing recorded which transaction it belonged to.

**Fix.** Before an unclean election, the replica reads its headers back and reports each committed transaction that has the header of a batch in a gap (`replication/log/torn.rs`). `hawser elect-unclean` names them, also before `--accept-loss`,
and the write-off keeps them. A `read_committed` fetch [passes over them](skip-stops-consumers.md). Nothing is deleted, so `read_uncommitted` still reads them.

**Cost.** The metadata and the heartbeats have a new field at feature level 3, and nothing is hidden below that. An unclean election of a replica with gaps waits for a read of its log, and for a second if the first finds more corruption.

Below [feature level 5](torn-transaction-shows-in-other-partitions.md), none is hidden in a topic that has been compacted, since a hidden record would still replace its key's earlier value. One that was hidden before that is shown again.

**Tests.** `only_the_transaction_that_has_lost_a_batch_is_hidden_and_none_of_it_is_deleted` fails without the fix. `a_corrupt_batch_at_any_position_costs_only_itself` and its neighbours used to demand that the rest is shown. They now demand that no whole transaction is named, that each torn one is unless a header is lost,
that those are hidden and still stored, and that all else is shown. `a_corrupt_batch_found_at_a_restart_costs_only_its_transaction` has seven stock consumers read past a hidden batch. The script that first showed the bug passes, and has been removed.

**Review.** The fix hid too much, and so lost data in three ways. It aborted an open transaction in this partition while its producer was told that it had committed, even one that had sent the lost batch again.
It hid a whole transaction that was open where another producer's header, or its own marker's, was lost. And a key vanished if its topic was compacted later. By reading, a failover could also put a later transaction into an open one's range.
Now a range ends with the last batch of a transaction whose commit marker is in the log, and no marker is changed. A story of a batch that is sent again, [since replaced](torn-transaction-is-not-always-hidden.md), `a_lost_header_hides_no_transaction_that_is_whole`
and `a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later` failed until then.

The changed stories had excused the hiding of whole transactions at a lost header, and no longer do. The stock clients' test only gained a batch. The removed script's case, a corrupt last batch, is among the stories.

**Second review.** Whole transactions were still hidden, in two ways. A sequence that skipped as many records as had lost their headers was taken for proof. But it also skips after a batch that was sent again, or refused as too large.
That guess is gone, so a batch that is lost with its header hides nothing. Nor is a transaction hidden that has sent a batch again. And a leader's gap counted although a follower could fill it, if the transaction also lay across one that was given up.
`a_transaction_that_has_sent_a_batch_again_is_not_hidden_by_a_later_loss_of_anothers`, `nor_is_its_producers_next_transaction`, `a_sequence_that_skips_a_refused_batch_does_not_pass_for_a_loss`
and `a_transaction_whose_batch_a_follower_has_is_not_hidden_by_the_loss_of_anothers` failed until then. Hiding outlasts restarts, a change of leader and a rebuilt replica.

The stories of `last_replica.rs` are as strict as before the fix: they excuse only the records of a transaction that the operator was told of, and that has really lost a batch. The stock clients' renamed test demands the same records as it did.

**Third review.** By reading, a whole transaction could still be hidden in one way. A leader reports only its first 1,000 gaps, so a later one that a follower could fill was not seen. Now a transaction that reaches beyond a full report is not hidden.
`a_transaction_that_reaches_beyond_the_reported_gaps_may_lack_only_what_a_follower_has` failed until then. [Since then](only-a-thousand-torn-transactions-are-hidden.md) it is hidden if it has a batch in a reported gap. No way was found to show an aborted record, or to join two transactions across skipped offsets.
