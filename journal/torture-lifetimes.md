# The torture checker's own account of what may be gone

Date: 2027-01-04. Status: current.

## The problem

An outside check found three ways to lose or bring back records that a thousand torture seeds had passed: a rebuilt replica of a
`compact,delete` topic deleted live records, one wrong clock deleted more, and the earliest offset went back. The checker could not have seen the first or
the last. It excused any record below a log's start, and never asked for the earliest offset. The seeds had four fixed topics, no DeleteRecords and no clock faults.

## The choice

We could have modelled the cluster's segments and predicted each start. That would repeat the code, and its mistakes. Instead
`check/lifetimes.rs` gives each acknowledged record the first moment at which it may be gone, from Kafka's documented meaning of each config:

| it may be gone | once |
|---|---|
| by time | `retention.ms` has passed since a client sent it |
| by size | records of `retention.bytes` have been sent after it, counting 256 bytes more for each |
| by request | a DeleteRecords that covers it has been sent, answered or not |
| by compaction | `min.compaction.lag.ms` has passed, and a later committed record of its key has been sent, or it was aborted |
| as a tombstone | that lag has passed and then `delete.retention.ms`, and no older record of its key is left. A partition's last record never goes |

Configs count from when they are sent. They stop counting 2 s after every broker has described later ones, and never if their request got no answer.
Time is the machine's monotonic clock, with 50 ms to spare. Producers and group offsets
may be forgotten only after their expiry, counted from their last write. Every broker is asked for every start each 20 ms, so that a record which
goes early is caught even if it is old enough by the end.

## Where a check took the system's word

| it believed | now |
|---|---|
| That whatever lay below a log's start had expired | Each start, in every answer and on every disk, is held against the lifetimes |
| That a missing tombstone or overwritten record had waited long enough | Both times are checked, in the final logs |
| That a log may end in a hole | The last record must be there |
| That a replica of a coordinator's topic has all it should, if it contradicts no other | It must start at 0, and have each key's last value that another replica has |
| That an unclean election lost only what it had to, if it said what it lost | The records that the survivor had must remain |
| That every disk is online, if no metric said otherwise | Each disk must be counted |

`hawser verify`, the ISR in the metadata and the placement of replicas were already only further demands: the disks are read and compared afterwards.
Three things are still believed. Stopped disks are opened with Hawser's own storage code, though the batches are decoded and their CRCs checked by other code. How far
a replica of a coordinator's topic must reach is not known, since coordinators write as the cluster stops. And a reader of a compacted topic is owed rows only up to the end offset that it was told.

## On the old code

The harness was built on the sources of `1129887`, since it reads stopped disks, and with that commit's answer to a very late retry. Each seed ran once:

    HAWSER_BIN=hawser-1129887 torture run --rounds 8 --seed N

| seeds | the draws | an early deletion, with a wrong clock | the earliest offset went back | a `compact,delete` topic lost old keys, with no limit in reach and no wrong clock |
|---|---|---|---|---|
| 101 to 112 | the first | 5 of 12 | 1 of 12 | none |
| 201 to 212 | with small segments | 5 of 12 | 4 of 12 | none |
| 301 to 304 | and a quick tick, as they are now | 2 of 4 | none | none |
| 403, 407, 412, 413, 449, 454 | the same | none has one | none | 2 of 6: seeds 449 and 454 |

The last six were taken from those that have the quick tick and draw neither a wrong clock nor a lowered limit on open files, since on that code
both hide other findings. Their topic configs were not looked at. In seed 449 a log start passed keys that were 24 s old, under a retention of six hours, as a new leader took over.

Of all 34 seeds, 12 also found a partition without its last record. Five never healed, with a disk or a controller out of service, as that code does after a shortage of descriptors. Four, with no wrong clock,
lost records while less than `retention.bytes` followed them. Eight passed. A seed does not fix the timing, so another run may differ.

## What it found in the new code

With every clock ten days ahead for 10 s, retention stopped for good. A segment that was begun meanwhile counted as young for ten days, and so took every later batch.
It now ends when time goes back by its age. Reading that code showed that compaction would have stopped in front of it too.
Records that are stamped `LogAppendTime` in such a leap still count as that young, and so does a segment under a `min.compaction.lag.ms`.

## Wrong guesses

- A tombstone was first excused only if its key had no record left at all. A key that is written again after compaction is turned off showed that to be a false alarm. Only older records count.
- One set of configs was first required to allow both the compaction of a tombstone and its removal. Seed 6 raised the lag after compaction had passed its tombstones, and
  shortened their retention. The lag holds back only the first pass, so that was a false alarm too.
- The first draws had no `segment.bytes` under 512 KiB. A replica is backfilled in windows of that size, so no window was ever empty. And a backfill
  here takes milliseconds, so retention, which looks once a second, almost never saw one. Most seeds now set `storage.tick` to 20 ms.
