# Coordinators run ahead of their logs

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
