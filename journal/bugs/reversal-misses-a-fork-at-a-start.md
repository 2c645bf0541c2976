# A reversal could miss a fork if both histories were written within 2 s of starting from one backup

Status: fixed, lost data

It is what [an earlier fix](reversal-trusts-a-repeated-last-record.md) had left.

**How it showed.** The first site starts from a backup and at once takes six records with timestamps of the producer's choosing. They are copied, promoted, and deleted at the second site.
The first site is restored again, and at once takes five other records and the same sixth, with the same timestamps. `mirror reverse` listed nothing, and deleted the five.

**Cause.** Append times stood still for two seconds after a start, at a value that the backup determined. Offsets and leader epochs repeat too, so nothing told the two last batches apart, and the second site had no record left to compare.

**Fix.** Each controller that takes over adds up to a second to that value, from the milliseconds of its wall clock. A later stamp is always safe, since it only delays expiry.
Two such starts still draw the same value once in 1,000, and the plan then lists nothing. But a reversal now [deletes nothing](../mirror-consent.md), so the five records are in the topic that it sets aside.

**Tried before.** Doubting every batch that was appended at the same time as the first of its leader epoch. The seeded test then failed, since sound reversals were refused.

**Tests.** `starts_from_one_backup_give_different_stamps`, `a_replaced_topic_is_kept_whole_and_read_only_until_it_is_deleted`. They replace an expected failure that gave the comparison two logs with equal stamps.
