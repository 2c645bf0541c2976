# A holder that was cut off kept the lead, if the others crashed with a batch of an epoch that it lacked

Status: fixed, other

Fixed. A stall. What [the fix for broken links](cut-off-leader-evicts-its-followers.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a follower loses its links just after a change of leader. The other two replicas take one more batch, crash, and restart. The follower was elected and stayed under min ISR, although they had every record.

**Cause.** A doubtful holder showed that it lacked nothing by its last batch alone, which proves that only if the trusted holder has a batch of the same epoch.

**Fix.** A candidate also reports where each epoch ends in its log, from that of its last committed batch on. That shows whether it has the trusted holder's commit bound, whatever came after.
Where the doubtful holders do lack a committed batch, refusing writes is still the only safe course.

**Cost.** One more field in a candidate's report.

**Tests.** `a_cut_off_holder_gives_way_to_crashed_ones_that_have_a_batch_of_a_later_epoch` was the expected failure. The model's `a_holder_that_is_cut_off_gives_way_to_no_old_disk` checks the wider rule.

**Review.** Reading found no flaw: a log in which the bound's epoch ends at or after the bound has that very batch, since one epoch has one leader.
