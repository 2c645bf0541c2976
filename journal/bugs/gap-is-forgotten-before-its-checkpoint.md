# A crash just after a corrupt batch was found forgot it until it was read again

Status: fixed, lost data

Fixed. It could lose data by a removal (P39). What was left of [a restart that hid a gap](restart-hides-a-gap-from-a-removal.md). Found by reading that fix.

**How it showed.** A broker found a corrupt batch and reported the gap, but stopped before a checkpoint had it. After its restart it passed for complete, and an absent broker with the only intact copy could be removed.

**Cause.** A gap was reported before it was durable.

**Fix.** The gap's offsets go into the next group commit, and are reported after it. Recovery reads them again. And `remove-broker` succeeds only once the broker's replicas have been rebuilt, which reads every record from the others. [Why.](../marks-of-damage.md)

**Cost.** A report is later by one group commit. A disk with no space for that reports at once, and so may forget the gap, since it can store nothing.

**Tests.** `so_does_one_that_was_reported_just_before_a_crash` failed before. Also `no_crash_forgets_a_reported_gap_even_on_a_full_disk` and `the_removal_of_a_broker_does_not_end_while_it_has_a_record_that_no_other_can_read`.
