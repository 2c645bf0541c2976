# A broker without logins that has missed the first ACL serves strangers over HTTP

Status: fixed, security

A breach of P44 and P85. Found by a tester of logins.

**How it showed.** One broker asked for no login, and was paused or cut off while the cluster's first ACL was acknowledged. A stranger then read a record there, deleted a topic and added a disk.

**Cause.** Over HTTP an open cluster's strangers needed no lease, since any of them may be the operator who must recover it.

**First fix.** Without its lease, a node lets no stranger read records, change topics, settings, users or mirrors, or restore. The Kafka port already refused those.

That left the status, the metrics, `disk open` and an operator's commands, which the operator of an open cluster needs when no node has a lease. A stranger's drain was kept until the link healed, and then carried out.

**Second fix.** A node that has a node secret serves no stranger without its lease, but for one who shows a token made from that secret. And any broker that hears no controller holds a change behind a barrier, as one with logins always did, and drops it if the rights have changed.
A check in the controller would do the same as the barrier, and need a new field.

**Third fix.** A node that links by `tls.peer_ca` alone asks for a token that is made from its private key. The token is the same each time, so whoever overhears it can do as much.

**No token can guard a node that has neither.** It takes any caller at its peer port for another node, and a node may forward any command and is sent the metadata. Such a node listens beyond loopback only with `allow_unauthenticated`.

**The 503 on `/metrics` stays.** Metrics name topics, groups and users, which the first ACL may just have put out of a stranger's reach, and a node with logins gives Prometheus's user the same answer.
A node keeps its lease while the controllers are down and most brokers run. Otherwise the nodes that are in touch report this one as fenced, and if there are none, the alert that no node can be scraped fires.

**Tests.** `a_broker_without_its_lease_lets_no_stranger_read_records_or_delete_topics`, `nor_does_it_show_a_stranger_its_metrics`, `an_open_cluster_is_recovered_only_by_one_who_has_its_node_secret`, `where_nodes_link_by_certificates_it_takes_the_nodes_key` and `a_strangers_change_waits_for_the_rights_if_no_controller_answers`.
