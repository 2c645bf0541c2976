# Balancing by traffic

Date: 2027-01-10. Status: current. First built in 1d225c35. It replaces the balancer of [placement.md](placement.md#balance), and its repair within one broker.
The raw figures are in [results/balance-by-traffic](results/balance-by-traffic/). **Each is one run on a machine with a load of 40 to 60 on 32 cores,** or comes from the seeded model in `balance/tests.rs`.

## The problem

The old balancer evened one total: 256 MiB for each replica, its bytes, and ten minutes of its writes. Doubling a cluster left a busy topic's 24 partitions at 24, 24, 0, 0, 0 and 24.
Leaders were evened by count, so after a fifth broker had joined, one still led 48% of the traffic. A dead disk was rebuilt only within its broker.

## What it gives

| | before | now | measured by |
|---|---|---|---|
| three brokers become six: a busy topic's replicas | 24, 24, 0, 0, 0, 24 | 12 each, and 4 leaders each | an outside tester's script |
| a fifth broker joins: the busiest leader, over the mean | 2.4 | 1.10, unaided after 75 s | `add_broker.py`; the figure before is the tester's |
| a disk of twelve dies, each capped at 10 MB/s | 62 s | 4 s | `repair.py`, against b40d1411 |
| 150 brokers, 120,000 partitions: the busiest leader, broker and disk | 1.51, 1.27, 1.49 as placed | 1.11, 1.09, 1.01 | the model |
| ten more brokers join those: their shares of the traffic | | 0.90 to 0.97, with at most 24 peers anywhere | the model |
| the controller's longest step meanwhile | | 27 ms; 31 ms for `rebalance --plan`, and 54 with every disk nearly full | `cargo bench -p hawser-controller` |
| bytes copied for a sixth broker, over its share | | 1.02 to 1.22 | the model, ten seeds |

The two scripts, the bytes copied, and the counts of 240 loads below are from 1d225c35, before a broker's count came before its topics. On that commit an outside checker's
`moves-under-fire`, `disk-moves-under-fire` and `disk-death` passed with one seed each, and a `balance_delay` of 2 s.

The rebuild's figure is not all the width's: the two builds differ in more, and in the old run the one disk was so loaded that it was marked slow. Eleven disks took part, and with three racks only three could.
**It has a price:** for those 4 s all devices were at their cap, and the writers' median wait was 92 ms. In the old run it stayed at 8 ms, with 5% over 100 ms for a minute.

### On a machine that ran nothing else

One run each, at `6abfa754`.

| row | figure | aim |
|---|---|---|
| `join` | The new broker had 99% of its share, and the p99 was 0.91 of that before. The host stole 46%, which spoils the run | 85%; 1.25 |
| `2-cores` and `3-to-6`, of 60 s | 172,500 and 278,000 events a second: **1.61 times** | 1.8 |
| a disk of twelve dies, each capped at 20 MB/s (`repair.py`) | 8 s, against 33 s with `ea781db6` | three times as fast |
| `kill`, of 60 s, at 141,800 a second | From 2 s later the p99 was 31 ms. The host stole 33% | 100 ms |

**The doubling is not short for want of balance:** the new brokers had 99.7% of their share, and the busiest 1.06 times the mean. An event cost 37 µs of CPU with six brokers, and 31 with three, which alone allows 1.68 times.
We think that is because each broker has five peers and not two, so its messages carry less, and because twelve brokers' cores and the generator share 16 physical ones. The two were not told apart.

**The rebuild is felt:** during those 8 s the p99 went from 80 to 196 ms, and 16% of the writes took over 100 ms. With `ea781db6` 0.6% did.

## Where the traffic is kept

| option | verdict |
|---|---|
| Each broker averages its replicas over minutes | A new leader knows no reads, and a new replica nothing at all. So each move would make its partition look idle, and invite the next. An idle replica would be reported for minutes while its average decays. Only reasoned about |
| **Brokers send counts, and the controller keeps nine windows of 20 s** | Counts add up across leaders. A request pays for one addition for each committed batch, and one for each partition in a Fetch response |

A new controller begins with nothing, and waits `balance_delay` anyway. The lasting rate is the mean of the windows that are within a factor of 1.5 of the median one.
A moving average would show a tenfold burst for minutes. The median alone is off by one report in twenty, and alike for all that a broker leads, which is half the threshold.

With 120,000 busy partitions, the reports take 8% of the controller's core with the meters in a tree, and took 3% with them in a hash table. The tree won because `hawser top`, with that and a cheaper sum, holds the controller for 37 ms, and not 100.

## The planner

It is a local search over a copy of the placement. There are three kinds of bin (leaders by broker, replicas by broker, and disks), each with a vector of loads, and a step must lower the weighted sum of the squared differences from the shares.
Only the difference between the first placement and the last is carried out, so steps that the search takes back cost nothing.

Ranked goals, as in Cruise Control, were the other option, and were not built. A sum needs weights, but it ends by construction, and one function serves all three kinds of bin.

**Hysteresis is for each bin.** The search works only on bins beyond a threshold, and takes back a bin's steps if they did not help it enough. So one bad disk in 1,800 moves only what mends it, and uneven racks, which no move can mend, move nothing.

**A hot partition counts for at most one share.** Its bin then looks exactly full, whatever it does, and sheds the rest.

**Peers.** Creation uses up `copyset_peers`, so a move may add half as many again. A new pair of peers makes a step five times as dear.

## Wrong guesses

These are from the model. Changes were added in turn, and some two at a time, so no figure is that of one change by itself.

- **That bytes and batches can be evened alike.** The broker with the hottest partition has few batches, and was given cold partitions for that: 1.151. Now too few batches cost nothing, and bytes beyond 6% cost eleven times as much.
- **That a memory of peaks is enough for a daily swing.** Two topics that are busy in turn made 219, 116, 46 and 55 moves on four days. The goals for counts undid by night what the traffic had done by day.

  | rule added | moves on days 3 and 4 |
  |---|---|
  | peaks are a part of the load | 46 and 55, in one seed |
  | a partition far below its peak moves only for bytes | 8 to 53, in six seeds |
  | counts move only partitions that were never busy, and a goal other than an overload must be half met or is taken back | 0 to 23 |
  | a partition far below its peak moves only for an overload of 13%, and batches have a threshold of 15% | 0, but for 19 on day 3 of one seed |

- **That the busiest replicas should fill a new broker.** By reasoning, they use up its share of the traffic at a fraction of its count. So counts are made up first, from the cheapest replicas, and the busiest follow.
- **That brokers come before disks.** Taking a sixth of each broker left its disks uneven, and 1.28 times the new broker's share was copied in the first seed. With disks first, and no goal for their batches, it was 1.17.
- **That each topic can be a goal of its own at any size.** Ten new brokers and 120 topics made 1,200 goals, each of which searched 150 brokers. A plan took 7 to 104 s, with steps of up to 252 ms, and the new brokers had at most 28% of their replicas after three minutes.
  Now a broker's count comes first, a disk's replicas are sorted by topic, and a sweep ends after so much fruitless work. A plan takes 4 to 17 s.

## What is still weak

- **The first correction may be felt.** A new topic is placed before its traffic is known, so the fleet's replicas move about a minute in. In three runs of the scorecard's `fleet` on a quiet machine, with all disks on one device, the skew fell from 1.28 to 1.10,
  but the p99 was 393, 34 and 338 ms, against 28 on an earlier commit. Other changes lay between the two, and the cause was not traced. A plan's moves all began at once. Unasked, they now begin with 2% of the traffic each second. What that gains was not timed.
- In 2 of 240 random loads a broker stayed at 1.17. We did not trace them. Both had a partition near a whole share, and topics of one or two replicas. No replica is moved for the sake of its leader, except for reads.
- Noise carries a bin over its threshold now and then. After a shift had settled, the next 15 minutes moved something in a sixth of the cases, mostly under 30 leaders or replicas, and once 105. Without noise, nothing moves.
- All brokers count as equally fast. One that is short of processor time [hands over leaders](leaders-by-capacity.md), but keeps its replicas.
- Among 150 brokers, a new one gets its traffic but only 70 to 95% of its count, and the search tries again in vain at later looks.
- Three racks with three replicas leave a dead disk only its own rack's disks. Rebuilding in another rack first, and moving back later, would be wider, and was not tried.
- A drain's plan still holds the controller for 120 ms at this size. A million partitions were not measured.
- Producers do not tell their rack, so only consumers' bytes between racks are counted.
