# Placement, repair and balance

Date: 2027-01-04. Status: current, but for the balancer and the repair of a disk, which [balance-by-traffic.md](balance-by-traffic.md) replaces. First written with the code of commit 600f618.
Measured with `cargo bench -p hawser-controller`.

**Problem.** Spread freely, 150 brokers each share a few partitions with nearly every other. Replication
then cannot batch, and many triples of brokers hold all the copies of something.

**Choice** (`crates/controller/src/decider/placement.rs`). Racks first. Then each topic is spread evenly
by itself, so that a hot new topic does not land on the emptiest broker. A broker forms new sets with
strangers until it has 14 peers, and from then on reuses the sets that it has.

Measured with `cargo bench -p hawser-controller`: 150 brokers in 10 racks, 20,000 partitions.

| | `copyset_peers = 14` | no bound |
|---|---|---|
| distinct sets of three brokers | 358 (0.06% of all triples) | 17,405 (3.2%) |
| peers of a broker | 7 to 14 | 51 to 118 |
| copies on a broker | 400 | 399 to 401 |
| leaders on a broker | 128 to 138 | 132 to 135 |
| a dead broker's leaders go to | 14 brokers, 2 to 22 each | 41 brokers, 1 to 6 each |
| its copies are rebuilt on | 28 brokers, 14 to 15 each | 149 brokers, 1 to 4 each |

So the bound makes three deaths at once 49 times less likely to take a partition with them. The price is
a narrower failover, in which one broker gained 17% more leaders, and repair onto a fifth as many
brokers. "No bound" is our even placement without the limit, not a random one. Messages and CPU on real
brokers were not measured here.

The first version let a broker with room form a set with others that had none, and a test found one
with 18 peers. Now all three must have room, unless the first has hardly any peers: a new broker must get some.
Fixed offsets round a ring were only reasoned about; adding a broker shifts them.

## Load

A copy weighs 256 MiB, plus its bytes, plus ten minutes of its traffic. One number serves placement, repair
and balance, and an idle cluster is evened out by count. The constants are guesses, not tuned.

## Repair

There is no queue. Five times a second the controller works out which copies sit on disks that are lost,
drained or long absent, and starts moves for them, fewest in sync first, within the limits. A new
controller, a dead target and a disk that recovers need no special case. A copy stays on its broker if
another disk there has room, which keeps racks, copysets and an operator's choice. Copies under 32 MiB count
as a sixteenth of a move, or refilling a wiped broker would crawl. With more than a third of the brokers
away, only failed disks are repaired.

## Balance

A move must leave its target no heavier than its source, so the balancer cannot cycle. It wakes when
brokers differ by 35% of the mean (disks of one broker, 60%) and works until 10% (15%). It leaves alone
what an operator placed, unless the disk is 85% full.

## On real brokers

Random placement doubled the messages between 150 brokers at the full rate, and their VMs could not carry that. We had expected it
to cost CPU as well, and it did not. [Another entry](many-machines.md#copysets-against-random-placement) has the figures.
