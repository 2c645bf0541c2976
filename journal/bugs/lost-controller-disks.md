# The loss of controllers' disks deleted or stranded records that were intact on three brokers

Status: fixed, lost data

Fixed. Lost data. The review's K5, R4 and R6.

**How it showed.** After a blackout with two controllers wiped, the only way on was `accept_loss`, which deleted the newer topic. With all three wiped nothing was served again.
With one restored and the intact one late, the old one voted, and the brokers that had the records were refused.

**Cause.** Brokers' disks kept only the metadata's position. Two controllers went on after 30 s with any one broker as their witness. Empty controllers founded a cluster after 0.8 s of silence.

**Fix.** [Every disk keeps the metadata](../metadata-on-every-disk.md), users and ACLs included, and a salvage takes the latest. An accepted loss sets replicas aside.
Two controllers wait for half of the brokers that were running. A cluster is founded only once a broker has shown new disks. Left are [histories that have diverged](diverged-metadata.md) and [a second cluster](empty-broker-founds-a-second-cluster.md).

**Cost.** Each disk holds up to twice the metadata, and journals every change of it. It holds the users' SCRAM verifiers too. A new cluster starts 0.8 s later. After a restart of the quorum, clients' changes wait up to five minutes for half of the brokers.
With one controller and most brokers down, a restart of a second controller needs an operator. A cluster at feature level 2 has no copies, and still needs a backup.

**Tests.** `the_brokers_disks_alone_bring_back_a_cluster_whose_controllers_are_empty_and_start_first`, `a_change_that_concerns_no_replica_is_kept_on_idle_disks_too`,
`a_restored_controller_and_one_that_was_away_do_not_go_on_with_a_broker_that_was_away_too`, `restored_controllers_that_have_gone_on_with_an_old_broker_give_way_to_the_later_metadata`,
`a_topic_that_nobody_remembers_is_given_up_only_if_an_operator_names_that_very_loss`.
They fail with the planted bug `keep-no-metadata-on-disks`, as random seeds do, or with the old rules for witnesses and founding.

**Review.** In the simulator, restored controllers went on with an old broker, an emptied one, and one with a replaced disk, and gave way each time. Old brokers that make up a partition's minimum
[used its offsets again](records-committed-on-two-branches.md), which is fixed. A failover of the controller held up a topic's creation by less than 0.1 s, and a restart of all three by 1.1 s.
