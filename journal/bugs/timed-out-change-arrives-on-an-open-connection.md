# An admin request that the network held up on an open connection undoes later changes

Found by the tester of [the probe](../abandoned-requests.md). It can lose records.

**How it shows.** sarama's admin client is cut off from a broker, and its DeleteTopics times out. It keeps the connection. The topic is deleted and created again by others. When the link heals, the new topic is deleted.

**Cause.** The broker sees a request on an open connection, and has not been paused. That is also what it sees when such a client means to delete the new topic.

**To try.** Refuse a deletion once, with an error that the client shows, if *another* connection has re-created the name since this one last sent anything, and take its repeat.
The controller does not yet know which connection made a change. Without that, a client that creates and deletes a topic itself would be refused.

**Test.** `a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic`.
