# A flipped bit in one frame's header hid other batches from a salvage

Fixed. Lost data, on a disk that only `hawser disk dump --salvage` can read. Found by seed 2504 of storage's test of any damage.

**How it showed.** One flipped bit made a batch claim five offsets instead of one. The salvage gave it in place of the four intact batches that followed.

**Cause.** A salvage has no key, so it checks only bodies. Of two batches that overlapped, it kept the one that it found later, unless the other had a later leader epoch.

**Fix.** Within one epoch, a batch displaces another only if it spans no more offsets, and follows the batch or the truncation that was found before it, or is followed by the next batch.

**Cost.** A salvage may give a batch as it was before compaction, where the disk has both. It still cannot check a header, so the damaged batch itself may be given with a wrong one,
and in place of the next batch if no other follows that.

**Tests.** `no_flipped_bit_in_one_header_hides_other_batches_from_a_salvage` fails without the fix.

**Review.** The fix had a bug, which its test missed because the journal had a second copy. The intact batch behind a corrupt header seemed out of sequence too, so it was left out where that header claimed its offsets.
Being followed by the next batch now counts as well. `nor_does_it_hide_the_next_batch_where_the_disk_has_only_one_copy` failed until then.
