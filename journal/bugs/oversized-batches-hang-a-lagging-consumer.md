# A lagging consumer hung if two partitions' next batches were larger than it asked for

Status: fixed, other

Fixed. A stall, from [sweeps](../sweeps.md). Found by the simulator's seed 770000177 on `f2528b53`.

**How it showed.** Every Fetch was answered with no records.

**Cause.** The disk passed the Fetch's first partition over, since another lay earlier in the journal and had found a batch. The broker then dropped that batch, because only the first partition may exceed its limit.

**Fix.** The first partition is passed over only for a batch that fits. Otherwise it is read by itself.

**Tests.** `a_fetch_serves_its_first_partition_if_every_other_batch_is_too_large_to_be_served`.
