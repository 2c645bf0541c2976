# An offset is used again if every holder's last write is damaged, and its outline is cut short or deleted

Open. A wrong answer. What is left of [damage at the end of both files](damaged-outline-hides-a-damaged-end.md). A fix is left to try for an outline that lacks two or more frames. Two are left to try for all of it, and each would cost every write or every blackout.

**How it shows.** A record is acknowledged, and its holders crash before they write again. On each, that group commit is damaged or blank, and the outline has lost its length: it is cut short or deleted.
Every disk reopens shorter and reports nothing, and the next record gets the same offset. So it may if the last intact frame of the outline lies before group commits that were never given one, as on a disk that has been full.

**No recovery can see all of it.** With the group commit blank and the outline cut by one frame, the disk is byte for byte what it was before the write, which the test checks. A plain crash leaves the same.
An election could skip offsets whenever every holder has crashed, but then every blackout would.
A third copy on the disk would only add a third file to the case. The controllers note each disk's count of writes every 2 s, which catches any earlier write. To catch the last, every write would have to wait for them, and would stop when they do.

An outline that lacks two or more frames does show damage, though not that the journal has lost anything. To report that would make an only replica skip offsets for the loss of a file that it did not need, so it was not built.

**What limits the harm.** It takes a crash and two different faults on every holder, one of them in the file system's own metadata. One holder without them leads, or makes the leader skip offsets.

**Tests.** `a_blank_end_of_the_journal_is_reported_though_its_outline_is_cut_short` and `nor_does_it_if_every_outline_is_deleted` are expected to fail. The simulator excuses the disk, but not the offset, in `checks/traces.rs`.

**Review.** The argument holds for a cut of exactly one frame, and only for what a disk can report. It does not show that no fix is possible, and none has been built. A deleted outline can be seen,
and a needless skip is a cost, not a reason to leave it. The simulator's excuse did not apply once recovery had written over the lost group commit. It does now: see
`one_holder_whose_last_write_and_outline_are_lost_gives_its_offset_to_no_other_record`.
