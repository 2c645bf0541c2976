# One flipped bit in the last replica ended its log, tore a transaction or doubled a retry

Status: fixed, lost data

Fixed. Lost data, and a wrong answer. Three of the five cases of the review's K9.

**How it showed.** With two disks lost, one bit was flipped on the third. In a batch that a checkpoint had passed before its commit was noted, it cost the 40 batches after it. In a sorted batch, a
`read_committed` consumer got half of a transaction. In a file of producer state, a retry was stored a second time.

**Cause.** Only the group commits that recovery replayed had a checksum long enough to locate a bit.

**Fix.** A frame of level 3 has a 64-bit checksum of its body. Every reader corrects one bit in the body and one in the header, and the scrub writes the correction back. The bodies of frames that were
written at level 2 cannot be corrected safely, and become a gap as before. A file of producer state also gets a second copy, so that a bad sector in it costs nothing either.

**Cost.** Four bytes for each frame. Producer state that is too large for the checkpoint is written and fsynced twice. A batch that is beyond correction takes about 10 ms for each megabyte to be found so.

**Tests.** `one_flipped_bit_in_a_batch_costs_nothing_and_two_are_found`, `one_flipped_bit_costs_neither_the_producer_state_nor_the_uncommitted_batches` and
`the_scrub_repairs_one_flipped_bit_in_place` fail without the correction of bodies. `producer_state_outlasts_the_loss_of_either_copy_and_then_of_the_other` needs the twin. `a_flipped_bit_in_any_kind_of_file_costs_nothing` tells it on a cluster. The tests that need a corrupt batch now flip two bits.

**Review.** Read, and run through 3,000 seeds of the model test, which damages state files and their twins. Nothing was found.
