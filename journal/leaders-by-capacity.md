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

**Whether it is still late** is read from the debt's trend. A debt to which nothing is added falls by 13% in 2 s, so one that has not fallen by 10% is still being added to.

**Where the peers take under 50 ms, the mark still comes first.** There it ends the trouble within 2 s.

## What clears a mark

A marked replica's laps are all counted, late or not, and one that is a second late is given up and counted. Their mean must be within half of what would be late.
The lap goes on until the others have ended it too. Otherwise a quick lap would count as a draw, and a healthy replica would fail on variance alone.

## What it gives

**In a model** of six brokers around the real controller (`controller/tests/stories/shares.rs`), one can take 10 to 85% of its share. Its backlog stays under 8 s at the onset, where it would grow without end.
In half an hour after that its producers wait under 2% of the time, fewer than 90 leaders change, and it is used to over 60% of what it can take.

**On six real machines, with eight busy loops on one broker's four cores** for 55 s, at 150,000 events a second. One run each, in two sittings.

| | p50, p99, ms | |
|---|---|---|
| `ea781db6` | 76, 823 | |
| `7c60230f` | 23, 272; 27, 225 | marked at once. 1,087 requests timed out in the second |
| leaders first (2b6090fe) | 35, 332 | marked after 19 s |
| now | 25, 262 | marked at once, and calm after 4 s. No request timed out |

So this is no quicker than before there. **The mark was still cleared too soon,** after 46 s and with the loops running, which cost 4 s at 120 to 430 ms. We think that a broker without leaders is quick on average, and late only in its tail. The trial goes by the mean.

**With 2b6090fe, on six real machines** of four cores, whose hosts steal time in bursts, at 140,000 events a second for 80 s. The runs took turns, and the stolen time rose from one to the next, so the waits prove little.

| | p50, p99, ms | cores stolen | replicas that left an ISR | changes of leader |
|---|---|---|---|---|
| leaders first | 22, 64 | 0.17 | 0 | 78 |
| before | 24, 86 | 0.30 | 400 | 138 |
| leaders first | 30, 119 | 0.40 | 0 | 146 |
| before | 35, 162 | 0.50 | 400 | 134 |

Today's code marks in such bursts, as before, since the peers are quick. After a burst the broker took 40 s to get its leaders back, a sixteenth at a time. Steps now grow again once it is well past the level at which it failed.

**In a cgroup,** one broker of six got 0.11 of a core where it needed 0.3, and every fsync took 25 ms. It could not even follow, so the mark was right.

| | before | now |
|---|---|---|
| first leaders moved after | 15 s; 20 s | 3 s |
| marked after | the same | 9 s |
| the p99 was back at the calm 196 ms after | 15 s; 25 s | 10 s |

With the final code, a disk that is slower by 20 or 100 ms, a broker with two such disks, and one that pauses were each marked within 4 s. After that no write took over 100 ms.

**Not measured: the 50 machines,** which are the only place where the peers took over 50 ms without staging. The sign from admission has acted on real processes only in a saturated network.

## Wrong guesses

- **That leaders should go first wherever the peers have debts too** (2b6090fe, which the six machines above ran). Eight busy loops were then put on one broker's cores, at 150,000 events a second.
  The p99 of the median second was 99 ms, against 50 with the mark alone. A starved *follower* delays everybody, and the mark came only after 19 s. Healthy brokers, at 28 ms against 6, lost leaders for nothing.
- **That a third is enough to cut.** In the model, a broker with a tenth of the capacity then had a backlog of over 8 s.
- **That three brokers can test what clears a mark.** With one marked, the other two are not timed, so they owe nothing and excuse nothing. The story passed without its rule until it had six.

## What it costs

A hand-over from a late leader fails the writes that it appended after its successor took over, and those whose commit it does not hear of within 250 ms. Clients retry them. That was 200 of 70,000 requests in the cgroup.
A new active controller forgets the limits, so a starved broker is overloaded again for a few seconds.
While all links were turning narrow, the first broker to hold writes back was taken for overloaded in two runs of seven, and handed over five leaders.

## Narrow links and min ISR

When all links fell to a quarter of what the load needs, some partitions went under min ISR in two runs of four. In one a disk had stalled too. In the other's log, one follower left for lagging 1.2 s after the step, and the second followed.
That gained nothing, since a partition under min ISR takes no write either. So a follower that min ISR needs now has four stall timeouts, by when the round trips have slowed the clock.
In three runs since, no write was refused under min ISR. Up to half of the ISRs still shrank to two.
