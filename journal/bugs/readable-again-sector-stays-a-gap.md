# Batches stay missing although their sector can be read again

Open. Lost data, if no other replica has them. Found by a reviewer of the fix for [unreadable sectors](unreadable-sector-failed-its-disk.md), which caused it.

**How it shows.** A sector returns `EIO` three times in a row while the device reads other files, and later it works again. Its batches have become a gap by then. Another replica fills that gap, but the last replica
does not serve them again. `hawser disk dump --salvage` still reads them, unless their whole segment was unreadable: such a file is removed.

**Cause.** An unreadable sector is passed on as zeros, so nothing above the file system can tell it from corruption. A gap is recorded in the checkpoint, and is never read again.

**Fix.** None has been built. The catalog would have to remember where a gap's bytes lay, and keep their file, so that the scrub could try them again. The fix that caused this stays: before it, every bad sector that lasted
took its whole disk away for good.

**Tests.** `a_sector_that_can_be_read_again_costs_nothing` is expected to fail.
