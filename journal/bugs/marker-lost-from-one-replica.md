# A marker that had outlived an unclean election could be lost from the leader alone

Status: fixed, other

Fixed. A broken promise. The review's faults 5.

**How it showed.** A marker in a range that was given up is made again from its header. If the leader later lost that range, it filled it with nothing, and the replicas differed for good.

**Cause.** The leader wrote off such a gap without asking its followers.

**Fix.** It asks every running replica first.

**Cost.** One round of requests for each gap that is given up. A replica that is down is not waited for.

**Tests.** `a_marker_that_was_corrupt_on_every_replica_is_fetched_back_if_the_leader_loses_it_again`, which fails without the fix.

**Review.** Read only. Only offsets that an operator has given up are ever filled with nothing.
