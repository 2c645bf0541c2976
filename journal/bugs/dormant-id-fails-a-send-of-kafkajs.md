# One send of KafkaJS failed if its transactional id went dormant after an abort

Status: fixed, other

Found by a tester, as a cost of [the fix for idle ids](idle-transactional-ids-fill-a-coordinator.md).

**Cause.** A dormant id forgot which connection had brought its last EndTxn. So the next AddPartitionsToTxn was only probed, and did not vouch for the write behind it.

**Fix.** The id's row keeps that connection, at a few bytes.

**Test.** `a_dormant_id_still_trusts_the_connection_of_its_last_end`.
