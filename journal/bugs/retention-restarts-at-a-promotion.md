# After a promotion, copied records are kept for up to a second term of retention

Open. Records expire late, and none is lost. Known from [the design](../mirror.md#not-built), and stated in [the runbook](../../docs/runbooks/migration.md#while-a-topic-is-mirrored).

**How it would show.** With seven days of retention, a record that is six days old when it is copied, just before the promotion, stays until it is thirteen days old.

**Cause.** A segment expires only once its last append is old enough, and a copied batch is appended when it is copied.

**Fix.** None yet. A mark in `Origin` could say below which offset retention goes by the records' timestamps alone. DeleteRecords removes such records sooner.

**Test.** None yet.
