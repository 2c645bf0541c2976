# After a promotion, records that were copied from a Hawser were kept for up to a second term of retention

Status: fixed, wrong answer

Fixed. Records expired late, and none was lost. Known from [the design](../mirror.md).

**How it showed.** With seven days of retention, a record that was six days old when it was copied, just before the promotion, stayed until it was thirteen days old.

**Cause.** A segment expires only once its last append is old enough, and a copied batch was appended when it was copied. A Fetch carries no append times, and timestamps would delete a backfill too early.

**Fix.** A Hawser tells a mirror its batches' ages, in a tagged field of the Fetch response. Ages need no agreement between clocks. They are in whole seconds, so a mirror that keeps up is sent none.
A batch from Kafka counts as appended at its timestamp. Either kind of stamp could fall before an outage that had been confirmed here, and so expire early by its length; that is now taken out.

**Tests.** `records_from_a_hawser_keep_their_age_through_a_chain_and_a_promotion`, `records_from_kafka_expire_when_they_would_have_there`, `what_is_copied_after_an_outage_does_not_age_by_it`.
