# A long-lived admin client can have to repeat a change

Status: open

Open in part. Found by two testers of the clients. Nothing is lost, and the repeat is taken. Kafka takes the first try.

**How it shows.** The admin clients of librdkafka, kafka-python, aiokafka and kafka-go show an error that Java's retries:

- `COORDINATOR_LOAD_IN_PROGRESS` for a change of stored offsets that a connection which may be its successor has changed. At a new coordinator that is any client but a member, if the offset was stored at the old one after this connection was opened. `f8a60b92` closed the connection of such a commit.
- `NOT_CONTROLLER` for the deletion of a topic that another connection, even the same client's, has deleted and created again. `f8a60b92` deleted the topic.
- `REQUEST_TIMED_OUT` for a deletion of records, or an overtaken change, within 4 s of a pause, or as the first request within 130 s of a cut. TCP can hold one back that long.

**Fixed.** A new coordinator used to refuse every such change on an older connection, even in a new group. It now [knows when and by whom each offset was committed](../abandoned-requests.md#what-outlasts-a-move).
At first the last author also let a reader's connection through, and a tester's late commit undid an earlier rewind. So it counts only for a connection that has never moved an offset forward.

**Why the rest stays.** Each [looks just like a late request](../abandoned-requests.md#where-two-histories-look-the-same), which would silently set an offset back or delete records.

**Tests.** `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` and `a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic` pin the refusals. `late_requests/operators.rs` has the three fixed cases, and an expected failure for each error.
