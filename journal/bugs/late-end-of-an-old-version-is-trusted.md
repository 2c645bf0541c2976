# A late EndTxn of version 0 or 1 ended the next transaction, if it was sent to a broker that later became the coordinator

Status: fixed, wrong answer

Fixed. A wrong answer, as in Kafka. What was left of the first case of [a late EndTxn](late-end-passes-for-a-timely-one.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a client sends its commit to a broker that is not its coordinator, on a connection that it has used for metadata. The request is delayed, that broker becomes the coordinator, and half of the next transaction is committed.

**Cause.** A new coordinator trusted such a connection for versions 0 and 1, because KafkaJS keeps a connection to every broker and never repeats an EndTxn.

**Fix.** The trust is gone: a coordinator takes no call on a connection that is older than its load. To spare KafkaJS that refusal, it closes KafkaJS's connections as soon as it has loaded, and KafkaJS opens new ones without any error.
Those are the connections of clients that give no name and use its versions, and that have mentioned one of this coordinator's transactional ids, or have asked for nothing but metadata and coordinators. A wrong guess costs a reconnection or a refusal, and never a wrong answer.

**Cost.** Those reconnections. A KafkaJS commit fails if it is sent at the moment of the closing, as it does while the coordinator loads. It also fails on a connection that had so far carried only writes outside transactions.

**Tests.** `a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator` was an expected failure.
`a_client_that_never_repeats_an_end_commits_at_a_new_coordinator_that_it_was_connected_to` replaces the story that asserted the trust. `a_new_coordinator_closes_no_connection_that_a_write_could_cross` is new.

**Review.** KafkaJS looks its group's coordinator up at any broker before it sends offsets. That connection then passed for a consumer's and was left open, so its only try to commit there was refused. Now it is closed too:
`a_client_that_never_repeats_an_end_commits_where_it_had_only_looked_its_group_up` fails without that. The story of the connections that are left alone now marks its consumer by a heartbeat.
The other changed stories were read, and are as strict as before. The stock clients' tests of transactions through moves and deaths were run, and pass.
