# A commit was acknowledged and then aborted, if its coordinator had lost a part of its transaction

Status: fixed, wrong answer

Fixed. A wrong answer (P21). Found by following the orders of events around a skip. [A transaction that no leader showed in time](survey-misses-a-forgotten-transaction.md) was fixed later.

**How it showed.** Every copy of the tail of `__transaction_state` was lost, and its leader skipped offsets. A producer then asked to commit, and was told that it had. Its records were intact, but were aborted later. There were four orders:

- In transactions v1, the tail had the transaction's start. The commit passed for a repeat of the one before.
- In transactions v1, the tail also had the end of the transaction before. The coordinator committed that one again, and the partition dropped the marker as a repeat.
- In either protocol, the tail had the addition of one partition. The others committed, and that one got no marker.
- In either protocol, the tail had the transaction's start, and the producer went on in another partition. The coordinator took that for a new transaction.

**Cause.** Only a write made a partition compare its state with the coordinator's. EndTxn names neither the transaction's partitions nor, in v1, the transaction.

**Fix.** A coordinator that loads a log with a skip asks every leader for its open transactions (`coordinator/src/transactions/survey.rs`), unless each of its producers has ended a transaction or started again since.
If a partition has one that the coordinator would not end, that is recorded, and its producer is refused its commit until it has aborted or called InitProducerId. All others commit as before.

The error is `INVALID_TXN_STATE`, which is fatal and names no outcome. The request may be the repeat of a commit that took effect, and an application that was told to abort would do that work twice.

Two earlier attempts refused commits after any skip, without asking. Both were undone: most skips lose nothing, and every running producer then lost a whole transaction.
Committing what the survey finds was rejected. In v1 it may belong to an earlier transaction, whose abort was lost.

**Cost.** A producer's first commit after a skip gets `COORDINATOR_LOAD_IN_PROGRESS` until all partitions have answered. That wait was at first limited to five seconds. Later coordinators ask again while an id has stayed idle since the skip.
In v1, what an earlier lost transaction has left open cannot be told from a part of the current one, so that producer is refused too.
There are two new messages, and a new field in the record of a transactional id, at feature level 3.

**Tests.** `a_commit_is_not_taken_for_a_repeat_by_a_coordinator_that_has_lost_its_transaction`, `a_commit_is_not_taken_for_that_of_the_transaction_before_whose_end_was_skipped` and `a_commit_holds_in_a_partition_whose_addition_the_coordinator_skipped`
failed until the fix. `a_commit_is_not_granted_for_only_what_its_transaction_wrote_after_a_skip` has the fourth order. `a_transaction_that_is_known_in_full_commits_once_the_leaders_have_answered`
and `a_repeated_commit_completes_one_whose_decision_was_skipped` are the controls.

**Review.** On real processes, twenty producers of seven stock libraries ran while `__transaction_state` lost its tail. Before the fix, one run had two acknowledged commits that were aborted in whole or in part. After it, six runs had none.
Three skips that lost nothing refused no commit, one of them beside an offline partition. With or without the fix, some producers could not write after such a loss until their transaction had timed out. The tests' changed helper does what it did.
