# Bugs found by the controller's own checks

Date: 2027-01-04. Status: a record of what was found.

The stories in `crates/controller/tests/stories`, and its benchmark. None lost a record.

| found by | bug | mend |
|---|---|---|
| a wiped standby | it panicked: the library was told that a snapshot was applied before it was durable | say so only after the sync |
| killing the active controller | the election took over 400 ms | [the Raft library](raft-library.md) |
| random faults and operations, beyond the first 150 seeds | an ailing leader released holders just as it was demoted | [who may lead](who-may-lead.md) |
| placing 2,000 partitions on 60 brokers | a broker got 18 peers for a bound of 14 | [placement](placement.md) |
| filling a new broker | moving several copies at a time took a source below the mean | stop at the mean |
| the benchmark | a takeover, or a rebalance, took longer than the election timeout | [at scale](controller-at-scale.md) |

Trying a real cluster by hand showed one more: after a drain and a rebalance, brokers had 370 to 409
copies but 92 to 160 leaders. The balancer now evens out the order of preference as well.
