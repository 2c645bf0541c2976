# Kept outcomes made an idle transactional id nine times as large

Status: fixed, other

Fixed. A regression of [the fix for unknown outcomes](known-outcome-is-listed-as-unknown.md), found by a tester.

**How it showed.** An id that had written to 256 partitions took 4.6 kB of its coordinator's budget, where it had taken 0.5 kB. A transaction of more partitions was forgotten at once for some.

**Cause.** Each partition had a run of its own.

**Fix.** A run has a bit for each of 64 neighbouring partitions. To keep no runs until an id's first abort would be smaller still, but would make that abort unknown.

**Test.** `a_wide_transaction_takes_little_memory_and_is_stored_whole`.
