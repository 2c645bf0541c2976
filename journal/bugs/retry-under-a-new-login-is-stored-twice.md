# A retry was stored twice if its producer had a new login

Status: fixed, wrong answer

Found by a tester of logins.

**How it showed.** Credentials were rotated between two users, and a leader was killed. Java's producers stored 10 to 35 records twice, and librdkafka's died of `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** A partition knew a producer by a hash of its id and its user's name, so that [no other user could fence it](../retries.md#binding-an-id-to-a-user). Under another name it was unknown.

**Fix.** A thief who has read the id sends just what the producer would under a new login, so no leader can tell them apart. There is still one state for each user, and a batch changes only its own.
But those states' ids now share 28 bits, by which the table and the archive hash them. A leader reads them all, and only in a batch's favour: to find its original, or that its sequence is due.
A user who has a state, and continues from another's, is refused once, since a thief may have run ahead to make an overtaking batch seem due.

Keeping ids secret, by hashing the one in the batch's body, was rejected. It costs a copy and a checksum of every batch, and protects no id that is already in a log.

**Cost.** It takes feature level 5, and holds for a producer from its first batch at that level. With logins, each idempotent batch costs two more SipHashes and a few lookups.

**Fixed since.** [A delayed batch was appended](no-login-fences-another.md) if its connection stayed open.

**Tests.** `a_producer_is_the_same_under_a_new_login_and_back_under_the_old`, and beside it those of a thief and of the upgrade.
`a_user_can_neither_fence_anothers_producer_nor_use_up_its_sequence` no longer expects the thief's own write to be refused. It checks the offsets of both instead.
