# `hawser topic delete` deleted another topic, in another cluster

Status: fixed, lost data

Fixed. Lost data. The review's clients 1.

**How it showed.** A test cluster was reached through a forwarded Kafka port, and another cluster had the same HTTP port on that host. The command
reported success, and the other cluster lost whichever topic had the same number. Every command that posts to `/admin` or `/disks` could go astray so.

**Cause.** The command line guesses a broker's HTTP address, and its requests did not say whom they were for. It also followed advertised addresses,
and went on to the next of `--bootstrap`, without asking which cluster it had come to.

**Fix.** A broker tells the id of its metadata log and its process's random `boot`, as the config `hawser.identity`. A command asks on each Kafka connection, and
uses none whose cluster differs from the first one's. It posts to `/admin/BOOT`, which any other process refuses. That is in the path and not in a header,
so that a node of an earlier release refuses it too. Names play no part, and even a cluster that was copied from this one's disks has other processes.

When the broker that was reached is itself of an earlier release, only the cluster's name and the broker's id can be compared, and are.

**Cost.** Two more round trips for each connection of a command. A request that meets a broker which has just restarted fails, and must be given again.

**Tests.** `a_command_does_nothing_in_a_cluster_that_has_its_brokers_http_port` and `a_command_does_not_follow_an_advertised_address_into_another_cluster`. Both fail on ab53891.

**Review.** Read only.
