# A marker that was given up stays on a follower that had kept its header, so `hawser verify` fails

Status: fixed, wrong answer

Fixed. Replicas differ, but no consumer was shown a wrong record. Found by a tester of the core, with real processes.

**How it shows.** One transaction marker is corrupt on every replica. The leader has lost its header too, and a follower has not. After `hawser elect-unclean --accept-loss`, only that follower has the marker.
`hawser verify` reports the offset for as long as the marker is kept, while `hawser status` says that the cluster is healthy.

**Cause.** A disk that stores an empty chunk makes the markers in its range again from the corrupt headers that it has (`plan` in `maintenance/fill.rs`). So the follower adds one to the chunk with which the leader wrote the range off, and the leader no longer has a gap to fill with it.

**Fix.** Every reader makes a marker again from its header, so its corrupt body opens no gap, and the other replicas repair from it. A disk adds nothing to the chunk that it is given. [Why.](../marks-of-damage.md)

**Tests.** `a_marker_whose_header_only_a_follower_has_kept_returns_to_all_replicas`.
