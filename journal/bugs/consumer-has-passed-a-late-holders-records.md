# A consumer that has passed a skip misses the records that an unclean election brings back at its offsets

Status: fixed, lost data

Fixed. Records that are served, but that one consumer never gets. Found by reading [the election of a late holder](salvage-forgets-a-skip.md).

**How it shows.** A holder acknowledges offset 1 alone after the controllers' backup. The restored controllers skip from there, and a consumer reads to the end of the skip.
The holder returns, and `hawser elect-unclean` chooses it. A new consumer gets its record, but the first one goes on from its position, billions of offsets later.

**Cause.** The consumer was shown that those offsets are empty, and its position is its own. It is a consequence of [the skip itself](skip-gives-up-a-lone-holders-records.md).

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked. It serves no read meanwhile.

**Tests.** `the_record_of_a_late_holder_that_went_on_alone_is_served_unaided_and_with_no_skip`.
