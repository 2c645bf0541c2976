# Leaders by what a broker can take

Date: 2027-01-10. Status: current. It extends [the comparison of replicas](slow-against-the-background.md).
**Figures of real processes are single runs, on a machine with a load of 30 to 55 on 32 cores.**

## The problem

On [50 machines](where-the-time-goes.md#what-stands-in-the-way) a tenth of the brokers lost 1.5 of four cores, and their producers fell behind for minutes. The controller's log showed three faults.

| in the log | cause |
|---|---|
| Starved brokers were marked, and cleared 5 s later | A marked disk's debt is capped at the limit, and its peers owed as much. So it was excused from the first moment |
| A disk whose writes took 7 s was cleared after 5 s too | A lap that does not end adds no debt. What could not be seen counted as well |
| Each was marked again within 10 s | It got all its leaders back at once |

And the only remedy cost a replica, which then fell behind and had to be backfilled from its busy peers.

## The options

Only the last was built.

| option | verdict |
|---|---|
| A capacity for each broker in the balancer's planner | It waits for a calm minute, goes by three minutes of traffic, and rewrites the preferred leaders. The traffic that it sees is what was admitted, so a starved broker looks idle |
| Brokers report stolen time and run-queue waits | It needs a model from those to leaders, and misses a hot broker or a narrow link |
| A limit in bytes a second, from what it took while overloaded | A backlog makes large batches, which are cheaper, so that overstates it |
| **Feedback: halve while it fails, and add slowly** | It needs no number but the level at which it last failed |

**Two signs, since one was not enough.** We expected the queue to show in admission, and the heartbeat now has the age of the oldest write that waits there. That is the sign on the 50 machines.
But a broker in a cgroup of 0.11 of a core held nothing back: it was late in *reading* its sockets, and its commits took 150 ms while its clients waited 500. Its peers' laps show that.

**Whether it is still late** is read from the debt's trend. A debt to which nothing is added falls by 13% in 2 s, so one that has not fallen by 5% still grows at an outlier's rate.

**In a calm cluster the mark still comes first.** There it ends the trouble within 2 s, and a broker that pauses would otherwise need a third pause.

## What clears a mark

A marked replica's laps are all counted, late or not, and one that is a second late is given up and counted. Their mean must be within half of what would be late.
The lap goes on until the others have ended it too. Otherwise a quick lap would count as a draw, and a healthy replica would fail on variance alone.
