# A replica that a skip had passed over crashed its broker once its offsets were deleted

Status: fixed, other

Fixed. A crash. Found by a reader who had seen no reports.

**How it showed.** A leader had skipped offsets, and `DeleteRecords` had moved the log start offset to the end of the skip. A replica with committed records at those offsets came
back within 30 s, and its broker panicked: "a batch continues its log".

**Cause.** A leader accepts a follower whose committed records are all deleted without comparing them. It then fed that follower from memory, as if its log were a prefix of the
leader's. The follower's log ended in the middle of a batch of the skip. Its producer state was of the other records too.

**Fix.** A follower whose log could not be compared jumps, and takes the leader's whole producer state (`replication/leader/subscription.rs`).

**Cost.** None worth naming: such a follower nearly always had to jump anyway.

**Test.** `a_replica_that_was_passed_over_follows_again_once_its_offsets_are_deleted` failed before the fix.

**Review.** Read only.
