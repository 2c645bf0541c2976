# KafkaJS could not commit at a new coordinator that an earlier transaction had written to

Status: fixed, other

Found by a tester of the clients. The first [probe](../abandoned-requests.md) caused it.

**How it showed.** `commit()` failed with "Closed connection", and the producer was stuck for good.

**Cause.** An EndTxn was taken for a late one if its connection had last carried any request of an earlier transaction, even a write.

**Fix.** An EndTxn can be late only if it was repeated on another connection, and the transaction's record now says whether any can have been. That takes feature level 5.
One that follows a request of the open transaction on its connection is taken too.

**Tests.** `a_new_coordinator_takes_an_end_that_follows_a_request_of_the_same_transaction` and `a_client_that_has_repeated_no_end_commits_its_later_transactions_at_new_coordinators`.
