# A paused broker made changes that their clients had abandoned

Status: fixed, lost data

Found by two testers.

**How it showed.** A broker was paused, and an admin client timed out there and went on elsewhere. When the broker ran again, it deleted a re-created topic with its records, set a retention back, and brought back a deleted user, an old password and a revoked right.

**Cause.** A change was served however long it had lain in a socket or waited for a controller.

**Fix.** The controller refuses a change whose subject has been changed since its client was known to wait. The broker repeats it only if [a probe](../abandoned-requests.md) shows that the client still does. DeleteRecords is always probed, and deletes nothing that is appended afterwards.

**Cost.** A field and a reply at feature level 5. Such a change takes a second trip to the controller, and up to 40 ms more. A client that shuts down its sending side before the answer gets no change made.

**Tests.** `a_paused_broker_makes_only_the_changes_that_somebody_waits_for`, `a_deletion_does_not_follow_a_later_change_of_its_topic_unless_its_client_waits` and `a_deletion_of_records_takes_none_that_was_written_after_its_client_gave_up`.
