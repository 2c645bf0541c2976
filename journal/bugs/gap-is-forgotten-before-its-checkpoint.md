# A crash just after a corrupt batch is found forgets it until it is read again

Open in part: the replica passes for complete meanwhile. The loss of data by a removal (P39) is fixed. What is left of [a restart that hid a gap](restart-hides-a-gap-from-a-removal.md). Found by reading that fix.

**How it shows.** A broker finds a corrupt batch and reports the gap, but stops before a checkpoint has it. After its restart it passes for complete until the batch is read again, like any replica whose corruption nobody has met yet. An absent broker with the only intact copy can then be removed.
At feature level 3 that checkpoint is begun at once, so the broker must stop within moments, or its disk have no room for one. At level 2 it comes only once a journal file is sealed.

**Cause.** A gap is reported before it is durable. At level 2 no checkpoint is asked for, on purpose: it cannot say where the batches lay, so it would give up for good those of a sector that was unreadable only for a while.

**Fix.** `remove-broker` succeeds only once the broker's replicas have been rebuilt, which reads every record from the others. Until then the status says to keep its disks, and names it at a gap. A crash can still forget a mark, which is then like damage that nobody has read. [Why.](../marks-of-damage.md)

**Tests.** `the_removal_of_a_broker_does_not_end_while_it_has_a_record_that_no_other_can_read`. `so_does_one_that_was_reported_just_before_a_crash` is expected to fail.
Holding the report back until the checkpoint would pass it, but a crash would forget the mark all the same.
