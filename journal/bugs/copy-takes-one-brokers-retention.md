# A promotion could keep the shortest of the default retentions of Kafka's brokers

Status: fixed, lost data

Fixed. Found in a review of the design. The promoted topic would have expired records that Kafka kept. That was not seen: without the fix, the test's promotion was refused again and again, with no word of the cause.

**Cause.** Each of Kafka's brokers describes its own defaults, and the mirror asks them in turn.

**Fix.** A survey asks every broker for `retention.ms`, `retention.bytes` and `cleanup.policy`, and `promote` refuses until they agree. Setting the config on the topic does that.

**Cost.** One more request to each broker for every 200 topics.

**Test.** `brokers_whose_default_retentions_differ_are_named`.
