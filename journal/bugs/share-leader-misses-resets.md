# A leader did not learn of a reset or a deletion, nor a new coordinator of its locks

Status: fixed, wrong answer

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** A reset group got nothing until the next write. A deleted group kept the cluster degraded. A new coordinator showed no records in flight.

**Cause.** A queue synced only when it changed.

**Fix.** One with locks or letters syncs every 3 s, and any other at a fetch that finds its last sync that old.

**Cost.** A message for each such queue every 3 s, which writes nothing. A letter can still be written in the 3 s after a deletion.

**Test.** The first three stories of `shares/stale.rs`.
