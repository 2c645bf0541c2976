# A sector of the journal that works again is not read if its file's index was rebuilt meanwhile

Open. Lost data, if no other replica has the batches. Found by reading.

**How it shows.** A sector of a sealed journal file cannot be read, and that file's index is lost too. The sector later works again, but its batches stay missing.

**Cause.** A gap is [tried again](readable-again-sector-stays-a-gap.md) through the file's index, and one that was rebuilt while the sector was bad does not list its batches.

**Fix.** None has been tried. An index that was built past damage could be built again whenever one of its file's gaps is tried.

**Tests.** `a_sector_that_can_be_read_again_costs_nothing_although_its_index_was_rebuilt` is expected to fail.
