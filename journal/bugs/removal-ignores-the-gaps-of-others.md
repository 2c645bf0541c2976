# `remove-broker` removed the only complete replica, and the status advised that as no loss

Status: fixed, lost data

Fixed. Lost data (P39, P40). Found by a tester of the operator's tools, both with a leader and without one.

**How it showed.** Broker 1 was down with an intact replica, broker 2 had one corrupt batch, and broker 3 an empty disk. `hawser remove-broker 1` succeeded without a word, although the controller knew of the gap.
For an offline partition the status recommended it "with no known loss".

**Cause.** Any other holder counted as complete unless its tail was severed. Neither the removal nor the advice looked at gaps.

**Fix.** Both ask which committed offsets every running replica lacks. While there are any, a broker with a replica of that partition is not removed, and the status names the unclean election, which says what is lost.
A tester of that fix found that a new active controller, which has had no reports yet, still allowed the removal. It now waits for the running replicas' brokers to report, and the command asks again.

**Cost.** A removal just after a failover takes up to 2 s. If that broker is gone for good, the operator must run `elect-unclean` first. Damage that no replica has noticed yet cannot be allowed for.

**Tests.** `a_broker_is_not_removed_while_it_may_have_a_batch_that_every_running_replica_lacks` failed before the fix, and its second half before the wait for reports. Both of the tester's scripts pass.

**Review.** On real processes the removal stayed refused while the other replicas' brokers were restarted, or their leader was down. After `elect-unclean` it was allowed.
But it succeeded in three of three runs when it was asked for right after the active controller was killed: the successor had no report of the gap yet. Half a second later it was refused.

With the wait for reports it stayed refused after such a failover, also if the leader was paused, killed or restarted, and after a restart of everything. A harmless removal took under a second.
But it succeeded in five of five runs while neither of the other replicas' brokers ran, since no running replica then lacks anything. The record came back when the removed broker was started again.

The removal now goes by the other replicas' last reports while none runs (`last_reported_gaps`). To get past that refusal, start one of them and run `elect-unclean`.
`nor_while_the_replicas_that_lack_it_are_down_until_the_operator_gives_it_up` fails without that. [After a failover there are no such reports](removal-misses-a-gap-while-no-replica-runs.md), which has a fix of its own.
On real processes that refusal held with the other two brokers stopped or killed, and with either restarted and stopped again. A harmless removal still took under a second.
But the removal succeeded in two runs of two when the replica with the gap was down, and a third ran that had been released before the corrupt batch was written. The last reports were then ignored.

That is fixed: a running replica's report and a stopped one's last report are now taken together.
`nor_while_only_a_replica_runs_that_was_released_before_that_batch` failed before, and the script passes. Another tester read that last change, and tried it on real processes, once each:
with the released replica running, restarted, and stopped again. The removal was refused each time. That a harmless removal still succeeds was not tried again.
