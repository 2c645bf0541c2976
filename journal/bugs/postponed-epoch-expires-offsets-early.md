# Offsets expired early if a busy coordinator was replaced just after their topic's subscriber had left

Status: fixed, lost data

Fixed. Lost offsets (P51). Found by a reader who had seen no reports.

**How it showed.** The only subscriber to a quiet topic left a large consumer-protocol group, whose coordinator was too busy to run the assignor, and was then replaced.
The next coordinator expired the topic's offset, whose last commit was older than the retention, without waiting for the retention.

**Cause.** A new coordinator counts from the group's last change of members. That time was written only with the next group epoch, which was postponed.
The new coordinator found that no target had to change, and so began no epoch either.

**Fix.** The time is written with the change itself, also when the epoch is postponed (`coordinator/groups/consumer.rs`). The record's format is the same.

**Cost.** One small record more for each such change, and a pass over the members' subscriptions if the group has offsets in a topic that none of them reads.

**Test.** `offsets_are_kept_from_when_a_member_left_although_a_busy_coordinator_put_off_its_assignor` failed before the fix.

**Review.** Read, and not broken. The pass over the subscriptions runs the assignor only where a heartbeat would. If the coordinator is too busy for that pass, it forgets since when topics have been unread, which only keeps offsets longer.
Classic groups write the time with each phase. [An epoch that an ACL's removal was due to begin](hidden-topic-expires-offsets-early.md) had a similar bug.
