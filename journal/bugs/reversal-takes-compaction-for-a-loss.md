# `mirror reverse` demanded `--accept-loss` once the last records below the fork were compacted

Status: fixed, other

Fixed. A tester found this cost of [the fix of a loss](reversal-deletes-unlisted-records.md), after a clean promotion.

**Cause.** A record that the second site lacks counted as got only if that site had a later one below the fork.

**Fix.** The promotion keeps a digest of each partition's last batch, which vouches for all before it. That takes feature level 5. At first it covered the last records' contents, [which a restored site can repeat](reversal-trusts-a-repeated-last-record.md).

**Test.** `what_the_second_site_has_compacted_or_deleted_since_the_promotion_is_no_loss`.
