# Writes stop if every controller lacks a link to some broker that is needed

Open. A stall. The check of the promises found it (P14). What [the hand-over for a needed broker](active-controller-misses-a-needed-broker.md) has left.

**How it showed.** Each of three brokers lost its link to another controller, and a broker that restarted did not start again. Each broker still reaches a majority of the controllers, but one is always fenced.
A partition that needs that one is under min ISR. The controllers then pass the lead round, each at most once a minute after the first rounds, so the partitions take turns to stop.

**Cause.** A broker works only with the active controller, over a direct link.

**Fix.** None yet, and none was built. A standby could pass a broker's messages on in both directions, which would also replace the hand-over for one broker.
The active controller would have to choose a route for each broker, and to learn of a process's end, which frees its id and ends its access lease, through that route. Mending any one of the links ends the stall.

**Tests.** `writes_go_on_although_each_broker_has_lost_its_link_to_another_controller` is expected to fail.
