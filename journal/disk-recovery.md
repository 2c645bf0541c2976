# Telling a torn write from rot, and recovering in bounded time

Date: 2027-01-04. Status: superseded by [recovery-table.md](recovery-table.md) and [log-structured.md](log-structured.md). First written with the code of commit 3037a43.

**Decision.** Segments are believed only for committed batches, a checkpoint is the whole catalog written twice, and
the journal checks its framing apart from its payloads. The options below were reasoned about, not built.

## The problem

A log that cuts itself at the first bad checksum turns one flipped bit into lost acknowledgements. One that refuses to
open turns it into a lost disk. And recovery must not grow with the log.

## Choices

**Is a bad round torn or rotten?** A durable mark elsewhere would say, but costs a second write for each round. Rounds
are synced one after another, so a later round's header is proof enough. That leaves the last round, which an empty
round covers once the disk has idled for a tick. On a busy disk that crashes, only peers can tell.

*Superseded in part.* That second write is now made, and [fsynced](bugs/damage-on-every-holder-reuses-an-offset.md): see [the outline](bugs/bad-sector-loses-the-rest-of-the-journal.md). It also holds the framing a second time.

**One checksum for a round, or many?** With one, any flipped bit would lose all that follows, for every copy. With 1 KiB
batches, framing is well under a tenth of a round, so most rot now costs one batch. Writing the framing twice would
remove the rest; we left that out, since a lossy disk only has to catch up.

**Kafka's CRC for the body, or our own?** Our own. A recycled journal file is full of old batches of the same size,
each with a valid CRC of its own, and a torn write could leave one just where a new one belongs.

**Truncating segments.** Only committed batches count as history, and a checkpoint carries the few uncommitted ones
itself. So truncation is a change in memory, and reads need no order with respect to writes.

**Syncs in a checkpoint.** The prototypes showed that they limit a slow disk ([storage-layout.md](storage-layout.md)).
So an index is a hint that is never synced, small saved states live in the checkpoint, and one is taken every 96 MiB.

**A reserve file for a full disk.** Not needed to open one: the journal is pre-written and checkpoints are overwritten in
place. We first thought that it was not needed at all, which was wrong. A trim that is stuck behind other writes must free
its segments, and the save that replaces them is stuck too. A crash then cost the copy its state, once in about 130,000
simulated runs. Four cures were weighed, and the last was built:

- *Never free what the state rests on.* That is up to 1 MiB a copy, which may be all that a disk of quiet copies holds.
- *Let the save overtake the stuck writes.* It may be as of an offset that only those writes reach.
- *Give up a reserve, so that they go through.* They may be far larger than any reserve, and others can take the room.
- *Keep just the headers*, which are all that recovery replays, in a file whose room is set aside. They are facts about
  committed batches, so they need no place in the journal's order, nor in the catalog.
