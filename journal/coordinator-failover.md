# How long a group waits when its coordinator dies

Date: 2027-01-05. Status: current.
Measured with `journal/results/coordinator-failover/probe.py`, whose raw output is beside it. All builds were of the dev profile, on
one 32-core machine that other work kept at a load of 45 to 75.

## The problem

A killed coordinator should stop a group for at most 0.5 s, and a silent one for 3 s. The probe runs stock consumers that commit
after every poll, and notes the longest time between two commits. Their topic is on a broker that is left alone.
A bare client that never backs off shows what the cluster itself takes.

The cluster took about 0.1 s, so the first guess, that the new coordinator's load was the trouble, was wrong for small coordinators.
librdkafka took 1.0 to 1.8 s in most rounds, and up to 9.6 s. Its debug log shows why:

1. It asks FindCoordinator within a millisecond of losing its connection, before the controller has elected anyone, and is told the dead broker.
2. It asks on a connection that has a Fetch waiting for records, so on an idle topic the answer is up to 0.5 s late as well.
3. It asks again only a second later. Meanwhile each refused connection lengthens its back-off (219, 695 and 4,329 ms in one log).

## Options

The worst wait of librdkafka's two groups in six kills, in seconds:

| | idle topic | busy topic | against |
|---|---|---|---|
| before, two runs | 9.58, 1.85 | 1.27, 1.37 | |
| look the coordinator up only once the earlier Fetch is answered, as Kafka does | 7.56 | | the back-off still grows during the Fetch |
| that, and hold every FindCoordinator for 80 ms | | 0.40 | a tool that looks up a thousand groups in turn would take 80 s longer |
| **answer the waiting Fetch at once, and ping the broker before naming it**, two runs | 0.14, 0.20 | 0.17, 0.15 | two more messages between brokers |

The two losers were a few lines each, and were not committed. A ping costs one round trip while all is well. If the broker is dead, the request
is held until the metadata says so, and is then answered with the successor. Java's worst wait fell from 0.67 to 0.27 s.

## What is not mended

- **A coordinator that is nearly full loads for too long.** With 660,000 offsets (40 MB of log) in one partition, commits stopped for 1.1 to 3.0 s.
  Followers that keep the coordinator's state in memory would cure that, at three times the memory. That was not built.
- **A silent coordinator** is replaced in 1.1 to 1.3 s, and groups that commit in the background read on without a pause. But a client that waits for its
  commit learns nothing from a paused process: librdkafka's consumer-protocol member took 5.5 to 5.7 s, and the others were still waiting when the pause
  ended after 10 s. Only their own request timeouts can end that wait.
- **Every new coordinator starts the members' sessions again,** less the time for which its predecessors [have waited in vain](bugs/dead-member-outlives-coordinator-changes.md).
