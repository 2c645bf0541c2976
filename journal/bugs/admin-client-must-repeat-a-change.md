# A long-lived admin client can have to repeat a change

Status: not fixed

Fixed in part. Each case that is left has [a late twin](../late-requests-and-plain-use.md#what-no-rule-cures). Found by two testers of the clients. Nothing is lost, and the repeat is taken if it comes on a new connection. Kafka takes the first try.

**How it shows.** The connection is closed, which Java and franz-go meet with a repeat. librdkafka and aiokafka raise an error, and so do the others for some requests. It takes one of these:

- The request [would undo](../one-rule-for-late-requests.md#the-rule) what another connection has done since its own was opened. That can be the same client's: sarama and kafka-python send a config to any broker, and are refused if they lower a retention that they have set at another. So is their repeat, once on each old connection.
  librdkafka's admin client is refused its first rewind of a reader that assigns itself, if its connection is older than the reader's last commit.
- It is a deletion or an overtaken change, and comes within 4 s of a pause, or as the first request within 130 s of a cut.

**Fixed: a client that works alone.** Each broker named itself as the controller, so a lone librdkafka admin client failed 52 of 150 deletions. Now all name [the one that takes its changes](unreachable-broker-is-named-as-controller.md).

**Fixed: aiokafka's lowered retention, and librdkafka's further rewinds.** Their connections are [closed ahead](../late-requests-and-plain-use.md#closing-ahead), so the request comes on a new one.

**Fixed: a repeat that went from one old connection to the next.** Found by a tester. franz-go waited twice as long at each. Its connections, and Java's, are now [closed ahead](../late-requests-and-plain-use.md#closing-ahead) too. For kafka-python that was tried, and failed bystanders.

**Fixed: a change after a lowered retention.** A lone kafka-python client was disconnected in 5 of 40 changes, each time on the connection that had just lowered the retention.
Such a request names its config twice, so the controller took it for its own twin and forgot its author. Each subject is now noted once.
`a_change_that_names_a_subject_twice_is_no_rival_of_the_next_of_its_connection` fails without that.

**Fixed: refusals that were hidden.** aiokafka raised nothing at `NOT_CONTROLLER`, and librdkafka nothing at an offset's error. They now get no answer, and raise.

**Fixed.** A new coordinator used to refuse every such change on an older connection, even in a new group. It now [knows when and by whom each offset was committed](../abandoned-requests.md#what-outlasts-a-move).
At first the last author also let a reader's connection through, and a tester's late commit undid an earlier rewind. So it counts only for a connection that has never moved an offset forward.

**Why the rest stays.** Each [looks just like a late request](../abandoned-requests.md#where-two-histories-look-the-same), which would silently set an offset back or delete records.

**Tests.** `all_brokers_name_the_one_that_takes_a_clients_changes_while_it_is_up` and `aiokafka_gets_no_answer_to_a_deletion_that_is_refused` fail without those fixes. `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` and `a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic` pin the refusals. `late_requests/operators.rs` has the three fixed cases, and an expected failure for each error.
