# In data of feature level 2, a record can pass for the frames behind its own corrupt header

Open. Security and a wrong answer. What [a fix](record-passes-for-frames.md) has left.

**How it shows.** A client that knows a disk's id writes a record whose value is a row of frames, while the disk is at level 2. Later the header of that record's frame is corrupted, by more than one bit.
Reads of the following offsets then return the forged batches, as if they were intact.

**Cause.** Nothing else says where that record ends, so the reader searches for the next frame, and without a key anyone can compute a frame's tag. The same happens in a sealed journal file that has lost its index and its outline,
and, by reading, in `hawser disk dump --salvage`. Raising the level does not rewrite what is stored, so the risk lasts until that expires.

**Fix.** None yet. Not searching would give up the rest of the segment's file for each corrupt header, which is a loss where no other replica has it. Rewriting old segments with the key has not been built.

**Tests.** `a_record_of_level_2_is_never_taken_for_the_frames_behind_a_corrupt_header` and `a_record_of_level_2_is_never_taken_for_frames_when_an_index_is_rebuilt` are expected to fail.
`a_record_is_never_taken_for_the_frames_behind_a_corrupt_header` is the first at level 3, and passes.
