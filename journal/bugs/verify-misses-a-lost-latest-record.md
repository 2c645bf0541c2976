# `hawser verify` said that all agree although a replica of a compacted topic lacked a key's latest record

Fixed. A wrong answer. The review found it by reading.

**Cause.** On a topic that was ever compacted, any record could be missing from any replica.

**Fix.** The command works out each key's latest committed value on each replica, and they must agree. Before it reports a difference it reads what was written meanwhile,
since a later record would excuse it.

**Cost.** About 150 bytes of memory for each key of the partition that is being compared.

**Tests.** `a_replica_may_lack_a_replaced_record_but_not_the_latest` and three more beside it. They test new code, so they have not been run without it.
