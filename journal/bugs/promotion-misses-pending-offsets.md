# An unforced promotion lost the offsets of a committed transaction

Status: fixed, lost data

Fixed. A tester held up the marker in the source's `__consumer_offsets`. The copy had the transaction's records, and the offset from before it.

**Cause.** Nothing asked for stable offsets.

**Fix.** A promotion asks for them, and names every partition, since a group's first offset is not listed while it is pending.

**Cost.** Twice in a promotion, a row for each group and mirrored partition. That was not timed on a large source.

**Test.** `a_groups_first_offset_holds_up_the_promotion_while_it_is_pending`.
