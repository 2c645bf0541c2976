# In data of feature level 2, a record can pass for the frames behind its own corrupt header

Status: fixed, security

Fixed by [the migration](../migration.md), which gives every frame a key and never reads behind a corrupt header. Security and a wrong answer. What [a fix](record-passes-for-frames.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** A client that knows a disk's id writes a batch of several records, one of which is a row of frames, while the disk is at level 2. Later the header of that batch's frame is corrupted, by more than one bit.
Reads of that batch's later offsets, and of other batches whose headers the same damage has destroyed, then return the forged batches. It used to be any offsets that followed.
In a sealed journal file whose index is lost as well, it can still be any offsets of any replica that has batches in that file or around it.

**Cause.** Nothing else says where that record ends, so the reader searches for the next frame, and without a key anyone can compute a frame's tag. Raising the level does not rewrite what is stored, so the risk lasts until that expires.

**An earlier fix, in part.** A record cannot hide the real frames from a search. So a reader now looks at all frames in the 4 MiB behind the damage, and passes over those that share bytes with another, or offsets with a later one.
A batch that has survived is therefore not replaced, unless the forger's batch is larger than that, or a second header is destroyed in it. The rebuilding of an index and `hawser disk dump --salvage` search as before.
Comparing would not do for an index, since the real batch may lie in another file.

No reader of one disk can do the rest. Take two honest batches, and a forger's batch with the same offsets that holds the second one's frame. Once the first header is destroyed, the two files can be equal byte for byte.
Serving the second batch is then wrong on one disk, and not serving it loses the rest of a segment, on the other, to each bad sector.

Asking other replicas first was built for disks that have reached level 3, and not kept. A reader made a gap of all that followed the corrupt header, and only [the later attempt at that gap](readable-again-sector-stays-a-gap.md) searched it.
The forged batch was then served from that attempt on, unless a repair came first. The attempt comes after 20 s, and a repair fetches the newest offsets first, so it reaches the forged ones last. Waiting longer keeps intact batches from readers for longer,
and meanwhile `hawser status` would advise giving them all up if no other replica had them. A search that waits for ever loses them. So where no other replica has those offsets, no fix is possible.

The same holds for an index that is rebuilt. A journal file with an honest batch and then other replicas' frames, and one with a single forger's batch that holds those frames, can be equal once the first header is destroyed.
Not searching there was tried too, and undone: see the review. Only a secret tells the two apart, and the release that wrote these files had none.

Rewriting old files with the key would end the risk sooner than retention does, and has not been built. It would write each upgraded disk once more, and could do nothing for a header that is corrupt by then, nor at level 2.

**Cost.** Each read that meets a corrupt header of level 2 searches up to 4 MiB. A forger can widen that gap to the end of the segment's file, which other replicas then repair.

**Tests.** `frames_that_a_record_could_hold_are_never_taken_from_behind_a_lost_header`. On the new format,
`no_damage_to_its_file_lets_a_record_replace_another` draws the frames and the damage from a seed.

**Review.** No way past the comparison was found, by reading, beyond those named above. The fix had also stopped the search for a rebuilt index, and that is undone. It turned each bad sector in a file without an index into the loss of
the rest of that file, for all replicas, and a full disk had no space to set those batches aside. A forgery takes the same two faults, an attacker, and damage at one exact header.
`a_bad_sector_in_a_journal_file_that_has_lost_its_index_costs_only_the_batch_in_it` failed until then. The test that draws from a seed therefore spares the index at level 2.
