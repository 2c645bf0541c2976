# KafkaJS's first `sendOffsets` failed on a new cluster

Status: fixed, other

Found by a tester of `885b8202`.

**How it showed.** It got `COORDINATOR_LOAD_IN_PROGRESS` on three clusters of three, and does not repeat that.

**Cause.** A new coordinator is named before it has loaded its empty log.

**Fix.** A TxnOffsetCommit waits up to 5 s for the load, as a share group's reset does.

**Tests.** `its_offsets_wait_for_a_new_coordinator_to_load`.
