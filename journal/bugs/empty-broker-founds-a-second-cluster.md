# Emptied controllers found a second cluster if an emptied broker reaches them first

Status: fixed, lost data

**How it showed.** After a blackout, the controllers and some brokers started on emptied or unmounted folders, before the rest. They founded a new cluster, which acknowledged writes at used offsets under "Healthy".
One of the two histories then had to be given up.

**Cause.** A broker with new disks was the word to found a cluster, and the others had 0.8 s to object. Until another broker speaks, such nodes' disks, files and messages are those of a new cluster, and any wait is outlasted by a slower machine.

**A first fix** only let `hawser controller recover` give the second cluster up, and the bug was wrongly called a stop. A command to found a cluster was rejected then, since deployments that only start their nodes would never come up.
To wait for as many brokers as the default replication factor stops small clusters, and fails when three of 150 are emptied. To dissolve an unused second cluster lets one misdirected broker dissolve a new cluster that is meant to exist.

**Fix.** [A cluster is founded only by `hawser init`.](../founding.md)

**Tests.** `nodes_on_unmounted_folders_found_no_second_cluster` and `emptied_controllers_and_an_emptied_broker_wait_for_the_others_and_found_nothing`. `one_command_gives_up_a_second_cluster` now runs `hawser init` by mistake.
