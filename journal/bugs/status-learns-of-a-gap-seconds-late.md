# For a few seconds after a start, the status is healthy although a partition's only replica has a gap

Open. A late answer (P48). Found by a tester of the migration.

**How it shows.** `hawser migrate` has reported a gap in a partition of one replica. Just after the start, `hawser status --wait` succeeds. Within 4 s the status is degraded.

**Cause.** Gaps are not in the metadata. A controller learns of one from a report, once the leader has asked for it in vain, and until then takes the replica for complete.

**Fix.** None has been tried. The status could call itself unsettled until every broker has reported its gaps to this controller. The upgrade runbook asks for `hawser verify` before anything is deleted.

**Test.** `the_status_shows_a_gap_of_the_only_replica_as_soon_as_a_new_controller_gives_one` is expected to fail.
