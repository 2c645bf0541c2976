# Bugs found by storage's own tests

Date: 2027-01-04. Status: a record of what was found.

The model test gives a disk random commands, runs its lanes inside one another's I/O, cuts the power at any
operation, and compares all that it says with a plain reference.

| Found by | Bug | Mend |
|---|---|---|
| model, seed 1386 | A fill that was queued for a deleted copy was stored in a new copy with the same id | A fill remembers the disk's position when it was given |
| model, seed 1547 | A power loss during labelling left the draft checkpoint behind for good | The folder is synced before the twin is made |
| model, seed 51 | Upkeep never came to rest. A copy whose state was replaced during a flush stayed in the backlog, but left the list of those to flush | Any copy with a backlog is listed |
| the full-disk story | Upkeep created a segment, found no room, removed it, and took the removal for new room. The test reached 97 GB before it was stopped | After a refusal it waits for the next tick. Tests now fail a disk that never rests |
| the same story | A trim waited behind the limit on memory, although it adds nothing to it | Only writes with batches wait |

One was found by reading: recovery could number a new segment like one that a later part of the journal names. Those
that the journal names are now odd, and the rest even.
