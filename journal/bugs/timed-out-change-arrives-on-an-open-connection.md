# An admin request that the network had held up on an open connection undid later changes

Status: fixed, lost data

Found by the tester of [the probe](../abandoned-requests.md).

**How it showed.** sarama's admin client was cut off from a broker, and its DeleteTopics timed out. It kept the connection. The topic was deleted and created again by others. When the link healed, the new topic was deleted, with 100 acknowledged records.

**Cause.** The broker saw a request on an open connection, and had not been paused.

**Fix.** The broker [notices a cut by keepalives](../abandoned-requests.md#the-rule), and then treats the connection as after a pause. That covers every change, deletion and commit.
A DeleteTopics is also refused once, with `NOT_CONTROLLER`, if another connection has deleted and created that topic since its own was opened. That holds behind a proxy too.

**Cost.** Two packets and a system call every 4 s for each idle connection that is watched. librdkafka's admin client shows the refusal, and does not repeat the request itself.

**Tests.** `a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic` and `nothing_that_a_long_cut_has_held_up_on_an_open_connection_undoes_a_later_change`.
