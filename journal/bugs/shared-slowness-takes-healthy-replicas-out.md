# Slowness that sets in on all links at once takes healthy replicas out of the ISRs

Status: open

Found by a tester of calm clusters.

**How it showed.** Under 2.4 MB/s, every link between three brokers became 300 ms longer each way at the same moment, and ISRs shrank to two. Nothing was lost.

**Cause.** By reading, the timeouts for followers grow only with round trips that have ended, and brokers are compared from the first late write on. It has not been traced.

**Tried.** Nothing yet. Repair does not make it worse: it replaces no replica for lagging while over a fifth of the brokers have such replicas.

**Test.** None in the repository. The simulator's links have no congestion window, and `equally_distant_brokers_remove_nobody` passes.
