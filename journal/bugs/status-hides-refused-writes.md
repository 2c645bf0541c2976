# A partition that waited for absent holders took no writes, and raised no alert

Status: fixed, other

Fixed. A false report (P61). Found by a tester of the operator's tools.

**How it showed.** After a restart of the controllers, a partition with two of its four brokers dead refused writes. The status was only "degraded", and both metrics for outages were 0.

**Cause.** The total counted partitions by their ISR alone, while each partition's row also allowed for the wait.

**Fix.** Both use one test, so `hawser_cluster_partitions_under_min_isr` counts such a partition.

**Cost.** None.

**Tests.** `a_partition_that_waits_for_absent_holders_is_counted_as_refusing_writes` failed before the fix. The tester's script passes.

**Review.** Read, and the tester's script was run again on real processes. The metric counted the partition.
