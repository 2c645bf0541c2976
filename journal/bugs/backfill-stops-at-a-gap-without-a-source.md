# Backfill stops at a gap that nobody can fill, so an unclean election gives up too much, or cannot be run

Status: fixed, lost data

Found by a tester of the operator's tools. With no leader and two running replicas, an election gave up 40 records, of which the other replica had 25 intact. With over 1,000 gaps on each of two replicas, the partition stopped, and no command ended that.

**Cause.** `Backfill::next_window` takes the newest gap, and goes no further while that has no source. The election then writes off all of the survivor's gaps. A report lists only the oldest gaps, so the controller may never see the one that blocks.

**Fix.** A source that cannot serve a request says which run of offsets it lacks. What all lack is passed over, and a replica counts as without a source only once a *sweep* has come to all its gaps. A source that says nothing, as one of level 6 does, counts as lacking everything.
An election waits while the survivor, or a replica that goes further, lacks records of a running replica that it has not asked in vain. Each candidate names those that it has asked. `lacks_source` alone would still be true for a second after another replica has returned.

**Wrong guess.** One shared gap did not show it, since the other lanes got past that. The story has more of them than a replica has lanes.

**Cost.** `elect-unclean` says to try again for as long as those records are being fetched. A replica with many gaps that nobody can fill asks once for each in every sweep.

**Tests.** `an_unclean_election_gives_up_only_what_no_running_replica_has`, `an_unclean_election_waits_until_a_replica_that_has_just_returned_has_been_asked`, `an_unclean_election_is_held_although_the_reports_have_no_room_for_the_shared_gap`.
