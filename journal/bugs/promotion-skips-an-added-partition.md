# A promotion skipped the jobs of a partition that was added at Kafka

Status: fixed, lost data

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** The group got five of ten jobs. If the partition was added later, the mirror never caught up.

**Cause.** Kafka lists an added partition only after the group's next heartbeat. The copy took it for an old one that was never read.

**Fix.** A partition that the source does not list, in a topic that it does list, starts at 0.

**Cost.** One more Metadata request for each coordinator in each round of copying.

**Test.** `a_partition_that_is_not_listed_was_added_and_one_without_a_start_was_never_read`.
