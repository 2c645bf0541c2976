# The default replication factor, and getting back into every rack

Date: 2027-01-04. Status: current.

## A topic created while the cluster starts

The default was the lesser of `controller.default_copies` and the number of brokers that had registered. A topic created while only the
first broker had ever started kept one replica, and its min ISR was lowered to match. The controller cannot tell a broker that has not
started from one that there will never be, so no wait or count can mend this: the configuration has to say.

- **Clamp, and add replicas later.** The internal topics did this. Writes are acknowledged on one disk meanwhile.
- **Refuse.** Kafka does this, with `INVALID_REPLICATION_FACTOR`; for an auto-created or internal topic the client just retries. Its cost
  is the well-known single Kafka broker on which no consumer group works until a setting is found.

We refuse. `cluster up` writes the smaller default down for one or two brokers. One configuration still clamps: the only controller is
a broker too, and nothing is said about replication. That is how a single node is written, and its metadata is on one disk anyway. It
is also how the first of three might be written, so its default topics gain replicas as brokers join.

A topic's own `min.insync.replicas` above its replication factor is refused too. Kafka accepts it and uses the lower number.

## A rack that returns

After the repair grace, a lost rack's replicas are rebuilt in the other racks. Only the balancer moved any back, and it stops when the
load is even, which a few large partitions achieve. In the story `a_rack_that_returns_gets_a_replica_of_every_partition_whatever_their_sizes`
(`cargo test -p hawser-controller racks`), 40 of 61 partitions stayed in two racks. A topic created while a rack is down had the same fault.

Making the balancer prefer such partitions would not do, since it still stops at an even load, and can be turned off. So spread is a
step of its own, which ignores load and which the balancer waits for. It follows `controller.self_heal`, as it restores redundancy.

An operator's placement is left alone by the balancer, but repair may have moved it out of a rack. So the controller notes how many
replicas the operator put in one rack, and restores the spread only of a partition that has come to have more.
