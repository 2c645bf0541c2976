# The pull protocol

Date: 2027-01-04. Status: current. First written with the code of commit 737ecc0.
The losing design is in 2215a02 ([how to build it](README.md#building-old-commits)), and ac5d4f9 removed it.
The command lines behind its figures were not recorded.

## The problem

A Kafka follower sends one fetch at a time, and its next fetch is its acknowledgement. With a sync in
that loop, a write waits for the follower's current sync, then a round trip, then another sync. One slow
disk also holds back every partition on that fetcher. And a follower that is far behind makes the leader
read its disk, in competition with live traffic, for as long as it takes to catch a moving end.

## What we built

One session for each pair of brokers (`protocol/peer/pull.rs`).

- The follower says once what it follows, with its epochs. The leader finds where the logs part in one
  round, where Kafka may need several.
- The leader sends as soon as it has appended, within the follower's credit. A pull carries only the
  copies whose durable end has moved.
- Both ends number their messages. On a gap the follower starts a new session. So the links below can
  be one-way and lossy, and need no reconnection logic that the simulator would not cover.
- A session with nothing unacknowledged is silent. We first meant to send keepalives, but with up to
  149 peers that alone would spend much of an idle broker's 1% of a core.
- The commit point rides on the next batch, or waits for the next tick. Sending it at once would make
  four messages of each append instead of two.

## Pipelined, against one fetch at a time

Commit 2215a02 has both: with `broker.one_fetch_at_a_time` a follower pulls again only when it has synced
the last feed. The fleet load on one 8-core VM, in turn, three runs each; acknowledgement waits in ms.

| disk | events/s | pipelined p50 | p99 | one at a time p50 | p99 |
|---|---|---|---|---|---|
| fast | 20,000 | 9.3, 9.5, 9.3 | 24, 22, 15 | 10.2, 10.0, 10.9 | 26, 17, 19 |
| fast | 60,000 | 11.6, 13.0, 12.9 | 48, 49, 44 | 14.8, 13.7, 16.4 | 45, 45, 55 |
| 3,000 IOPS for all 24 | 2,000 | 46, 46, 47 | 97, 96, 97 | 61, 64, 61 | 189, 185, 179 |
| 3,000 IOPS for all 24 | 6,000 | 79, 82, 76 | 342, 336, 295 | 167, 167, 173 | 651, 586, 623 |

On a fast disk pipelining gains 1 to 3 ms at the median and nothing that we can see at p99, for about 5%
more CPU: less than we expected. On a slow one it halves p99, for a quarter more CPU. We kept it; commit
ac5d4f9 removed the other.

## Memory only

The leader never reads its disk for the stream. The options, reasoned about and not both built:

| for a follower that is behind the tail | needs |
|---|---|
| read the disk into the stream, and jump only when far behind | reads that race with truncation, a second budget in the stream, a threshold, and a jump path that is rarely run |
| always jump, and backfill the gap | a snapshot and a small extra segment for each copy, after any restart under load |

We took the second. Every restart then exercises the code that moves and repairs depend on. And since
all that is uncommitted stays in memory, the disk is only ever read for records that cannot change,
which removes a whole family of Kafka's bugs (bytes truncated and refilled while being sent).

## Wrong guesses

These were caught while writing the code, before any test ran.

- Steps were first tagged with the leader's epoch. But a follower can ask twice in one epoch, as when
  its disk fills and empties, and would then take the answer to the first request for that to the second
  and truncate what it had just reported durable. Each follow now has an attempt number.
- "Join when level with the high watermark" never happens on a busy partition for a copy whose disk is a
  little slower than the others. Commit now begins to wait for a copy that is *near*, so it draws level.
- The same rule let a hung follower straight back in, since the high watermark had frozen at its last
  report. A joiner must also not be trailing now.
