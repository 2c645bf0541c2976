# After two salvages, a partition waited needlessly for a dead disk

Status: fixed, other

Fixed. A stall, in which nothing was lost. Found by reckless seed 1000009000000378 of the simulator, on `60aac036`.

**How it showed.** The controllers lost decisions twice, and in between a move added a replica to an offline partition. It then waited for a dead disk, although the other replicas had every record.

**Cause.** The second salvage needed one more voucher, since there was one more replica. But it listed only those that the first had listed.

**Fix.** It lists as many more non-holders as it needs more vouchers, the newest first. So at least the earlier number still comes from the earlier list.
To list every new replica would be wrong: one that has taken an old one's place adds nothing to the number that is needed, and would vouch for records that it never had.

**Test.** `a_replica_that_is_added_between_two_salvages_vouches_only_if_one_more_is_needed_for_it`. The seed runs differently on later code, where it passes with or without the fix.
