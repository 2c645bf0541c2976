# A controller that the brokers could not reach took over, and stayed

Status: fixed, other

Fixed. A stop. The review's faults 2.

**How it showed.** With one wrong firewall rule on a standby, a restart of the active controller ended all failovers.

**Cause.** The handover counted only brokers that were not fenced, and the new controller fenced them all before it would hand over.

**Fix.** The standby and the active controller both count fenced brokers too.

**Cost.** None. The brokers are still fenced for about a second before the handover, and the status does not show a standby that they cannot reach.

**Tests.** `a_standby_that_the_brokers_cannot_reach_does_not_stay_once_it_has_taken_over`.
It fails with the fix taken out.

**Review.** The script sometimes gave no verdict. It waits for the standby with the lowest id to take over, but a controller that was stopped always chose the highest id among
equals, so the lowest was never chosen. It now chooses the next id below its own, going round. `a_controller_that_is_stopped_hands_over_to_each_of_the_others_in_turn` was seen to fail
without that. The standby still takes over while it is cut off, and then gives way.
