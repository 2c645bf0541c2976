# After a promotion, records that were copied from a Hawser are kept for up to a second term of retention

Open for a Hawser source, and fixed for Kafka. Records expire late, and none is lost. Known from [the design](../mirror.md#not-built), and stated in [the runbook](../../docs/runbooks/migration.md#while-a-topic-is-mirrored).

**How it would show.** With seven days of retention, a record that is six days old when it is copied, just before the promotion, stays until it is thirteen days old.

**Cause.** A segment expires only once its last append is old enough, and a copied batch is appended when it is copied.

**Fix.** Kafka expires records by their timestamps, so a batch from Kafka counts as appended at its timestamp. A Hawser goes by append times, which a Fetch does not carry, and timestamps would
delete a backfill too early. Only the history from before the mirror was created is affected, so a second site is not once it has run for one term. DeleteRecords removes such records sooner.

**Test.** `records_from_kafka_expire_when_they_would_have_there`. None for a Hawser source.
