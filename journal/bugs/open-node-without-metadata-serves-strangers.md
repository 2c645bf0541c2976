# A node without logins served strangers until it had the metadata, although the cluster had ACLs

Status: fixed, security

Fixed. Broken promise P44. Found by a tester of [the fix for strangers](open-listener-makes-super-users.md).

**How it showed.** The first step of securing a cluster had not reached one broker. After a blackout, a stranger there read `/metrics`, opened a disk, and made the controllers go on without two brokers.

**Cause.** `User::is_unlimited` takes empty metadata for an open cluster. It cannot just refuse, since the operator of an open cluster must be able to recover it.

**Fix.** Until a broker's metadata [has caught up](starting-broker-serves-strangers.md), the copy on its disks decides. If that has ACLs, or a disk that is still being opened may have the only copy, strangers get 503 and the Kafka port stays shut.
A controller serves none until it has read its store.

A node with no copy at all, or a controller whose disk cannot be read, still served strangers after that. It now [asks for a token](leaseless-open-broker-serves-strangers.md), if it has a node secret.

**Cost.** At its start, a broker without logins decodes its copies.

**A wrong first fix** made `/metrics` wait for the disks too. That broke P77, as `health_and_metrics_answer_while_disks_are_being_recovered` showed. Until then a stranger now gets the console's files and the node's own metrics, so the first test below waits for the disks.

**Tests.** `acls_bind_strangers_at_an_open_node_that_has_no_metadata_yet` and `no_stranger_is_served_while_a_disk_may_yet_show_acls`. `acls_bind_strangers_at_an_open_node_that_has_only_empty_disks` and `acls_bind_strangers_at_an_open_controller_whose_disk_cannot_be_read` failed until then.
