# Emptied controllers found a second cluster if an emptied broker reaches them first

Status: fixed, other

Fixed. A stop, with records that are kept but not served. What is left of the review's R4.

**How it showed.** All the controllers and one broker of three lost their disks in a blackout, and started 2 s before the other brokers. They founded a new cluster, which refused those.

**Cause.** A broker with new disks is the word to found a cluster, and the others have 0.8 s to object.

**Why it can still be founded.** No rule of the nodes' own can cure it. Until another broker speaks, their disks, files and messages are those of a new cluster of one broker, which must be founded, and any wait is outlasted by a slower machine.
Three cures were weighed. A command to found a cluster ends the bug, but every deployment that only starts its nodes would then never come up. To wait for as many brokers as the default replication factor stops
small clusters, and fails when three of 150 are emptied. To dissolve an unused second cluster when an older broker appears lets one misdirected broker dissolve a new cluster that is meant to exist.

**Fix.** It is now a wait. The first cluster's brokers stay up, the status names them, and `hawser controller recover` gives the second cluster up. If that has topics, it takes `--from`, and their records are not part of the first.

**Tests.** `one_command_gives_up_a_cluster_that_emptied_controllers_founded_with_an_emptied_broker`, and `one_command_gives_up_a_second_cluster` on real processes.
