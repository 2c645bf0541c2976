# A reversal deleted an unlisted record of a restored site that had written its last record again

Status: fixed, lost data

Fixed. A tester found this cost of [the fix for needless refusals](reversal-takes-compaction-for-a-loss.md).

**Cause.** A record that the second site had compacted or expired counted as got if a later one was the same. A restored first site may take a new record, and then the old last one again, with its offset, timestamp and leader epoch.

**Fix.** Equal records vouch for nothing but themselves. A Hawser source tells a mirror when it appended each batch, and the promotion keeps a digest of that for each partition's last one. If the first site still has that very batch, it has all before it unchanged.

**Wrong guess.** That append times never repeat. They stand still for two seconds after a start, at a value that the backup determines, and the new test failed. Doubting every such batch then failed the seeded test with needless refusals.
Now one is doubted if an earlier batch of its leader epoch has a later timestamp. So [to be misled](reversal-misses-a-fork-at-a-start.md), a reversal needs both histories written within two seconds of a start from one backup, and timestamps that no clock gave.

**Rejected by argument.** Comparing ages: a site's time stops while it is down. A digest of all records: each side compacts by itself.

**Cost.** A mirror's fetch carries three more numbers for each batch. What the second site has expired or compacted is listed needlessly if the first has compacted that last batch away, or if a promotion was forced before the partition's leader had compared it, or below feature level 5.

**Tests.** `a_reversal_lists_the_new_records_of_a_restored_site_that_has_written_its_last_one_again`, `a_repeated_last_record_vouches_for_no_new_one`, `after_a_failover_a_reversal_lists_nothing_that_the_second_site_has_only_expired`.
