# A holder that is cut off keeps the lead, if the others crashed with a batch of an epoch that it lacks

Open. A stall. What [the fix for broken links](cut-off-leader-evicts-its-followers.md) has left.

**How it showed.** In a story, a follower loses its links just after a change of leader. The other two replicas take one more batch, crash, and restart. The follower is elected and stays under min ISR, although they have every record.

**Cause.** A doubtful holder shows that it lacks nothing by its last batch alone, which proves that only if the trusted holder has a batch of the same epoch.

**Fix.** None yet. It would have to report where its earlier epochs end. Where the doubtful holders do lack a committed batch, refusing writes is the only safe course.

**Tests.** `a_cut_off_holder_gives_way_to_crashed_ones_that_have_a_batch_of_a_later_epoch` is expected to fail. `a_cut_off_leader_gives_way_although_a_write_was_on_its_way` shows that it takes the change of leader.
