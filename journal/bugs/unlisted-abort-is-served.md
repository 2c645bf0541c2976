# A replica could serve an aborted record that its leader's list of aborted transactions left out

Status: fixed, wrong answer

Fixed, from feature level 3 on. A wrong answer. Found by reading [the fix that shortens that list](aborted-transactions-pile-up.md).

**How it showed.** In two stories, a follower has an aborted record that its leader has compacted away. It jumps and takes the leader's list. The record is in no gap, so a `read_committed` reader would take it for committed.

**Cause.** In one, the follower's disk was still storing a backfilled chunk when the jump came, and its completion closed the gap that withheld those offsets.
In the other, the leader had rebuilt its producer state for an unclean election. A scan cannot see the aborted transactions that compaction has removed, but the rebuilt list claimed to be complete.

**Fix.** A replica withholds the unlisted offsets again after each chunk. A rebuilt list says that it begins where the log is compacted to.

**Cost.** After such an election, replicas that are less compacted than the leader fetch that part of the log again, and cannot fill the leader's gaps in it. Those gaps are among the losses that the operator has accepted.

**Tests.** `a_chunk_that_was_admitted_before_a_jump_does_not_bring_a_forgotten_abort_back` and `a_state_that_is_rebuilt_from_a_compacted_log_does_not_bring_an_abort_back_at_a_follower`.

**Review.** In a story, one or both followers came back from disk images with the aborted record, and one lost power with the leader down, at nine moments of its return. The record never came back.
By reading, withholding after each chunk cannot go on for ever, since the first chunk that is admitted below the list's start raises the replica's marks to it.
