# Uptime

Date: 2027-01-05. Status: current. It supersedes [cluster time](cluster-time.md).

## The problem

The first cluster time followed the wall clocks in the end, slowly while a controller ran and by up to five minutes at each takeover. Whatever follows
the clocks can be led by them: seven simulator campaigns failed in that module, and an outside review deleted records 7 s after they were written.

## The design

The cluster time now begins at the date of the founding, and advances only with the active controller's monotonic clock.

| choice | why |
|---|---|
| The existing stamps are in this time, and no second stamp is added | A batch's append time already survives replication, backfill, compaction and moves, and producers and segments take theirs from it. No broker's file changes, so level 2 is as safe as level 3. Old data is dated at or after the note that the count goes on from, so it is late by at most the minute between two old notes |
| Clients see dates | Kafka's fields in the internal topics hold dates too. Their record's timestamp, less its batch's append time, turns them back into stamps |
| A note each second, and ages count at most 2 s beyond a committed one | The next controller goes on from that note, and allows no stamp within those 2 s. So it does not matter which controller a broker last heard |
| Brokers do not carry ages forward, and a new controller does not ask them what time it is | Either would let the time move forward under stamps that were already made |
| A broker that finds its monotonic clock behind reports by how much | It cannot know beforehand. Every earlier stamp then counts as that much later. Only the longest suspension and the latest are kept, as one |
| A stamp that a former leader made since its time was last confirmed counts from the start of the next leader | A broker whose clock stood still, and which wrote and died, leaves the same disks as one that wrote first and was down afterwards. The gap is kept for each partition, so a broker's downtime delays no partition that failed over |
| A count that begins again, because the notes are lost, counts nothing as older than its beginning | It begins at the date, which is ahead of the old count by every outage |
| `hawser trust-clocks` adds an outage to the stamps before it, and does not move the time | What was written since may have been dated by clocks that were behind. A leap under a running controller is no outage, and cannot be added |
| A disk dates a stamp from the future by when it first saw it | Otherwise a segment that the old build stamped ten years ahead would stop retention for ten years |

We also weighed a time that follows the clocks forward at once, with a table of its leaps. Its stamps would stay near the date. But one leap of ten years
would leave it ahead for good, and level 2 has no place for the table.

## What it costs

- A record that is dated in the past is kept for a whole retention from its append, where Kafka would delete it at once.
- An outage of the controllers delays expiry by its length, and each change of controller by up to three seconds more.
- What a leader wrote last expires later by the time for which its partition then had no leader.
- Idle controllers write once a second, and no longer once a minute.
- The old build closes the gap between this time and the date, so [going back](../docs/runbooks/upgrade.md#going-back) after a long outage needs care.
