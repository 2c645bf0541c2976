# One sector that could not be read failed its whole disk at every opening

Status: fixed, lost data

Fixed. Lost data. The review's devices 2.

**How it showed.** With one such sector on each of three disks, no partition was served, although every record was intact twice. `hawser disk dump` stopped at it too.

**Cause.** Every error of a read failed the disk.

**Fix.** A wrapper around the file system repeats a failed read block by block, and gives zeros for a block that fails before and after the device has read another one past the page cache. The checksums do the rest.
A device that reads nothing fails as before, so an outage of a volume is not taken for corruption. A write into a part of a bad block, which the kernel refuses, first overwrites the whole block.
Brokers, controllers and `disk dump` all use it. There is no limit on the number of bad blocks, since failing the disk would give up its intact ones.

**Cost.** A bad block is read three times. A drive that takes long over each attempt is shown as stalled meanwhile.

**Tests.** `an_unreadable_sector_costs_only_the_batches_in_it_and_they_are_repaired`, `an_unreadable_sector_in_any_other_file_costs_nothing` and the controller's `an_unreadable_sector_leaves_an_older_log_and_the_evidence`
fail without the wrapper. `a_device_that_reads_nothing_has_failed_and_has_no_bad_blocks` guards the other side.

**Review.** Two bugs came of it: [a device out of reach](device-out-of-reach-passed-for-bad-sectors.md), which is fixed, and [a sector that can be read again](readable-again-sector-stays-a-gap.md), which is open.
