# A marker that was given up stays on a follower that had kept its header, so `hawser verify` fails

Open. Replicas differ, but no consumer was shown a wrong record. Found by a tester of the core, with real processes.

**How it shows.** One transaction marker is corrupt on every replica. The leader has lost its header too, and a follower has not. After `hawser elect-unclean --accept-loss`, only that follower has the marker.
`hawser verify` reports the offset for as long as the marker is kept, while `hawser status` says that the cluster is healthy.

**Cause.** A disk that stores an empty chunk makes the markers in its range again from the corrupt headers that it has (`plan` in `maintenance/fill.rs`). So the follower adds one to the chunk with which the leader wrote the range off, and the leader no longer has a gap to fill with it.

**Fix.** None has been built. If only the leader made markers again, the last copy of this one would be discarded, and replicas would still differ if a leader died before the others had copied what it made.
What is left to try is for a replica to make a corrupt marker again as soon as it finds it, so that the others repair from it and nothing is given up. That must not bring back a marker that has been purged.

**Tests.** `a_marker_whose_header_only_a_follower_has_kept_is_on_all_replicas_or_none` is expected to fail.
