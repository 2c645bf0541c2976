# After a pause, a change timed out because its own client had made an earlier one

Status: fixed, other

Found by a tester of the clients. [An earlier fix](probe-passes-a-timed-out-change.md) caused it.

**How it showed.** For 4 s after a broker's pause, a new change on an old connection got `REQUEST_TIMED_OUT`, which most admin clients do not retry.

**Cause.** The controller did not know which connection had made a change, so a client overtook itself.

**Fix.** A change names its connection.

**Test.** `a_paused_broker_makes_a_change_that_only_its_own_connection_has_overtaken`.
