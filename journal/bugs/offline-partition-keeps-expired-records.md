# Retention frees nothing of a partition that has no leader

Open. A stop. The review's R10, which it had found by reading.

**How it shows.** A partition's holders are down, and a replica that is behind them runs on a full disk. Its records expire, and keep their space until the partition has a leader again. They do not grow meanwhile.
Deleting the topic frees them, and retention goes on for the disk's other partitions.

**Cause.** Only a leader proposes a [log start offset](../log-start-offset.md), and every replica deletes by that alone.

**Fix.** None has been built. The review suggests that a holder propose the start, but a running holder is nearly always elected, so that would seldom help. A replica that is not a holder may have other records at those
offsets than the partition has, after an unclean election. It could discard its own expired records as a gap, but an operator may yet want to elect it, and that gap would then count as lost data.

**Tests.** `a_full_disk_is_freed_of_expired_records_although_their_partition_is_offline` is expected to fail.
