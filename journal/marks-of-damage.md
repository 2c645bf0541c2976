# Damage is marked, and a read clears the mark

Date: 2027-01-08. Status: current.

**Problem.** Five open bugs lost or hid records that were intact. A disk remembered where a corrupt batch lay, but closed the gap only by storing the batch anew,
which a full disk refuses. It forgot the place when the compaction marks changed, and a missing journal file's size at a start. And `remove-broker` took "no damage reported" for "no damage".

## On the disk

| option | |
|---|---|
| leave the extents whole, and lay a set of damaged offsets over them | Only reasoned about. Sorting must free a journal file that has a bad batch, so the batch needs a place apart from its segment anyway |
| journal each mark and each clearing | Only reasoned about. A full disk could do neither, and a crash before the report would still lose the mark |
| a successful read gives the range back to its place, in the catalog alone | Used. A crash before the next checkpoint brings the mark back, and the first round of rereading clears it again |

A crash before the next checkpoint used to forget a mark that had been reported. Holding the report for that checkpoint would put the repair off by seconds on a slow disk.
And the journal cannot hold the mark itself, since replay gives segments other ids and undoes their sorting. So it holds only the offsets, which recovery reads again.

A mark is narrowed whenever some of its offsets are stored. So what it covers is exactly what the log would hold without the damage, and compaction need not drop it.
Rounds of rereading are eight seconds apart, or eight times as long as one takes. They used to back off to an hour, during which the status offered to give up an intact record.
A marker's body holds nothing that its header does not, so readers make it again, and a fill stores only what it is given.

**Cost.** A batch in a segment's file stays on the sector that once failed. If that fails again, it is marked again.

## Between replicas

A replica that has purged tombstones refuses chunks from one that has not been compacted so far. Compaction marks for each range would cure that, with a new stored format (only reasoned about).
Instead the disk takes one batch of a refused chunk if it has the header of the batch that it lost. Without that header, nothing can show that the batch brings no deleted key back, so an operator decides.

**Wrong guess.** That the story of that bug showed two replicas refusing one another. In fact the stale one believed the other complete, and discarded the only intact copy of a batch.
It now tries the repair in place first. If it has lost the header, it [tests the source](bugs/stale-replica-discards-for-a-damaged-source.md) before it discards anything.

## Removing a broker

No report can cover damage that nobody has read, but a rebuild reads everything. Keeping the broker registered until then would need a new state in every rule that counts brokers.
Its replicas stay listed until they are rebuilt anyway. So that is what "under removal" means, and nothing new is stored.

## Sets of offsets

Five copies became `OffsetSet`. `rangemap` was not used, since its callers and the messages need sorted slices.
