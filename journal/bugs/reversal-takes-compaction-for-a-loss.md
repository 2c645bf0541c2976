# `mirror reverse` demanded `--accept-loss` once the last records below the fork were compacted

Fixed. A tester found this cost of [the fix of a loss](reversal-deletes-unlisted-records.md), after a clean promotion.

**Cause.** A record that the second site lacks counted as got only if that site had a later one below the fork.

**Fix.** The promotion keeps digests of each partition's last record, and of its last that is committed and no tombstone. A record with such a digest counts like one that the second site still has. That takes feature level 5.

**Rejected by argument.** Counting a record whose key the second site has written again: a restored first site may have taken it since, and it would be deleted unlisted.

**Cost.** A promotion reads the end of each partition, for 2 s at most, and keeps up to two numbers for each. For a partition that it does not come to, or that its user may not read, the reversal asks as before.

**Test.** `what_the_second_site_has_compacted_or_deleted_since_the_promotion_is_no_loss`.
