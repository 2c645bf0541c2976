# A repair got far less than its 16 MB/s on a busy machine, if journal files were small

Status: fixed, other

Fixed. It cost time, and no data. Found by the check of the promises (P14).

**How it showed.** In `cold-history` with seed 21323376, on a machine with about twice as many runnable threads as cores, a replica of about 450 MB was rebuilt in 65 s. That is 7 MB/s. With another seed it took 10 s. The scenario sets `storage.journal_file_bytes` to 2 MiB.

**Cause.** Two things together:

1. The disk's pacer takes group commits that are repeatedly 10 ms late for a device at its limit. It cannot tell a thread that waits for a processor from one that waits for the device. It then lowers its ceiling, and backfill is left with its least share of 16 MB/s.
2. That share is charged 192 KiB for each fsync, and a fill fsyncs after every piece. With nothing to spare, a piece was a 64th of a journal file, or one batch if that was larger. By default that is 1 MiB, and leaves 13.5 MB/s for records. With journal files of 2 MiB it was 32 KiB, and left 2.3 MB/s. Disks under 4 GiB get smaller journal files without being asked.

The test shows the second. The first is read from the code: the pacer logs nothing, so the run's logs do not prove that it was at its floor.

**Fix.** A fill's piece is at least 1 MiB, whatever the size of journal files. The pacer can still mistake a busy machine for a slow device, and a repair then gets its least share.

**Cost.** A disk with small journal files now gives a repair as much of a saturated device as a disk with the default does. What that costs live writes was not measured.

**Tests.** `the_least_rate_of_a_repair_does_not_depend_on_the_size_of_journal_files` was expected to fail, and passes. `cold-history` was not run again on an overloaded machine.

**Review.** Nothing changes with the default size of journal files. `cold-history` passed with another seed on a machine with four times as many runnable threads as cores. The test computes the rate from the size of a piece, and would not notice if fills stopped using that size.
