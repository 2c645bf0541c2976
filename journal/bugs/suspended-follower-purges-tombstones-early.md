# A follower that woke from a suspension and died purged tombstones early

Status: fixed, lost data

Fixed. A wrong answer: a slow reader of that replica could miss a deletion. Found in the review of [the leader gaps](suspended-broker-dies-unheard.md).

**How it showed.** In a unit test, a replica's clock missed 15 s just before it learned that every replica was compacted. After a restart it purged tombstones after 5 s, under a `delete.retention.ms` of 20 s.

**Cause.** Each replica stamps that moment for itself, and stored the stamp at once. Leader gaps cover only what leaders stamp.

**Fix.** The stamp is stored only once a controller has told the broker of a later time, and with any suspension added. A replica that dies sooner stamps again.

**Cost.** A replica that restarts within about a second of that moment, or while no controller is active, counts `delete.retention.ms` from its restart.

**Tests.** `a_replica_that_wakes_from_a_suspension_and_dies_keeps_tombstones_for_their_whole_time` was seen to fail without the fix.
`a_restart_does_not_begin_the_tombstones_time_again` shows that the stamp is still stored.

**Review.** Whatever drops the stored stamp also drops the unconfirmed one, and a confirmed stamp is written to disk in the same step. A second reviewer ran the unit test's replica through every suspension of up to a minute, heard of after 1 to 24 s, with a death in each of the first 50 s.
None purged early. No real machine was suspended.
