# The scrub missed a journal file that was lost together with its index

Fixed. A broken promise. The review's R13.

**How it showed.** The replicas with batches in that file went on counting as complete until somebody read or sorted them.

**Cause.** The scrub checked what the index listed, and a lost index was rebuilt as an empty one.

**Fix.** If a sealed file is shorter than the catalog says, or the scrub has to rebuild its index, each segment with batches in it is looked up in the indexes. What they lack becomes a gap.

**Cost.** None on a sound disk. If a reader has already rebuilt the index of a file that was blanked and kept its size, the other replicas' gaps still show only when they are read or sorted.

**Tests.** `the_scrub_finds_a_journal_file_that_is_lost_together_with_its_index`, which finds no gap without the fix.
