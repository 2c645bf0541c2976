# A transaction that the store had whole was listed as in doubt, and still showed once it was aborted

Status: fixed, wrong answer

**Found by.** A tester of tiering.

**How it showed.** After an unclean election of a stale replica, `hawser transaction abort` succeeded, and readers still got the records.

**Cause.** The new leader gave up its records for the store's, but kept their open transactions.

**Fix.** Once a disk has nothing from before a skip, it forgets the open transactions that begin in the store.

**Cost.** None.

**Tests.** `a_transaction_that_is_uploaded_with_its_end_is_not_in_doubt_on_a_stale_leader`.
