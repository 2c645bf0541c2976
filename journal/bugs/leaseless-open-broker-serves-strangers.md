# A broker without logins that has missed the first ACL serves strangers over HTTP

Status: open

Open in part. A breach of P44 and P85. Found by a tester of logins.

**How it showed.** One broker asked for no login, and was paused or cut off while the cluster's first ACL was acknowledged. A stranger then read a record there, deleted a topic and added a disk.

**Cause.** Over HTTP an open cluster's strangers needed no lease, since any of them may be the operator who must recover it.

**Fix.** Without its lease, a node lets no stranger read records, change topics, settings, users or mirrors, or restore. The Kafka port already refused those.

**What is left.** Until it hears another node, a stranger still gets the status, the metrics and the console, can open a disk, and can send an operator's commands, among them moves and elections.
The operator of an open cluster needs those when no node has a lease, and the broker cannot tell the two cases apart.

**Tests.** `a_broker_without_its_lease_lets_no_stranger_read_records_or_delete_topics`. `nor_does_it_show_a_stranger_its_metrics` is expected to fail.
