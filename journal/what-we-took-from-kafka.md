# What we took from Kafka's design, and what we changed

Date: 2027-01-04. Status: current. First written with the code of commit 737ecc0.

Decided before any code, from Kafka's published design and its bug history. Nothing here was measured
at the time; the entries that it links to have the numbers.

## Taken

A leader, pulling followers, an in-sync set that changes only through the controller, truncation by
leader epoch, five remembered batches for each producer, and metadata as a replayed log. The other
candidate was Raft for each partition. It commits on the faster two of three, which hides one slow
disk. But it tolerates no voter that forgets, its elections need a heartbeat for each group, and a
write that two copies hold dies with those two. We kept the in-sync set.

## Changed

| Kafka | Hawser | why |
|---|---|---|
| acknowledges from the page cache | after three parallel syncs | power fails; [one journal to a disk](storage-layout.md) makes it affordable |
| a copy is named by its broker | by an id of its own, on one disk | a late delete cannot hit a re-added copy, an emptied disk cannot pass for the old one, and a move between disks needs no mechanism of its own |
| the controller removes a dead broker from the in-sync set | it only demotes it; the leader releases it | see below |
| producer state is folded at append, and rebuilt on truncation | folded at commit, with the uncommitted laid over it | no snapshot is ever made wrong by a truncation, so there is no code to discard one |
| a follower behind the page cache reads the leader's disk | it jumps ahead and backfills | [the pull protocol](pull-protocol.md) |
| many threads, and a lock for each partition | one state machine for each broker | see below |
| producer ids come in blocks from the controller | from a range that each process is given when it registers, and a counter | producers can start while the controllers are down |
| a deposed leader fails its waiting writes | it waits, as a follower, to see whether they commit | a handover fails no write that survived it |

### Only the leader releases a holder

The first sketch followed Kafka: the controller drops a dead broker from the in-sync set, and it stays
eligible only if the set is then below its minimum. Kill three brokers within a millisecond and the
controller still sees them die in some order, so the first loses its claim although nothing was
committed without it. Wipe the other two and the partition is lost while a whole copy sits on disk.

Now suspicion costs nothing but leadership, and commit waits for a suspect until the leader asks to
be rid of it, which a dead leader never does. The price is a second round trip to the controller in
each failover, a few milliseconds. Freezing the high watermark below the minimum falls out for free.

### Copies record the epoch that they have caught up with

Comparing copies by the epoch of their last batch is wrong once a disk can be put back. A writes `r`
in epoch 1, alone. B writes `s` at the same offset in epoch 2, alone. A leads epoch 3 and commits `r`,
with no new batch. B's disk is put back: its last batch is of epoch 2, A's of epoch 1, and B wins. So
a copy *adopts* an epoch on disk once it has all that the leader had at election, counts toward commit
only from then, and is compared by that. It costs one sync at each failover.

### One state machine, not shards

The plan was a few shards to a broker. But a fetch session, a produce request and a pull stream each
span many partitions, so each would have to be split and joined, and every stream would batch less. A
thread that touches only headers should manage far more than the 10,000 batches a second that a broker
is sized for. We have not built shards; [ceiling.md](ceiling.md) shows what limits us.
