# A group starts by its old configs if its coordinator has not heard of the new ones either

Status: open

**Found by** the model that fixed [the same for a leader alone](share-leader-goes-by-old-configs.md).

**How it shows.** `share.auto.offset.reset=earliest` is confirmed through one broker, while the partition's leader and the group's coordinator are both cut off from the controllers. In a cluster of three they must be one broker: with two of them cut off, the change of the config timed out. A first fetch in that second or so starts the group at the end. A reset brings the jobs back.

**Cause.** The coordinator compares a leader's configs with its own metadata, and nothing shows that to be current.

**A cure, not built.** Before a start is stored, wait for a barrier at the controller, or for most brokers to say that they have no later metadata. It must be one barrier for many partitions, and the log's end must be noted before the wait. While controllers fail over, it would leave a start of `latest` unstored for seconds, so a change of leader then would skip jobs instead.

**Test.** `no_start_is_found_while_neither_the_leader_nor_the_coordinator_has_heard_of_the_configs`, which is expected to fail.
