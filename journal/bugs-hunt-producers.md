# A second look at idempotent and transactional producers

Date: 2027-01-04. Status: current.

[The fixes](producer-sequences.md) were read by someone who had not written them. Each defect was shown by a test before it was fixed.

## Found

| what went wrong | cure | test |
|---|---|---|
| After an unclean election had emptied a partition, five of six stock producers stopped with a sequence error. | An unknown producer resumes there as in a re-created topic. | `writes_on_after_an_unclean_election` |
| That election recorded no truncation, so a transaction whose records it gave up was told that it had committed. | It records a truncation at offset 0. | `a_transaction_does_not_commit_if_an_unclean_election_has_emptied_...` |
| A partition kept 512 batches that were left with an earlier leader. With 300 producers, retries were refused as out of order, and Java answers that by storing the records again. | It keeps ten for each producer, up to 16,384. A save holds only the new ones, where it used to hold all. | `batches_that_hundreds_of_producers_left_...` |
| A marker that came before any batch set the sequence to 0, after an expiry and in a re-created topic. | An expired producer's state is restored from the list. A marker alone says nothing of the sequence. | `..._keeps_its_sequence_...` |
| A producer passed for newer than a re-created topic after 1,024 re-creations, since the count in its id wrapped, or after 4,096 deletions. | The count stops at 1,023, and once names have been forgotten all count as reused. Both now err towards a retriable refusal. | `reused_names.rs` |
| Made-up producer ids could all be put in one chain of the producer table. | The hash has a random key. Its cost was not measured. | `ids_that_were_chosen_to_share_a_chain_...` |

## Not fixed

KafkaJS takes a sequence back after any error, and chooses a partition anew when it retries a record without a key. If the first
attempt was stored, its next batch for that partition has a used sequence and other records, and so has every later one. To store
such a batch would also store any retry that we fail to recognise, so it stays refused. This was seen by hand, by discarding one
answer inside the client: every later write to that partition failed.

## Found sound

- Six stock clients write on, with and without transactions, after their state has expired twice (`..._after_it_has_expired`).
- By reading: sarama retries a batch unchanged, and the fingerprint is taken before `LogAppendTime` is applied.
- By reading: after a million broker starts two processes share a range of ids, but under different keys. Two producers then meet by a chance
  of 2^-32, and the fingerprint still rules out a false acknowledgement. A producer's age is in other bits, and is not affected.
- By reading: sequences that wrap, and epochs that run out in either transaction protocol.

## The simulator

`clients/resequencer.rs` re-creates its topic while it writes, restarts its sequence, has it used by a forger, and retries batches that it
left with an earlier leader. With it in every run, 4,400 seeds passed. With it in three runs of ten, these bugs were switched on by hand:

| bug | failing seed |
|---|---|
| a producer that is older than a re-created topic is refused | 1 |
| the first batch to arrive in a re-created topic is taken | 272 |
| batches that were left with an earlier leader are forgotten | 20 |
