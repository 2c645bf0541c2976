# A retry was refused after its producer had returned to its first login

Status: fixed, other

Found by a tester of the core.

**How it showed.** Three batches went under the logins A, B and A. The first one's retry got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The state under A took the third batch for a skip, and forgot the first.

**Fix.** The log is searched for such a batch, if another login has passed its sequence too.

**Test.** `a_producer_is_the_same_under_a_new_login_and_back_under_the_old`.
