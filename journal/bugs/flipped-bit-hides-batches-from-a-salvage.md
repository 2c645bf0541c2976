# A flipped bit in one frame's header hid other batches from a salvage

Status: fixed, wrong answer

Fixed. Lost data, on a disk that only `hawser disk dump --salvage` can read. Found by seed 2504 of storage's test of any damage.

**How it showed.** One flipped bit made a batch claim five offsets instead of one. The salvage gave it in place of the four intact batches that followed.

**Cause.** A salvage has no key, so it checks only bodies. Of two batches that overlapped, it kept the one that it found later, unless the other had a later leader epoch.

**Fix.** A salvage gives both. It leaves a batch out only if it is a copy, or if the journal has both its truncation and a batch in its place.

**Cost.** A salvage may give a batch both as it was before compaction and after, or beside its replacement if the truncation is lost. `hawser disk dump` says where two claim one offset. The damaged batch itself may still be given with a wrong header.

**Tests.** `no_flipped_bit_in_one_header_hides_other_batches_from_a_salvage` fails without the fix.

**Review.** The first fix kept the batch that was in sequence. It had a bug, which its test missed because the journal had a second copy. The intact batch behind a corrupt header seemed out of sequence too, so it was left out where that header claimed its offsets.
Being followed by the next batch now counts as well. `nor_does_it_hide_the_next_batch_where_the_disk_has_only_one_copy` failed until then.

**Second review.** Both rules guessed which of two batches to keep, and a corrupt header still displaced the last batch of a log, or any of an earlier leader epoch. The guess is gone.
`nor_the_last_batch_or_one_of_an_earlier_epoch` failed until then. `no_flipped_bit_in_a_truncation_or_beside_it_hides_a_batch_from_a_salvage` checks the rule that is left.

**Third review.** Read only, and no fault found. A reused journal file can show a stale truncation late, but that hides a batch only if a rival of the same or a later epoch is left.
