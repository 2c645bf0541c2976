# A new cluster served clients before it could spare a controller

Status: fixed, other

Fixed. A stop. The review's R5.

**How it showed.** Brokers were admitted while one of three controllers had none of the log. It counted as emptied, so the death of another ended all failovers.

**Cause.** Two controllers sufficed to commit a registration.

**Fix.** The first broker is admitted only once every voter has some of the log on disk.

**Cost.** A new cluster starts as late as its slowest controller's first fsync.

**Tests.** `a_new_cluster_admits_no_broker_until_every_controller_has_some_of_the_log`.
It fails with the fix taken out.

**Review.** Read only. The wait applies whenever no broker is registered, so also after the last one has been removed.
A later review found that the active controller dropped those registrations in silence. It now names the controllers that it waits for in its log, every ten seconds.
A second reader found the condition unchanged by that, and saw the warning name the right controller in a simulated run. No test reads it. After a failover it also names a voter that is down but has the log.
