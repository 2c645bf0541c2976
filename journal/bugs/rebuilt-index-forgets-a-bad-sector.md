# A sector of the journal that worked again was not read if its file's index was rebuilt meanwhile

Status: fixed, lost data

Fixed. Lost data, if no other replica had the batches. Found by reading.

**How it showed.** A sector of a sealed journal file could not be read, and that file's index was lost too. The sector later worked again, but its batches stayed missing.

**Cause.** A gap is [tried again](readable-again-sector-stays-a-gap.md) through the file's index, and one that was rebuilt while the sector was bad does not list its batches.
If only such an index showed the loss, and the segment lay in several journal files, the gap's place was not even remembered.

**Fix.** An attempt that meets batches which the index does not list scans the file anew, piece by piece, and goes by the result. That never replaces the index, since another sector may be bad by now.
A loss that only an index shows is remembered in each file from that of the batch before it to that of the batch after it.

**Cost.** While such a gap lasts, each round reads those journal files whole, at least once an hour, and they are not freed. No format changes.

**Tests.** `a_sector_that_can_be_read_again_costs_nothing_although_its_index_was_rebuilt` was an expected failure. `nor_does_one_whose_loss_only_the_rebuilt_index_has_shown` is new.

**Review.** Not broken, on a real broker. Up to eight sectors of sealed files were unreadable while all indexes were gone, with and without sorting and a crash meanwhile. In six runs every record came back. The build before the fix kept gaps.
