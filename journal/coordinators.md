# Coordinators run ahead of their logs

Date: 2027-01-04. Status: current, but for "What is logged", which [coordinator-records.md](coordinator-records.md) replaces. First written with the code of commit cf20d98.
Measured with `hawser-bench group`.

## The problem

A coordinator's answer must survive its failover, and a deposed one must not answer from old state. Yet a
group's requests depend on one another, and cannot each wait for the last one's commit.

## Options

Only the second was built.

| | against |
|---|---|
| keep the committed state beside the latest, as Kafka's versioned maps do | every structure twice, and rollback |
| keep the latest only, and hold every answer until the log has caught up | a read waits behind others' writes |

With the second there is nothing to roll back, because a leader only appends: either its entries commit,
or its epoch ends and the state is dropped whole. An answer that wrote nothing waits for a round to the
followers instead, heartbeats included. One rule covers every request.

Both halves are planted bugs. Answering before the commit is caught within 6 seeds. Answering without the
round was *not* caught in 2,000: the simulated members were themselves stuck while their coordinator was
cut off. With a client that keeps asking each broker, it is caught at seed 570, and a story pins it down.

## What we got wrong

A new coordinator first opened as soon as its own log was committed. A long soak of the simulator showed the gap.
A cut-off coordinator had expired its members, and got that onto one follower. Its successor, with too few
copies to commit, went on answering their heartbeats. Then that follower was elected, and the expiry came
back. A coordinator now opens only when every copy that may lead has adopted its epoch. The price is that
a new one answers nothing while its partition has too few copies in sync.

## What is logged

Kafka logs a classic group when its assignment is complete. We also log each round's start and end, and
each departure, one record to a member. So a new coordinator does not wait out the session of a member that
has left, and no generation number is used twice.

## Assigning a crowd

The broker-assigned protocol first worked out a new assignment for every join. That runs on the broker's one
thread. Members joining at the same instant, in the state machine alone, on a busy machine:

| | each join | resting 1 ms for each 50 partitions |
|---|---|---|
| 200 members, 5,000 partitions | 176 ms, 4.6 MB logged | 9 ms, 0.12 MB |
| 1,000 members, 20,000 partitions | 3,085 ms, 42 MB | 78 ms, 0.54 MB |

Three seconds is long enough to have the broker fenced. Small groups do not rest at all.

## How soon a large group settles

`hawser-bench group` runs 200 stock Java consumers on 5,000 partitions. Kafka makes a new classic group wait
3 s, and again if more members come. Ours forms after half a second without an arrival, and members of the
broker-assigned protocol call in every 200 ms while partitions are changing hands. Other values were not
measured, nor was Kafka.

Every run, in seconds, on a 32-core machine that other work kept at a load of 100 to 700:

| protocol | all start at once | one more joins | it leaves |
|---|---|---|---|
| eager | 2.7, 3.9, 2.6 | 2.7, 2.7, 3.2 | 2.0, 3.1, 3.2 |
| cooperative | 1.3, 3.1, 2.4 | 5.8, 7.3, 6.3 | 2.1, 3.1, 2.7 |
| broker-assigned | 3.3, 11.7, 8.3, 4.8 | 1.3, 5.3, 4.7, 1.3 | 1.0, 3.8, 2.6, 1.3 |

The goal is 5 s, and it is missed in two ways. A cooperative join takes two rounds, and members hear of each
only at their next heartbeat, which the client sends every 3 s. And the broker-assigned figures swing with the
machine's load: while the group of the last run formed, the clients used about 58 s of CPU and the whole cluster
about 2 s. They need repeating on a quiet machine.

## Changing protocol while members read

At first a group changed protocol only while empty, so an upgrade of its consumers meant stopping them all.
Now the first broker-assigned member converts the group, and the classic ones stay on as *guests*: a JoinGroup
is one step toward their target, and their generation is their member epoch. This is Kafka's way, and it is
the only one that stock clients allow.

Two things were decided by reasoning, and not compared with Kafka by test:

- In the middle of a round a cooperative member has no assignment, yet reads on. So what members *say* they
  own counts as held too.
- The group turns classic again only when all its guests are settled at one epoch, which becomes the generation.
  Sooner, some would be told that their generation is illegal, and would drop their partitions uncommitted.

The stock clients found one bug that the model of a client did not: their SyncGroup names a protocol, and a group
that had only just turned classic had none yet, so it refused them for good.

## Later: heartbeats while loading, and a limit on memory

A classic Heartbeat was told `COORDINATOR_LOAD_IN_PROGRESS`. Kafka's source answers it with no error then, so clients
have no reason to expect that code. First we did the same, once leadership was confirmed. The simulator objected within
3,400 seeds: a member that had been expired was told that all was well. So a heartbeat now waits up to a second for the load, and
is then told `COORDINATOR_NOT_AVAILABLE`, on which clients look for the coordinator again and keep their place.

Nothing bounded groups. Counts of groups and members were the other option, only reasoned about: they bound nothing, since one
member may bring megabytes. So each coordinator has a budget in bytes (`room.rs`). Weighing a group exactly walks its
members, so a request books all that it brings, and the books are put right at the group's next alarm. The fixed costs in
that budget are estimates; we have not measured them.
