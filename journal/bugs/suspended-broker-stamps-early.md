# What a broker wrote on waking from a suspension expired early

Status: fixed, lost data

Fixed. Lost data. The review's faults 5.

**How it showed.** In the simulator, a record with a retention of 2.1 s went after 0.5 s. Its leader had been suspended for 2.9 s, and still led.

**Cause.** A broker carries the time for its stamps forward on its monotonic clock, which had stood still.

**Fix.** The controller's next answer shows the broker how much it missed. From then on it counts every earlier stamp as that much later, and tells the controller,
which stores that and tells the other brokers. If it dies first, [a leader gap](suspended-broker-dies-unheard.md) covers its stamps.

**Cost.** After a suspension, all that was written before expires late by the longest [of like length](short-suspensions-repeat-a-long-one.md) so far. At level 2 the controller keeps this only in memory, and
the broker repeats it for as long as it runs.

**Tests.** `what_a_leader_writes_as_it_wakes_from_a_suspension_is_kept_for_its_whole_retention` fails on the old code. Three in ten of the simulator's pauses are suspensions.

**Review.** A story suspended the controller instead, and [found a sibling](deposed-controller-sets-stamps-back.md).
