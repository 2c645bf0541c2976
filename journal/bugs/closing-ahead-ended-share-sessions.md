# A change of configs ended the sessions of share workers on the same machine

Status: fixed, lost data

A side effect of [closing franz-go's connections ahead](../late-requests-and-plain-use.md#closing-ahead), from `3b2a299c` to `176e20cf`. Found by a second reader, who then showed it on processes.

**How it showed.** A franz-go admin client set an unrelated topic's retention once a second. Two franz-go share workers on its machine got 30 jobs 109 times, and one that they had accepted became a dead letter.

**Cause.** All of franz-go's programs have one client id. A connection was spared only if it had produced, fetched, or sent a classic heartbeat. A share session ends with its connection, which costs each record that it holds an attempt.
We had tried the change on every stock admin client, but on no other client beside one.

**Fix.** Any request of a group's member, a share consumer or a transaction spares its connection.

**Test.** `a_change_of_configs_closes_no_connection_of_a_member`, which has a consumer's heartbeat and not a share session.
