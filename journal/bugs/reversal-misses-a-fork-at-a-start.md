# A reversal can miss a fork if both histories were written within 2 s of starting from one backup

Status: open

Open. It is what [an earlier fix](reversal-trusts-a-repeated-last-record.md) left.

**How it shows.** The first site starts from a backup and at once takes six records with timestamps of the producer's choosing. They are copied, promoted, and deleted at the second site.
The first site is restored again, and at once takes five other records and the same sixth, with the same timestamps. `mirror reverse --plan` listed nothing, in the one run on real clusters.

**Cause.** Append times stand still for two seconds after a start, at a value that the backup determines. Offsets and leader epochs repeat too, so nothing tells the two last batches apart, and the second site has no record left to compare.

**Tried.** Doubting every batch that was appended at the same time as the first of its leader epoch. The seeded test then failed, since sound reversals were refused.

**Next.** Let each start add a random amount to that value. The bounds of cluster time, on which expiry relies, would have to allow for it.

**Test.** `nor_does_one_that_was_appended_at_the_same_time_and_is_the_newest` is expected to fail. It gives the comparison those two logs, since a real cluster may miss the two seconds.
