# After a change that was rejected or changed nothing, new connections were refused the same subject

Status: fixed, other

A side effect of [the rule for late requests](../one-rule-for-late-requests.md), without any fault. Found by `beside_kafka::moves_and_elections`.

**Cause.** The controller noted each change at its log's next index, and a connection is dated by its broker's metadata. An entry without records never reaches a broker.
So every new connection looked older than that change, and was refused, until something else changed the metadata.

**Fix.** Only a change that made a record refuses an older connection. Any other has it probed.

**Cost.** Behind a proxy, a late change passes if the only change since was rejected or changed nothing. Publishing an empty change [has since cured that](late-change-passes-a-rival-that-changed-nothing.md).

**Tests.** That one, unchanged, and `a_change_that_made_no_record_has_a_new_connection_probed_and_not_refused`.
