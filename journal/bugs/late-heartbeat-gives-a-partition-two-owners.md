# A late heartbeat gave a partition two owners

Status: fixed, wrong answer

Found by a tester of the core.

**How it showed.** A broker-assigned member's first heartbeat was held up on a connection that it closed, and arrived while it was revoking. The next member got partitions that the first still read.

**Cause.** The list of partitions that a member owns was believed from any connection.

**Fix.** A heartbeat gets `COORDINATOR_LOAD_IN_PROGRESS` once if the member's last has come on a newer connection.

**Test.** `a_members_late_heartbeat_gives_up_none_of_its_partitions`.
