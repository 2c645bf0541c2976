# A consumer of @platformatic/kafka died at a change of leader

Status: fixed, other

Fixed. A fatal error (P1). Found by a tester of the clients.

**Cause.** That client repeats its Fetch at the former leader. Kafka lets any replica answer from version 11 on. Hawser did so only in the consumer's rack.

**Fix.** The condition on the rack is gone. A follower still answers only while it is in sync, follows its leader, and hears a controller, so that no consumer stays with one that gets no records.

**Test.** `an_in_sync_follower_serves_a_consumer_without_a_rack_from_version_11_on`.
