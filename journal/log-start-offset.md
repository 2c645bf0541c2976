# The log start offset is committed by the controller

Date: 2027-01-04. Status: current.

## The problem

An outside check lost live records of a `compact,delete` topic after a disk loss, and saw the earliest offset go back after `kill -9`.
Both came from the same design: any replica could move its own start, and the largest start won.

| what went wrong | why |
|---|---|
| A rebuilt replica expired records that were seconds old | Backfill goes newest first. A range that compaction had emptied became a segment dated at the beginning of time, and expired with the gap before it |
| It did so long after the gap had closed | A follower kept its disk's last verdict, and applied it when it next led |
| A replica that was cut off deleted by a retention that had been raised | It judged by its own metadata. When it returned, the leader adopted its start |
| `retention.bytes` kept too little | File sizes counted, with the padding of each backfilled chunk, and in full for a segment that had been partly replaced |
| The earliest offset went back after a crash | Clients were told the start that the leader had in memory |
| It went back after a failover (seed 70107385) | A joiner had to reach the least start among the electable replicas. One that had just stopped counted as 0, so a joiner at 11 was admitted after clients had been told 19 |

`hawser-sim replay 70107385 --log debug` at `1129887` shows the last. The third and fourth were found by reading, and then reproduced.

## Options

These were compared by reasoning. Only the last was built, and its cost to the controller was [measured later](bugs-hunt-deletion.md#the-cost-of-log-start-offsets).

- **Commit it like the high watermark, and free records when it is proposed.** A restarted leader cannot tell whether the start on its
  disk was committed, and no longer has the records before it. While an electable replica is down it can then neither name an earliest
  offset nor call a fetch out of range.
- **The same, but free records only once it is committed.** A disk whose journal is used up cannot record the proposal, so it could never
  free the space that it needs to record anything.
- **Commit it in the metadata.** Chosen.

The leader proposes an offset, with its epoch and, for retention, the limits that it judged by. The controller refuses if either is out of date.
Replicas trim when the metadata or their leader tells them. A replica learns that it leads from the same metadata, so it knows every start that a
client was told, whatever its disk has recorded. A full disk may free records early and crash: the metadata says that they are deleted, not missing.

This removed three of a log's four starts, the start in a follower's progress, the check on joiners, the rule that the leader's disk trims last,
the kept verdict, and a full follower's trimming by itself. Neither other option protects against a leader with outdated settings.

## The price

- Nothing is deleted while the controllers have no quorum. Compaction goes on, but purges no tombstones.
- The controllers must be able to commit on a full file system. At first [they could not](bugs-hunt-deletion.md).
- Each advance is one small metadata record. A broker has one request open at a time, which carries all of its proposals,
  and the controller commits them at most every 50 ms.
- A full replica of a partition that had no leader freed nothing by retention. [Now it proposes the start itself](bugs/offline-partition-keeps-expired-records.md).

The start carries the epoch of the leader that proposed it. After an unclean election the log may end before the start, and new records then
take offsets below it. Their later epoch protects them. From feature level 3 on those offsets are skipped, and [the start stays where it was](bugs/unclean-election-takes-earliest-offset-back.md).

## Compaction

Its verdict is no longer kept either: a leader acts on it once its leadership is confirmed, or drops it. Each replica purges tombstones by its own
timer, so it first confirms with the controller that `delete.retention.ms` has not been raised.

Kafka's cleaner never touches the active segment, and a segment is rolled by an append, so the last record stays. Faust relies on that: it recovers a
table until it has been given the record at the high watermark minus one. We do compact the last segment, so that an idle partition meets
`max.compaction.lag.ms`. So a purge now spares the last record, and the goal stays out of an aborted transaction whose marker ends the log.
Stopping every goal before the last batch would have been simpler, but a final tombstone would then never have removed its key's value.
