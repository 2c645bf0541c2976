# Recovery is a table, and the journal ends in a mark

2027-01-08. Current. It replaces the inferences of [disk-recovery.md](disk-recovery.md).

## The problem

Recovery must tell a torn last write, which may be dropped, from an acknowledged one that was damaged. The evidence was the length of the outline. An outline that grows can lack space,
so the file `durable` stood in for it, which could lack space too. Four bugs came from that, and [one stayed open](bugs/cut-outline-hides-a-damaged-end.md). Appending also made the second fsync the dearer one.

## The options

With files of a fixed size, something else must say how far the journal went.

| Evidence | Cost of a group commit | Why not |
|---|---|---|
| None: a missing frame in the outline means "never acknowledged" | | Two blank blocks lose an acknowledged write unseen. The length had caught that |
| An end mark in the outline only | 35 bytes | A power loss can tear that mark. So a lost mark must pass after an intact group commit, and the same two blank blocks go unseen |
| A counter in two fixed slots of the outline | a third write | Rented volumes count operations |
| **An end mark in both files** | one more block in the same write | chosen |

The files are written in turn, so one mark is always durable, and an acknowledgement comes only once both are replaced. Recovery then looks for proof that the journal is whole, and no longer for traces of a loss.
Damage destroys bytes and cannot make that proof. Only a rollback of a file to its earlier bytes can. Recovery needs no note of its own either: until it writes a mark, a second recovery finds the same.

**One file or two.** An outline in a distant part of its journal file needs no second allocation, and allows one fsync. But a journal file that is deleted or emptied would take its outline along, and
the disk would be lossy where today it has only gaps. So there are two for now. An outline is needed for three journal files, its frames are tagged by their position in it, and a journal file's first block
is an empty group commit. A later feature level can say there that the outline lies in the same file, with no migration. With one fsync both marks can be torn at once, so that needs marks in alternating places, and new rows.

**Sizes.** Files of 64 MiB would cost an idle disk that much. So each is four times what the last took, from 1 MiB, and a burst reaches the full size after three files. The outline gets twice the share that the last one used,
since that ranges from nearly nothing with large batches to everything with saved producer state. A file that is sealed far from full is cut, or an unsorted journal would take four times its contents. Its end is in the catalog by then.

## What it costs

One broker took 1,500 writes of 1 kB, one at a time, on ext4 without a journal, on a busy 32-core machine. In three runs each, in turns, the median was 0.69, 0.63 and 0.64 ms at `5c5b1b09`, and 0.59, 0.67 and 0.58 ms at `b4cdcdca`.
Each write dirtied 12.7 kB, from 8.5: that is the block with the mark. Capped volumes and high rates were not measured.

## A wrong guess

I had argued that a group commit's own mark is durable whenever the group commit is. The model test refuted it at once: a power loss can keep every sector of the write but the mark's.
So the outline's mark also counts for the position behind one intact group commit.

## What changed for a broker

- Damage to the last group commit alone is no longer a damaged end of the whole disk. The replicas that it hits have a gap or a lost tail, as anywhere else, so `Recovered::cut` is gone.
- A last file that is gone with its outline is a damaged end. It had made the disk lossy, by its length.
- An idle journal and a recovery no longer write an empty group commit.

## Sorting on busy cores

The checker's `sorting-power-cut` twice found a disk that did not sort for 30 s, both times on overloaded cores. The fixed-size journal is not the cause.
`5c5b1b09` and the new build ran side by side on the same four cores, in memory, with that scenario's settings and flood for 30 s and no fault:

| busy loops on those cores | MB sorted of about 450, `5c5b1b09` | the new journal |
|---|---|---|
| 8, one run | 425 | 403 |
| 20, four runs | 125, 40, 36, 30 | 203, 75, 79, 38 |

The likely cause, from reading alone: the pacer takes a group commit that waited 10 ms for a core for a stalled device, and sorting gets only spare bandwidth.
