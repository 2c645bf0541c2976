# Emptied controllers found a second cluster if an emptied broker reaches them first

Open. A stop, with records that are kept but not served. What is left of the review's R4.

**How it showed.** All the controllers and one broker of three lost their disks in a blackout, and started 2 s before the other brokers. They founded a new cluster, which refused those.

**Cause.** A broker with new disks is the word to found a cluster, and the others have 0.8 s to object.

**Why it is open.** No rule of the nodes' own can cure it. Until another broker speaks, their disks, files and messages are those of a new cluster of one broker, which must be founded, and any wait is outlasted by a slower machine.
Three cures were weighed. A command to found a cluster ends the bug, but every deployment that only starts its nodes would then never come up. To wait for as many brokers as the default replication factor stops
small clusters, and fails when three of 150 are emptied. To dissolve an unused second cluster when an older broker appears lets one misdirected broker dissolve a new cluster that is meant to exist.

**What limits the harm.** No disk of the first cluster is changed, and [the runbook](../../docs/runbooks/controller.md#a-broker-or-a-disk-is-refused) leads back to it.

**Cost.** None.

**Tests.** `emptied_controllers_found_no_cluster_with_an_emptied_broker_that_starts_a_little_early` is expected to fail.

**Review.** Read only. It is sound that no rule of the nodes' own can prevent the founding. The three cures are not impossible: each has a price that was judged too high, and none was built.
What clients write to the second cluster is acknowledged, and is not part of the first.
