# A restore from a read-only store waits, although the disks have room

Status: open

Open. A stall, and a regression from [pacing a restore](restore-fills-the-disks.md). Found by a tester.

**How it shows.** The topic has a local retention, as any does whose source had set `retention.ms`. Its copy stops after 32 MiB of a partition.

**Cause.** The copy waits for its own uploads, whatever space is free.

**Done.** After 10 s the command names the configs that keep the topic on the disks, with which it ends. The pacing stays, since full disks in plain use were worse.

**Not tried.** Waiting only once a replica's disk is short of space. The leader does not know how much its followers have.

**Test.** `a_restore_that_fits_the_disks_ends_while_the_store_takes_no_uploads` is expected to fail.
