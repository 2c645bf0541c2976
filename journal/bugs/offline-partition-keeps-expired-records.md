# Retention freed nothing of a partition that had no leader

Status: fixed, other

Fixed at feature level 3. A stop. The review's R10, which it had found by reading.

**How it showed.** A partition's holders were down, and a replica that was behind them ran on a full disk. Its records expired, and kept their space until the partition had a leader again.

**Cause.** Only a leader proposed a [log start offset](../log-start-offset.md), and every replica deletes by that alone.

**Fix.** While a partition has no leader, any replica on a full disk proposes what has expired among its committed records. The controller checks the leader epoch and the retention settings as it does for a leader.
Those records are the partition's own: an unclean election drops the replicas that it does not elect, and any other election that may have lost records leaves a skip.

A replica that has missed a skip still frees nothing until there is a leader, since it may hold the only copy of records that the election passed over. Nor does any at feature level 2, which has no skips.

**Cost.** The earliest offset of an offline partition may advance. No format has changed.

**Tests.** `a_full_disk_is_freed_of_expired_records_although_their_partition_is_offline` was an expected failure. It now also checks that nothing goes from a disk with room or before it expires, and that the partition carries on.
`without_a_leader_only_a_replica_that_is_known_to_have_missed_no_forced_election_proposes`. The review has no script for this.

**Review.** Read only. A replica that is behind has fewer bytes than its leader had, so retention by size proposes no more than the leader would have. Nothing was found.
