# A quiet tenant beside a stampede of logins, and beside replaying readers

Date: 2027-01-10. Status: current. It follows [the first two attempts](slow-against-the-background.md#logins). **Both aims, that the quiet tenant's p99 at most doubles, are missed.**
In both, three brokers share two cores.

## The stampede

15,000 producers with TLS and SASL drop their connections at once, and come back.

**The cause,** from each thread's time on a core and in its run queue, twice a second. The two cores are full for 5 s. The handshakes had a thread of their own, but each login's four requests, and each closure, ran on the network threads.
Those got a quarter of a core each, and serve their connections in order. So a quiet tenant's request stood behind thousands of logins, for 0.2 to 2 s. That is why a lower priority for the handshakes alone had not helped.

**The lobby.** Beyond 100 new connections a second, a connection shakes hands and logs in on a thread of niceness 10, and moves to its network thread only then. Nothing is refused or timed, so with an idle core it costs nothing.

On a machine that ran nothing else, one run for each cell. The host stole time during those marked \*.

| | the quiet tenant's p50, p99 in ms: before | during | served again after |
|---|---|---|---|
| PLAIN, `6abfa754` | 17, 45\* | 31, 1,537\* | 8 s |
| PLAIN, lobby | 14, 29\*; 14, 32 | 16, 454\*; 13, 329 | 12 s\*; 8 s |
| SCRAM, `6abfa754` | 14, 35\* | 119, 1,138\* | 8 s |
| SCRAM, lobby | 15, 35\*; 13, 20 | 19, 501\*; 13, 350 | 12 s\*; 8 s |

So the median no longer moves, and the p99 is about a third of what it was, but still 10 to 17 times the calm one.

**What is left,** by single runs on a busy machine: 200 to 700 ms in the first second, while 5,000 connections close and as many are accepted on each broker, and 100 to 170 ms whenever thousands of producers send their backlogs.

| also tried, once each | outcome |
|---|---|
| Niceness 19, and closing the sockets in the lobby too | The first second's p99 was 188 ms, against 733. But a closure would then outlive its connection's place under the limit on files |
| Resting the lobby for six sevenths of the time | The p99 stayed under 35 ms after the first half second, but no producer was back after 10 s |

**Its price.** Where other work keeps every core busy, a crowd logs in at a tenth of the speed. A failover of TLS clients on such a broker was not measured.

## Replaying readers

Four readers replay a topic from the page cache, as fast as they can. The quiet tenant's p99 goes from 13 or 14 ms to 61 or 72, on a machine that ran nothing else, while they read 412 and 468 MB/s.

**The cause** is the cores: the wait follows the rate of the replay. [The budget for the cores](one-budget.md) was the first attempt, which took the factor from ten to five. It grows a rate until writes are delayed, so it keeps finding the limit.
Two more, in single runs on a busy machine:

| | replayed, MB/s | cores | the quiet p99 before, during |
|---|---|---|---|
| as built | 385 | 1.68 | 17, 69 |
| a Fetch takes at most 1 MB from each disk | 240 | 1.57 | 24, 61 |
| at most 60 MB/s for each broker | 169 | 1.52 | 41, 56 |
| at most 25 MB/s | 72 | 1.46 | 31, 32 |

Only the last meets the aim, by replaying five times slower, and a fixed rate would be wrong on any larger machine. Neither was kept. A `consumer_byte_rate` quota lets an operator make that trade.
