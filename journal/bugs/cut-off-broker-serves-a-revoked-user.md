# A broker that was cut off went on serving a user who had been shut out

Status: fixed, security

Fixed. Security. The review's K28.

**How it showed.** A leader lost its links to all other nodes. Half a minute after a user had been denied the topic, that broker still logged it in and gave it records.

**Cause.** A broker went by the last users and ACLs that it had heard of, for ever. That is right while the controllers are down, and it could not tell the two apart.

**Fix.** Brokers that hear no controller tell each other so, with the version of their users and ACLs (`broker/src/access_watch.rs`). A broker stops serving anybody whose rights come
from the metadata once it learns of a later version, or after 10 s unless most brokers are without a controller too.

The review proposed to serve no Fetch until the leadership is confirmed. That would miss partitions with one replica, reads from a follower, and every other request.
A lease from the controller would be exact, but would stop all traffic while the controllers are down.

A majority of brokers that is cut off together still goes on. It sees just what it would see if the controllers and the other brokers were down, so no rule can stop the one and not the other.

**Cost.** A new message at level 3; at level 2 nothing changes. With authentication on, and only while no controller answers: each broker sends every other one message a second;
traffic stops if half of the brokers are down as well; and a broker that had not yet heard of the last change to a user or an ACL serves no clients.

**Tests.** `a_broker_that_hears_no_other_node_stops_serving_users_who_may_have_been_shut_out`, which fails on ab53891.
`rights_hold_for_as_long_as_most_brokers_are_without_a_controller_too` and `a_broker_that_has_missed_a_change_is_in_doubt_until_it_has_caught_up` test the rule.

**Review.** With all controllers killed, a user's writes went on for 25 s without an error. Its reads went on with one broker of three killed too, stopped with two, and came back with the controllers. An admin change [got through](deleted-user-acts-through-a-cut-off-broker.md).
