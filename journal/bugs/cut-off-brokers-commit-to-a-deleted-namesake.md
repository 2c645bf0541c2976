# Cut-off brokers acknowledged writes to a deleted topic after a new one had taken its name

Status: fixed, lost data

Fixed from feature level 3, [but for three cases](name-is-freed-beside-cut-off-holders.md). Lost data. Found by a tester who cut links at random while topics were deleted and created.

**How it showed.** The three brokers of a partition were cut off together from the other nodes, but not from clients. Its topic was deleted and created again, and both were acknowledged.
For as long as the cut lasted, those brokers acknowledged writes to that name, and then deleted them with the old topic. With one replica, one cut-off broker was enough.

**Cause.** A deposed leader cannot commit because its successor is among the replicas that it waits for. That does not hold for the leader of another topic, and most requests name a topic without its id.

**Fix.** A deletion notes the holders of each partition in the metadata log (`controller/state_machine/deletions.rs`). The name is free once, for each partition, one holder's broker has applied the deletion, has been seen to end, or has been removed.
One is enough, since a commit waits for every holder. A broker reports a deletion at once, and a creation waits up to 2 s for running brokers' reports, without holding up other creations.
Otherwise it is refused with the retriable `REPLICA_NOT_AVAILABLE`, in a message that names the brokers. A client that would create the topic by asking for it gets `LEADER_NOT_AVAILABLE`, and the broker logs why.

A lease on leadership would also do, but would stop all traffic while the controllers are down.

**Cost.** A name cannot be used again while all the holders of one of its old partitions are silent, until one is back or `hawser remove-broker` has removed it. For a topic of one replica that takes only one silent broker.
A dead broker counts as silent unless the active controller saw its process end, so it does after a blackout. The controllers' log has a new note at feature level 3.

[Cut-off brokers still serve the deleted topic](cut-off-broker-serves-a-deleted-topic.md).

**Tests.** `a_name_is_not_used_again_while_cut_off_brokers_could_commit_to_its_deleted_topic` and `removing_one_cut_off_holder_frees_the_name_of_a_deleted_topic` fail without the fix.
`a_name_is_free_at_once_beside_one_silent_holder_or_a_dead_last_one` bounds its cost.

**Review.** On real processes, Java, librdkafka and franz-go deleted and created topics about 28,000 times, while controllers or brokers were killed or stopped, and no creation was refused for its name.
Auto-creation, 4,000 topics at once, and the rise from level 2 held too. Behind a cut that drops packets, the name was kept through a move, a drain, a failover and a restart of the controllers. Two things did not hold:

- **An acknowledged write is still lost** if a firewall refuses connections instead of dropping them, if the controllers are emptied or restored after the deletion, or if an unclean election came before it. Each was shown at least twice.
- **A dead broker does hold up the name** if the active controller never had a connection to it, as after a blackout. Stopping it then does not help, and the refusal no longer says that it does. Starting it again does.
