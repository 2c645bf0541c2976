# A repair gets far less than its 16 MB/s on a busy machine, if journal files are small

Open. It costs time, and no data. Found by the check of the promises (P14).

**How it showed.** In `cold-history` with seed 21323376, on a machine with about twice as many runnable threads as cores, a replica of about 450 MB was rebuilt in 65 s. That is 7 MB/s. With another seed it took 10 s. The scenario sets `storage.journal_file_bytes` to 2 MiB.

**Cause.** Two things together:

1. The disk's pacer takes group commits that are repeatedly 10 ms late for a device at its limit. It cannot tell a thread that waits for a processor from one that waits for the device. It then lowers its ceiling, and backfill is left with its least share of 16 MB/s.
2. That share is charged 192 KiB for each fsync, and a fill fsyncs after every piece. With nothing to spare, a piece is a 64th of a journal file, or one batch if that is larger. By default that is 1 MiB, and leaves 13.5 MB/s for records. With journal files of 2 MiB it is 32 KiB, and leaves 2.3 MB/s. Disks under 4 GiB get smaller journal files without being asked.

The test shows the second. The first is read from the code: the pacer logs nothing, so the run's logs do not prove that it was at its floor.

**What is left to try.** Give fills a least piece that does not shrink with the journal's files, or charge their share for bytes alone. Either takes more from live writes on a device that really is at its limit, which has not been measured. Until then, keep the default size of journal files.

**Tests.** `the_least_rate_of_a_repair_does_not_depend_on_the_size_of_journal_files` is expected to fail.
