# `may-stop` and `/ready?in-sync` allowed stops that caused an outage

Status: fixed, wrong answer

Found by a tester, four ways.

| it said yes | cause | now | test |
|---|---|---|---|
| Of one of two controllers | It objected only while a controller was missing | It objects, at once even with `--wait`, since no wait helps | `neither_of_two_controllers_may_ever_stop` |
| Of the last broker with token keys | It did not read `brokers_without_keys` | It objects to each broker with keys while another lacks them, and to each controller while links go through one | `a_broker_that_can_admit_no_client_takes_no_leader_back`; none for the links |
| Of a leader whose followers cannot reach each other | Only under-replicated partitions were examined | While a link is broken, the controller asks of each ISR what the rest could do without that broker | `a_leader_whose_followers_cannot_reach_each_other_is_not_spare` |
| At `/ready?in-sync`, on a node whose controller had died | A node with both roles looked only at its broker | Every role must work | `a_node_whose_controller_does_not_work_serves_clients_but_is_not_whole` |

A second tester found that the first version of this fix took an empty list of spare brokers for an old controller's, and so allowed every stop when none was safe. It now goes by the feature level.

**What remains.** [A link between two followers](unused-link-is-not-watched.md) is not watched. The command still combines these from the status, where the controller should give one answer. [Standbys that cannot reach each other](standbys-that-cannot-talk-pass-for-healthy.md) are still missed.
