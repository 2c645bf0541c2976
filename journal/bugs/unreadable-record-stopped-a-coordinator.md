# A coordinator that met a record which it could not read stopped for good

Status: fixed, other

Fixed. A stop. The review's R28.

**How it showed.** Its groups or transactional ids got `COORDINATOR_LOAD_IN_PROGRESS` on every broker, and no command helped. It was found by reading, and takes a bug in whatever wrote the record.

**Cause.** Nothing in a record may be skipped, and the operator had no way to say otherwise.

**Fix.** The error names the batch, and `broker.coordinator.skipped_batches` lets a coordinator pass over just that one, as if an unclean election had given it up.

**Cost.** One setting, which needs a restart of the brokers.

**Tests.** `an_unreadable_batch_stops_the_load_until_an_operator_names_it`. Without the fix there is no such setting, so it was not seen to fail.

**Review.** Leaders did not search for the transactions that a skipped batch of `__transaction_state` had orphaned, so those would have stayed open for good. Now they do.
`a_transactions_record_may_be_lost_with_a_batch_that_an_operator_has_skipped` failed before that, and tests only the decision to search.
