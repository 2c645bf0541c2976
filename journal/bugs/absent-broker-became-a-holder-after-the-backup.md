# Restored controllers use offsets again that were committed with a broker which they know nothing of

Open. Lost data. What is left of [one absent holder](one-absent-holder-may-have-gone-on.md).

**How it shows.** Two of a partition's three brokers are stopped, and the controllers are backed up. A new broker joins the cluster, is given a replica, and acknowledges a record with the third.
After a blackout all the controllers are restored, and started with only the two stopped brokers. Those acknowledge another record at the same offset.
The model check finds two more ways, each of which it now assumes away: a broker in the ISR closes its disks cleanly without any controller hearing of it, or a leader crashes just as a follower is admitted to the ISR, and that follower goes on alone.

**Cause.** Every node that is present is exactly as it would be after a clean restart with one dead broker, which by the metadata at hand could have committed nothing.

**Why it is open.** Nothing can tell the two apart. The only cure is to treat every absent holder as `may_be_outrun` treats some. Then a clean restart of the cluster with one dead broker would stop
each of that broker's partitions for 10 s and skip its offsets, or leave it to an operator. That ordinary failure must heal unaided and as fast as before.

**What limits the harm.** Every controller must have been restored, and every broker that has seen later metadata must be absent. After restoring controllers, start all the brokers before them.

**Tests.** `restored_controllers_do_not_use_offsets_again_that_a_broker_unknown_to_them_has_committed` is expected to fail.
