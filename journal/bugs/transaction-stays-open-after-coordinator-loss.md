# A transaction stayed open for good after its coordinator's log was lost

Status: fixed, other

Fixed. A stall, and a broken promise. The review's K21.

**How it showed.** After an unclean election in `__transaction_state`, a transaction with a timeout of 5 s held up the `read_committed` readers of an unharmed topic for good.
In `__consumer_offsets` it kept a group from reading its offsets. The status was Healthy.

**Cause.** Only a coordinator ends a transaction, and this one had lost its record.

**Fix.** Once `__transaction_state` has had a loss, each leader looks every 10 s for transactions whose last write is older than `max_transaction_timeout`. It asks every coordinator,
and aborts those that none knows (`coordinators/orphans.rs`). Age alone is not enough, since a commit's marker can be delayed for any time.

**Cost.** Two new messages between brokers, so a cluster at feature level 2 still needs its operator for this. Readers wait for `max_transaction_timeout`, 15 minutes by default.
After such a loss, each broker walks its replicas every 10 s.

**Tests.** `a_transaction_that_its_coordinator_has_lost_is_aborted_and_one_with_a_late_marker_is_not`. Without the search, the last stable offset stays at 0.

**Review.** Tried a loss without an unclean election. The search did not run, which is [fixed](transaction-stays-open-after-a-skip.md). The next transaction could [decide the lost one](skipped-marker-joins-two-transactions.md) then, which is fixed too.
