# `mirror reverse` demands `--accept-loss` once the last records below the fork are compacted

Open. A cost of [the fix of a loss](reversal-deletes-unlisted-records.md), even after a clean promotion.

**Cause.** A last stretch that the second site has compacted or expired cannot be compared.

**Design, not tried.** Keep a hash of the last record with the fork.

**Test.** None that is expected to fail yet.
