# A broker that stops hearing the active controller just as it registers stays out

Open. A stall. What [the hand-over for a needed broker](active-controller-misses-a-needed-broker.md) has left. One of about 3,000 of the simulator's sieges found it.

**How it showed.** A broker restarted and was registered, but the link from the active controller to it was cut. It stayed live, with no disk in use. A partition that needs it stays under min ISR, although it reaches the other controllers.

**Cause.** It repeats its registration, which counts as a heartbeat. So it is never fenced, and no standby offers to take over for it.

**Fix.** None yet. A registration would have to say how long it has gone unanswered, as a heartbeat does. Restarting the active controller ends the stall.

**Tests.** `a_broker_that_stops_hearing_the_active_controller_as_it_registers_gets_in` is expected to fail.
