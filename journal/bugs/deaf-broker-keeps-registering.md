# A broker that stopped hearing the active controller just as it registered stayed out

Status: fixed, other

Fixed. A stall. What [the hand-over for a needed broker](active-controller-misses-a-needed-broker.md) had left. One of about 3,000 of the simulator's sieges found it.

**How it showed.** A broker restarted and was registered, but the link from the active controller to it was cut. It stayed live, with no disk in use. A partition that needed it stayed under min ISR, although it reached the other controllers.

**Cause.** It repeated its registration, which counted as a heartbeat. So it was never fenced, and no standby offered to take over for it.

**Fix.** A registration says how long it has gone unanswered, as a heartbeat does.

**Cost.** One field, from feature level 3.

**Tests.** `a_broker_that_stops_hearing_the_active_controller_as_it_registers_gets_in` was expected to fail, and now passes.

**Review.** A broker whose first snapshot was slow passed for deaf, and [the controllers passed the lead round](slow-snapshot-passes-the-lead-round.md), which is fixed.
