# A mirror misses a tombstone if `delete.retention.ms` is lowered and raised again while it is paused

Status: fixed, wrong answer

Fixed. A wrong answer. Known from [the design](../mirror.md#wrong-guesses), and repeated by its test.

**How it shows.** During a pause the source lowers `delete.retention.ms`, purges a tombstone, and raises it again. The mirror then goes on without a halt, `promote` succeeds, and the copy has the deleted key.

**Cause.** A purged tombstone leaves a hole like any other. The copy judges holes by the settings that it has seen, and it saw only the long ones. By the design, the same can happen
without a pause, if the copy's leader changes and nothing was appended under the short setting.

**Fix.** Holes are no longer judged by time. Any hole has the partition [compared with its source](../mirror.md#comparing-both-sides), which an unforced promotion waits for.

**Cost.** The first copy of a compacted topic is read twice. In return it may take longer than `delete.retention.ms`.

**Test.** `a_tombstone_is_not_missed_if_its_retention_is_lowered_and_raised_during_a_pause`.
