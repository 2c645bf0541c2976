# The scrub missed a journal file that was lost together with its index

Status: fixed, other

Fixed. A broken promise. The review's R13.

**How it showed.** The replicas with batches in that file went on counting as complete until somebody read or sorted them.

**Cause.** The scrub checked what the index listed, and a lost index was rebuilt as an empty one.

**Fix.** The scrub also follows the frames between the runs that the index lists, up to the file's end. If one is missing, each segment with batches in it is looked up in the indexes. What they lack becomes a gap.

**Cost.** The scrub reads the whole journal, and not only its batches.

**Tests.** `the_scrub_finds_a_journal_file_that_is_lost_together_with_its_index`, which finds no gap without the fix.
A first fix suspected only the indexes that the scrub itself had rebuilt. `damage_to_all_three_disks_costs_no_batch_that_is_intact_on_one` showed that to be too little (`SIM_SEED` 8 and 9),
and `the_scrub_finds_the_batches_that_an_index_rebuilt_by_a_reader_lacks` pins it down.

**Review.** Each file of a disk, and each pair but the two checkpoints, was cut short or deleted, in 1,568 runs of storage's test rig. Unless the disk had reported a loss
as it opened, every batch could be read after the scrub or had been reported as a gap.
