# Two bad sectors in one file could take its disk offline

Status: fixed, other

It lost nothing. Seed 116 of the storage model's `lost_blocks_and_files_are_never_served_and_never_hidden` met it, once other changes had altered that seed's course. The scrub mended a state file from its twin, and the disk failed with an I/O error.

**Cause.** A write that begins or ends in a bad block first overwrites that block whole, and then cuts the file back to its size. It did that even if the file had not grown, and a cut reads the last block, which was bad too.

**Fix.** The file is cut only if the block reached beyond its end.

**Test.** That seed, and `it_does_so_although_the_last_block_is_bad_too` in `storage/fs/bad_sectors.rs`.
