# What a peer, a tick and another broker's change cost

2027-01-10. Current. **Two costs grew with the cluster and with its age, and both are now bounded: every broker's work for every change of the metadata, and the number of peers.**
The broker's own thread has no large fixed cost to remove. Its ticks, pings and high watermarks stay as they were.

## Where the time went

    hawser-bench scale --brokers 150 --seconds 8 --rate-per-broker R --troubles none --set storage.journal_file_bytes=2MiB

Single runs of `a4ebb887` on a VM of 32 cores, from `/proc/PID/task/*/schedstat`. Each cell has one broker's milliseconds of CPU in a second, and its turns on a core.
The host was slower in the middle run: its idle cluster took 2.9 cores, and not 2.1.

| threads | idle | 10 events a second; 14 moves in the cluster | 200 events; 5.5 moves |
|---|---|---|---|
| the broker's | 8.9; 86 | 60; 433 | 68; 407 |
| journals | 0.4; 13 | 21; 383 | 48; 1,669 |
| maintenance | 1.8; 12 | 8; 63 | 33; 481 |
| the copies of the metadata | 0.3; 4 | **22; 306** | 3; 76 |
| control links | 1.0; 16 | **16; 163** | 4; 40 |
| all | 13 | 132 | 158 |

So a broker with a twentieth of the load took five sixths of the CPU, and over a quarter of that in threads that serve only the metadata. The last run made fewer, since the benchmark waits for each answer.

The broker's thread has a flat profile. These are shares of its samples:

| | 20 brokers, 100 events a second each, on a busy machine | 30 brokers, 5,000 each |
|---|---|---|
| links: encoding, writing and decoding | 22% | 25% |
| `recv`, for links and clients | 6% | 7% |
| settling replicas | 11% | 28% |
| handling events | 10% | 17% |
| handing writes to the disks' threads | 7% | 6% |
| the tick | 3% | 0.8% |

## Changes of the metadata

A move is about three changes. Each woke every broker, which fsynced it on two disks, and mostly reported that in a heartbeat of its own.

| option | |
|---|---|
| A broker saves its copy less often | Not built. Each change would still wake two threads of every broker, and take a write of the controller's |
| **A change goes at once only to its partitions' brokers, and to the others with the next broadcast** (`7e21e17b`) | Chosen. Saves and heartbeats then batch by themselves, and no message changes, so brokers of any level can take it |

Broadcasts are a millisecond apart for each broker, and 200 at most. After a quiet interval none waits. A new leader, a broker's state, and any change of over 32 records still go to all at once, so no failover waits.

| the middle load, by itself | moves in 7 s | p99, ms | cores |
|---|---|---|---|
| before | 97, 99, 100 | 43, 32, 36 | 17.8, 17.7, 16.4 |
| half a millisecond for each broker | 86 | 40 | 15.9 |
| **a millisecond** | 78, 82, 76 | 42, 36, 47 | 14.4, 12.7, 14.6 |

The threads that save the copies took 8 to 11 ms of each second and not 18 to 22, and the control links 7 to 8 and not 14 to 16. **No p99 fell.**
What remains is mostly the broker's thread: 300 turns a second, each of 160 µs, in which no function stands out. The cause is probably cold caches.

**The price:** an operator's request is answered once half of the brokers have stored it, so one that follows another change waits for up to an interval. For as long, other brokers may list an ISR that has changed.
The benchmark makes a fifth fewer moves for that reason, so only a part of the fall in cores is a gain.

## Peers

Placement gives a broker 14 peers, and each costs a message in every round. Two things added more, and nothing took any away.

**Drains and repairs** took any peer of either remaining replica's broker. In the controller's stories, 80 brokers in ten racks had 4,000 small partitions, and twelve left one after another:

| rule | peers: mean; most | replicas on a broker |
|---|---|---|
| before | 35; 52 | 176 to 177 |
| none beyond 21 while there is a choice | 20; 21 | 170 to 180 |
| and each new peer counts as 3% more load | 18; 21 | 169 to 180 |
| **6%** (`e16c5d1f`) | 16; 20 | 162 to 183 |
| 12% | 15; 20 | 150 to 187 |

With replicas of 1 GiB the first version made the last repairs take two or three passes and not one, since they waited for busy brokers. Now a partition that is short of copies takes any free one. That ended with 19 peers, and 22 at most.

**The balancer** chose a partner by its load, and weighed new peers only among that partner's offers. On 30 real brokers, its first plan took them from 12 to 19.
Now a bin first gets every step that adds none, and others only if it is still beyond its threshold (`f378a92d`). In the model, with twelve seeds of 20 to 70 brokers of twelve disks:

| | peers, from 12 to 14 | the busiest leader; broker, over its share |
|---|---|---|
| before | 13 to 21; the median 20 | 1.03 to 1.09; 1.08 to 1.16 |
| new peers until the bin is within 5% | 12 to 16 | 1.04 to 1.16; 1.07 to 1.16 |
| **until it is within its threshold** | 12 to 14.6; the median 13 | 1.04 to 1.16; 1.07 to 1.16 |

It makes up to about a fifth more moves, and copies up to an eighth more bytes. One seed's leaders stay at 1.16, and the next worst at 1.10. Neither change was timed on real brokers.

`controller.copyset_peers=8` gave 30 brokers at 150,000 events a second a p50 of 24 ms against 34, with the same p99 and CPU. That is one run each, on a saturated machine. The default stays, since the peers are also a repair's sources.

## Considered, and left

These gains are estimates from the profiles. None was built.

| | gain | why not |
|---|---|---|
| A high watermark or an acknowledgement waits for the next message to its peer | A quarter of the messages at 200 events a second, and 3% of the CPU. Less at any higher rate | Consumers of followers would wait 50 ms longer, and acknowledgements time the links for the overload detector |
| No ping on a link that carries acknowledgements | 4% of those messages | A broker that was frozen learns by its next ping that it may have missed a revocation |
| The note of the high watermark waits for another write | Up to one group commit a second for each disk | A busy disk shares it already, and an idle one has no other |
| Delayed TCP acknowledgements on links | Up to 3% of the broker's thread | Admission goes by TCP's round trip, which they would lengthen |

A broker also goes on pinging a former peer until either restarts.

## Wrong guesses

- **That the balancer's first plan is what the fleet feels.** With `controller.balance_delay=25s`, on one device at 60,000 events a second, it made 22 changes and copied 119 MB in 4 s. Those seconds had p99s of 28 to 37 ms, and the twelve before them 27 to 43.
  Seconds of 100 to 2,600 ms began 12 s after its last change. A quarter of the pace did not prevent them, so the pace stays. That is one run each.
- **That idle brokers were the cost.** 150 of them take two cores, of the 28 that the load took.
- **That a first start of 106 s was the brokers'.** On a VM whose memory had been used, 150 started in 1.5 to 3.7 s each time. A fresh VM is slow to touch its memory, but no start was repeated on one.
- 300 brokers could not be measured: their files did not fit in 32 GB.
