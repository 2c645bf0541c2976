# Another producer's due sequence let a later batch in first

Status: fixed, wrong answer

Found by reading. It takes logins, a first batch that has failed, and another producer of the same family in the partition. It takes no change of login.

**Cause.** A user's first batch in a partition was appended at once if its sequence was due in any state of its family, since that is how a producer goes on under a new login.
If that state was a stranger's, the batch passed its producer's earlier one, which could then never be written.

**Fix.** Such a batch is unverifiable: it is refused once, and taken when its producer has started again from it. Only a state that no other user can have written, from before logins or from level 4, lets it in at once.

**Cost.** A producer that changes its login gets one retriable error in each partition.

**Test.** `anothers_due_sequence_lets_no_later_batch_in_first`.
