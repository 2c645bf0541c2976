# One heartbeat converted a classic group into gigabytes

Status: fixed, other

Fixed. A stall. The review's coordinators 8.

**How it showed.** Thirty classic members claimed 500,000 partitions each, which did not exist. One consumer-protocol heartbeat then stopped the broker for 11 s.

**Cause.** Members' metadata was charged as opaque bytes, and was decoded later, with partitions that do not exist. A conversion was not charged at all.

**Fix.** Partitions that do not exist are dropped. A subscription is charged at least 64 bytes for each topic that it lists, and a conversion is charged for all that it would add before it begins.

**Cost.** A classic group's members can list about a million topics in all. A group of over about 25 MiB cannot be converted while it has members.

**Tests.** `a_converted_group_keeps_no_partition_that_does_not_exist` and `a_classic_subscription_is_charged_for_what_it_takes_once_decoded`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** Read only. Nothing was found.
