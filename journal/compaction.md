# Compaction on which copies cannot disagree

Date: 2027-01-04. Status: current. First written with the code of commit 3037a43.

**Decision.** The leader sets a common goal, each copy compacts itself, and tombstones go only when every member is
clean past them. Safety rests on marks that travel with the data, not on the leader's word. The other options were
reasoned about, not built.

## The problem

If a tombstone is dropped while some copy still has the value, that copy keeps the key for ever. Hawser makes this
easier to hit than Kafka does, because a copy backfills ranges from any peer, in any order, and may return on an old
disk.

## Options

- **Backfill from one source.** The source can die, and it compacts between chunks, so it is not one source after all.
- **A horizon from the leader, alone.** Enough until a disk is put back to before the horizon, or a rotted range is
  repaired from a copy that is behind.
- **Ship the leader's compacted segments.** Identical copies, but the whole log crosses the network on each pass.
- **Marks on each copy and each chunk** (chosen): how far it is clean, and how far it has purged. Pieces fit together
  if each is clean as far as any has purged. The horizon then only keeps copies from having to fetch again.

## What came up on the way

- A commit marker may go only when its records are gone from *every* copy, or a coordinator that loads a mixture sees
  a transaction that never ends. So a purge waits until all have reached the same goal, and [faster copies pause for that](bugs/slow-replica-starves-purges.md).
- A tombstone's age cannot count from its append. One that is compacted late would vanish a moment after the value
  that a reader had just seen. It counts from when all copies were clean.
- Each goal needs [a controller's word](bugs/cut-off-replicas-compact-by-old-settings.md) that the settings are current. The followers' word is as stale as the leader's.
- A reader must not be told of an aborted transaction whose marker is purged, or it hides that producer's later records.
- Keys are held as 128-bit keyed digests. Whole keys would fit several times fewer in a pass, and each pass rewrites the
  log up to its end.

## Seen to work

With kcat, 3 million records over 1 million keys and then 500,000 tombstones came down to 500,000 records on all three
copies, which `hawser verify` found to agree. The brokers peaked at 111 to 130 MB. In the simulator one topic in six is
compacted; its first 2,092 seeds made 176,813 passes. Four failed the new checks. The one that we traced had dropped
an aborted record before any disk knew that its marker was committed; a copy now tells its disk first, and 2,000 seeds
showed no more of them.
