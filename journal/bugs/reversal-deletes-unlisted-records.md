# `mirror reverse` deleted acknowledged records that it had not listed

Status: fixed, lost data

Fixed. One tester wrote while the command ran. Another restored the first site from a backup, and wrote below the fork.

**Cause.** It compared only end offsets, once, and then deleted writable topics one by one.

**Fix.** It compares every record below the fork. It then closes the topics, has each leader confirm where its log ends, and deletes them in one entry. If a log has grown, it opens them again.

**Cost.** Each run reads both sites in full. A last stretch that the second site has expired or compacted away cannot be vouched for, and takes `--accept-loss`.

**Tests.** `a_write_during_a_reversal_is_refused_or_kept`, `a_reversal_lists_what_a_restored_site_has_taken_below_the_fork`.
