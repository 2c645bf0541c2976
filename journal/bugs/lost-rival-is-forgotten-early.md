# Restored controllers used offsets again, depending on the order in which an emptied holder and the others came back

Status: fixed, wrong answer

Fixed. A wrong answer. Found by the review of [the fix for an emptied holder](emptied-rival-leaves-no-skip.md).

**How it showed.** A holder acknowledged a record after the controllers' backup, and they were restored. Its offset was used again in three orders of events:

- The holder came back with two empty disks, and the one without the replica opened first, if only by a heartbeat.
- It came back empty before the controllers had fenced the leader that the backup names.
- The operator removed the broker with which it had gone on, before it was fenced itself. That takes a session timeout of more than 2 s.

**Cause.** In the first, the broker counted as heard before its replica was known to be gone. In the others, the partition seemed to have a leader, so the lost broker was forgotten before the election had begun.

**Fix.** A new disk does not make its broker heard while another is still opening. `Evidence::has_lost_rival` lasts until a leader has been heard, and a removed broker counts until every unheard one has been fenced too.

**Cost.** After a restart of the controllers, a broker that has only new disks open counts as absent for as long as another is opening.
[Other ways for an empty disk to speak for a broker were fixed later](empty-disk-passes-for-a-heard-broker.md).

**Tests.** `nor_those_of_a_holder_whose_empty_disks_open_one_after_the_other`, `nor_those_of_a_holder_that_is_back_with_empty_disks_before_the_leader_of_the_backup`
and `nor_those_of_a_holder_whose_new_follower_is_removed_while_it_still_passes_for_the_leader` each failed before their part of the fix.

**Review.** Read, and attacked with [the same random restarts as the next fix](holder-is-heard-by-another-disk.md). No new bug was found. With the defaults and three brokers, one broker or disk that was
dead, slow, emptied or removed cost a clean restart neither a skip nor a lasting wait. The three tests were not run again with the fix undone.
