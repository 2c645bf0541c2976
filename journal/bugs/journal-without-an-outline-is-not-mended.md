# A bad sector still costs the rest of a journal that the previous release wrote last

Open. Lost data, if no other replica has the records. Found by a reviewer of the fix for [bad sectors in the journal](bad-sector-loses-the-rest-of-the-journal.md).

**How it shows.** The previous release stops, a sector that it wrote since its last checkpoint is destroyed, and this release opens the disk. The disk is lossy, and serves nothing after that sector. With that on all three disks, a partition
stayed offline. It concerns one opening in a disk's life, and at most the last three journal files. What follows the sector is kept in `*.aside` files, where `hawser disk dump --salvage` reads it.

**Cause.** The previous release kept no outlines, so the sector had the only copy of its entries. They may have truncated a log, deleted a replica or adopted an epoch, and nothing else says so.

**Fix.** None has been built. Recovery could take the later batches as history behind a gap, for each replica whose later entries show them to be committed, and report the disk as lossy even so. An upgrade that waits for a healthy cluster before
each broker avoids the loss, since the other replicas then repair the disk.

**Tests.** `a_bad_sector_in_a_journal_of_the_previous_release_costs_only_the_batch_in_it` is expected to fail.
