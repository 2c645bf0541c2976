# Nothing starts without its space

## The problem

Work took space as it went, and coped when there was none. Five reserves had grown around that: a threshold, the journal's headroom, an `emergency` file that was lent in eighths,
a `standby` file, and slack in the checkpoints. Six bugs stayed open, two of them in plain use: [a large write blocked compaction](bugs/waiting-write-keeps-a-compacted-disk-full.md) in 5 of 8 runs,
and [a segment of 1 GiB could not be copied](bugs/full-disk-cannot-copy-a-large-segment.md) in the 64 MiB that a full disk could spare.

## The design

[storage.md](../docs/internals/storage.md#free-space) describes it. The allocator decides, and `Reserve::spend` is the one function that takes space. A grant is only a floor:
how much of the reserve and the free space together a write must leave. So no job knows which of the two it gets.

| Question | Options | Choice |
|---|---|---|
| What backs the broker's credit? | Only the reserve: exact, even against other programs. But an empty disk may take 16 MB, while one leader may have 16 MiB in flight to a follower, and one batch may have 32 MiB. Every burst on an idle disk would be refused | The reserve and the free space |
| How does a follower keep to it? | Credit in each pull. But a stream serves all the disks of a broker, so one full disk would stop the others | It drops a step that does not fit, and follows anew as a replica without space |
| Cumulative, or a window? | Cumulative credit needs a message for each refill | A window over what is not durable yet, sent when it changes by a sixteenth |
| A large compacted segment | Shrink the file while it is copied, which needs a new journal entry and readers that follow it | At most 128 MiB, and the reserve holds the largest |
| A long uncommitted tail | Move it piece by piece, which needs a new entry too | The reserve holds all uncommitted batches |
| A journal file with a corrupt batch | Sort past it: but a segment is sorted oldest first and spans eight files or more, so one gap in every eighth file would stop all. Or forget the batch, which may have no other copy | Punch holes around the batch |

## Wrong guesses

- **That trims and deletes need no longer overtake a waiting write.** Credit that rests on free space is stale for up to a tick, and a program that takes each released byte drains any reserve.
  Removing files is then the only step that needs no space, so `release_early` stays.
- **That a batch costs its own size.** It also enlarges the largest journal file and the uncommitted bytes, which the reserve must cover. With a credit of a third and the uncommitted bytes counted twice,
  the largest write left compaction no room. They now count once.
- **That credit can go down to the last byte.** The journal takes whole files, so a disk showed 27 kB of credit while the next file needed 160 kB. Two of the smallest files are now kept out of it.
- **That a lock could guard the reserve.** The model test runs one queue within another's I/O, and hung at once. The threads may now race, as two disks on one file system must anyway.
- **That a tick is soon enough to refill the reserve.** Another program then gets what each removal frees. Refilled within the removal's job, the disk sorts its whole journal although that program takes every free byte after every job.

## The size of the code

The redesign aimed at fewer kinds of file and fewer lines than `5c5b1b09` had. There are 10 kinds against 11, but 17,414 lines against 13,833, without tests (13,340 against 10,589 without comments and blank lines).
Sweeps, the pacer, holes and compaction's keys, which were built for speed, are over half of that growth. A search for repeated lines found only the forwarding of file-system calls, and a search for unused functions found none.

## A checkpoint that outgrows the reserve

A checkpoint takes about 200 bytes for each gap, and gaps can be [found after the disk has filled](bugs/gaps-keep-a-disk-full.md). No journal file was freed without a checkpoint. Only the last option was built.

| Option | |
|---|---|
| Smaller marks, or a compressed checkpoint | Only moves the limit |
| Merge neighbouring gaps | Hides intact batches, which the status would then offer to give up |
| Leave marks out of a checkpoint that does not fit | Fails once sorting has passed them, since only the mark then knows the place |
| Punch out deleted batches without a checkpoint | No recovery needs them, whatever made the checkpoint grow. It frees only whole blocks |
