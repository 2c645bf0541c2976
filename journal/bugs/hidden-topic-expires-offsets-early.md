# Offsets expired early if an ACL hid their topic from a pattern just before a busy coordinator's sweep

Status: fixed, lost data

Fixed. Lost offsets (P51). Found in the review of [a similar bug](postponed-epoch-expires-offsets-early.md).

**How it showed.** A consumer-protocol group read a quiet topic by a pattern, and an ACL's removal hid that topic. The next event was a sweep, in a step that had no time left for the assignor.
The topic's offset, whose last commit was older than the retention, expired at once.

**Cause.** The topic counted as unread since the group's last epoch. The epoch that the ACL's removal would have begun was postponed.

**Fix.** While the assignor is postponed for any reason, a topic that is found unread counts from now (`coordinator/groups/membership.rs`).

**Cost.** After a change of coordinator, a sweep that meets a postponed assignor keeps such offsets for one more retention.

**Test.** `offsets_are_kept_from_when_an_acl_hid_their_topic_although_the_assignor_was_put_off` failed before the fix.

**Review.** Read, and not broken. A sweep tries the assignor before it asks which topics are read, so a hidden topic has either begun an epoch or left the assignor postponed, also under a new coordinator.
A topic that is already noted as unread keeps its time, so postponing the assignor again does not put its expiry off.
