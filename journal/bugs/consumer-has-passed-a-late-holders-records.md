# A consumer that has passed a skip misses the records that an unclean election brings back at its offsets

Open. Records that are served, but that one consumer never gets. Found by reading [the election of a late holder](salvage-forgets-a-skip.md).

**How it shows.** A holder acknowledges offset 1 alone after the controllers' backup. The restored controllers skip from there, and a consumer reads to the end of the skip.
The holder returns, and `hawser elect-unclean` chooses it. A new consumer gets its record, but the first one goes on from its position, billions of offsets later.

**Cause.** The consumer was shown that those offsets are empty, and its position is its own. It is a consequence of [the skip itself](skip-gives-up-a-lone-holders-records.md).

**Why it is open.** No fix was tried. A record cannot be given a second offset without being doubled for other consumers, and a broker cannot send every client back to an offset of its choice.

**Until then.** After such an election, reset the partition's consumers to the offset at which the restored controllers had skipped. `hawser status` shows it before the election.

**Test.** `a_consumer_that_has_passed_a_bare_skip_is_given_the_records_of_the_late_holder` is expected to fail.
