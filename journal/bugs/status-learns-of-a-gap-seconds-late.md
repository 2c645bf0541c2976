# For a few seconds after a start, the status is healthy although a partition's only replica has a gap

Status: fixed, wrong answer

Fixed. A late answer (P48). Found by a tester of the migration.

**How it shows.** `hawser migrate` has reported a gap in a partition of one replica. Just after the start, `hawser status --wait` succeeds. Within 4 s the status is degraded.

**Cause.** Gaps are not in the metadata. A controller learns of one from a report, once the leader has asked for it in vain, and until then takes the replica for complete.

**Fix.** A status is provisional until every disk that holds replicas has been heard for 2 s in its present session, and while a leader is still asking for a gap. `hawser status` asks again
rather than call such a cluster healthy: for 5 s, or as long as `--wait` says. After that it says that gaps are still being checked. The console and the metrics do not wait.

**Test.** `the_status_shows_a_gap_of_the_only_replica_as_soon_as_a_new_controller_gives_a_final_one`.
