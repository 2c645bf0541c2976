# A reversal gives a reader that has reconnected its whole history again

Status: open

Found by a tester of clients' records. A share worker outlived the first site's outage, and after the reversal was given all its 40,000 jobs again.

**Cause.** The reversal looks only for writers. The new copy fills from offset 0 under a subscribed member, and a group with members is not given the source's offsets.

**Fix.** A share group that has read the replaced topic gets nothing from the copy until that is promoted, or the group is reset. Meanwhile its starts follow the source's, although it has members.

**Rejected.** To refuse the reversal while the group has members. That was built first. It waits for the sessions of dead members, and misses one that reconnects a moment later.

**Not changed.** A consumer group's members choose their own positions, so they must still be stopped first.

**Test.** `a_share_member_that_outlives_a_reversal_goes_on_where_the_other_site_has_stopped`.

**Still open.** The fix holds only while the replaced topic exists, since `awaits_promotion` knows a reversal by it. A tester deleted it before moving back, as the runbook allows. Deleted at once, a stock worker got all 300 finished jobs again;
deleted later, it got each of the other site's next 100. The copy's origin should say that it has replaced a topic. No test shows this yet.
