# The controller's work grew with the number of offline replicas, until it could not keep up

Status: fixed, other

Fixed. A stall. The review saw it (controller, "Seen, and not counted as bugs").

**How it showed.** In the controller's test rig, on a busy machine, 45,000 replicas waited for a dead holder. That took 45% of the controller's thread for as long as it lasted.
So about 100,000 would take all of it, just when an operator's command is needed. The default limit is a million. That was extrapolated, and not run.

**Cause.** Every heartbeat repeated the candidate of every offline replica, five times a second, and the controller reviews each once the election's grace is over.

**Fix.** A broker repeats them less often the more it has, so that all brokers together repeat at most 200,000 a second. It still sends them at once after a change to an offline partition's metadata, and to a new controller.
It never sends only a part, since one candidate can show that its disk is old, and must do so before the others on that disk are elected.

**Cost.** None while a broker's offline replicas, times the number of brokers, are under 20,000. Beyond that an election that waits for time to pass, for a lost heartbeat, or for a replica's fsync, repair or scan, is late by up to 1 s for each 100,000.

**Tests.** `very_many_offline_partitions_are_not_reported_in_every_heartbeat_and_still_get_leaders` counted 80,000 without the fix, where it allows 48,000.

**Review.** Read only. The controller keeps each report, and takes a heartbeat without candidates for no news. Up to 20,000 there is no pause, so no election is later. Beyond that, a candidate that changes by itself waits for its turn, which the cost now says.
