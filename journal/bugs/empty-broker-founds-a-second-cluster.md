# Emptied controllers found a second cluster if an emptied broker reaches them first

Open. A stop, with records that are kept but not served. What is left of the review's R4.

**How it showed.** All the controllers and one broker of three lost their disks in a blackout, and started 2 s before the other brokers. They founded a new cluster, which refused those.

**Cause.** A broker with new disks is the word to found a cluster, and the others have 0.8 s to object.

**Fix.** None yet. It needs an operator's word that is not left in a configuration file. No disk of the first cluster is changed, and [the runbook](../../docs/runbooks/controller.md#a-broker-or-a-disk-is-refused) leads back to it.

**Cost.** None.

**Tests.** `emptied_controllers_found_no_cluster_with_an_emptied_broker_that_starts_a_little_early` is expected to fail.
