# A second salvage disowned the brokers that had seen the first

Status: fixed, other

Fixed. A stop, which could need an operator. Found by the simulator's runs that spare no controller.

**How it showed.** The controllers salvaged the metadata, and lost it again before any topic or replica had changed. The next salvage was at once halted by a broker that it had just taken the metadata from.
More salvages followed, each from what some other broker had seen, until two of them passed for [two histories](diverged-metadata.md).

**Cause.** To a witness, a salvage is a structural change. To the next salvage it was none, so that one did not allow for it.

**Fix.** A salvage lists those before it, whether it goes on from their branch or not. A witness whose last structural change is one of them has seen only failovers since, and those are allowed for already.

**Cost.** A new field in the controllers' snapshot, at level 3. At level 2 nothing changes.

**Tests.** `a_log_that_ends_soon_after_a_salvage_can_be_salvaged_again` and `a_broker_that_alone_has_seen_a_salvage_is_taken_back_after_the_next_one` fail without the fix.

**Review.** Two salvages from one state give out the same epochs, and are now joined. That is safe only if they have not both taken writes. They could not be made to, even with the loss accepted and `controller.comparison_wait` set:
`salvages_that_each_have_half_of_the_holders_take_no_writes_until_they_are_joined`. One replica each with `min.insync.replicas=1` took none either.
The rest was read, not run. Topics and replicas get their ids by structural changes, and two branches that both have one are not joined. But both may give out one broker epoch, as the branches after a restore may.
Two processes then drew producer ids from one range of four billion, which [has since been fixed](two-processes-share-a-range-of-producer-ids.md).
The list is empty at level 2, an older snapshot reads as having none, and it grows by one position with each salvage. Brokers' copies lack it, so it is lost with the last controller's disk.
