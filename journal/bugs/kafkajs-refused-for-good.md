# KafkaJS was refused for good after one failed send

Status: fixed, other

Fixed. Writes stop. The review's K16.

**How it showed.** One send was stored but reported as failed. None of the next 20 was taken.

**Cause.** KafkaJS gives the failed batch's sequence to its next batch, and never takes a new epoch.

**Fix.** After a final refusal, other records under the same sequence are appended, and the sequence goes on from them.

**Cost.** One more send fails. Believing the first would double sarama's records.

**Tests.** `a_client_that_reuses_the_sequence_of_a_stored_batch_is_refused_only_once`, which fails with the rule taken out. The simulator has a producer that behaves as KafkaJS does.

**Review.** Over 700 fresh seeds with eight such producers in each found one double refusal. The only replica had restarted in between, and each process refuses once. The simulator's client now tells a leader's processes apart.
