# A full disk can pass for damaged if its file system copies on write

Open. A wrong answer, but no loss. What is left of [a full disk that passed for damaged](full-disk-passes-for-a-cut-outline.md), and like it a regression from [the fix for a cut outline](cut-outline-hides-a-damaged-end.md). Found by its fixer, by reading.

**How it shows.** A disk is full to the last block. Its journal takes a few more group commits in the space that it had reserved, but their outline cannot grow, and the file system refuses even to write over the file `durable`.
At the next start the disk reports a damaged end, although its journal is whole. An only replica then [skips offsets](../../docs/guarantees.md#skipped-offsets).

**Cause.** `durable_end::raise` passes over a refusal for lack of space. The file stays whole, with an old position, and so claims that each later group commit was given a frame. Recovery finds fewer frames, and takes the outline for a cut one.

**Fix.** None has been tried. The disk could delete `durable` when it cannot write over it, since a missing file claims nothing. But on such a file system even that may need space.
To hold back the group commit would also hold back the trims and deletes that free the disk.

**Tests.** `nor_does_a_full_one_that_cannot_write_over_the_note_of_its_end` is expected to fail. No injected fault refuses to write in place, so it puts the file's old bytes back. It first checks that the same disk reopens whole with the new ones.
It has not been tried on a copy-on-write file system.
