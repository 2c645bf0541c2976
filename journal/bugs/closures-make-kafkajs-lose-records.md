# The guards against late requests made KafkaJS lose and double committed records

Status: fixed, lost data

Found by two testers of the clients.

**How it showed.** A committed transaction lacked some records and had others twice: after an abort that wrote nothing, after a leader had left and returned, and when the transaction coordinator moved under a busy producer, or after an abort. A standby could not take over its transactional id.

**Cause.** The broker closed a connection that might have been abandoned. KafkaJS then spreads a `send` over the partitions anew, and does not repeat an InitProducerId.

**Fix.** A coordinator that has loaded closes no connection. The writes were first probed instead, and [now get an error](../abandoned-requests.md#where-two-histories-look-the-same) that KafkaJS shows.

**Tests.** `its_first_write_after_an_abort_that_wrote_nothing_is_not_made_to_retry`, `a_new_leader_forces_no_retry_and_takes_no_late_write`, `a_new_coordinator_closes_no_connection_that_a_write_could_cross`,
`the_connection_that_brought_its_abort_forces_no_retry_after_the_coordinator_has_moved`, `a_standby_takes_over_on_a_connection_that_is_older_than_the_running_producers`, and with the real client `kafkajs_goes_on_when_its_leaders_have_left_and_returned`.
