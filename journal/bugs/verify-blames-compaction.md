# `hawser verify` said that replicas differed which had only compacted while it read them

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a reviewer of [the comparison of latest records](verify-misses-a-lost-latest-record.md).

**How it showed.** Brokers compacted eagerly under load, and each of the command's fetches was delayed by 1.5 s, as if the partition were large. All of 24 runs said that a healthy replica lacked a key's latest record.

**Cause.** A record that one replica has dropped is excused by the later one that replaced it. That one could itself be replaced, and removed from every replica, before the command came to it.

**Fix.** Before it reports a key, the command asks the replica that had the value whether it still has it. One that has removed the later record has removed that value too.

**Cost.** A fetch of one batch for each key that is still in doubt.

**Tests.** `a_value_that_its_holder_has_since_compacted_is_not_missed` fails without it. The delayed runs were repeated, with tombstones kept for a day, a second and no time, and raised no alarm.
A build that hid one replica's record from itself still reported it.

**Review.** Read only. A key is excused only if its value's holder has dropped that value, or no replica has one. So a lost latest record that another replica still has is still reported.

**Review.** It [could hide a real difference for one run](verify-asks-only-the-newest-holder.md), which is fixed. The rest was only read. A key is dropped only if a replica's log changed during the run, so a partition at rest hides nothing.
A fetch that fails or comes back empty is an error, and excuses no key. A replica that wrongly removes the value during the run passes for one that has compacted it, and the next run reports that if another replica still has the value.
