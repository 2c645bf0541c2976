# A bad sector costs the rest of a journal of feature level 2 that has no outline

Open. Lost data, if no other replica has the records. What is left of [a journal without an outline](journal-without-an-outline-is-not-mended.md).

**How it shows.** The previous release stops, a sector that it wrote since its last checkpoint is destroyed, and this release opens the disk. The disk is lossy, and serves nothing after that sector, which is up to three journal files.
The same happens at level 2 if the outline is damaged too. What follows the sector is kept in `*.aside` files, where `hawser disk dump --salvage` reads it.

**Cause.** Such a journal has no key. Behind a lost header nothing says where a record ends, and a record can hold the very bytes that the following group commits would have.

**Fix.** Reading on was built, and undone for these journals, since it [took a record for the journal](record-passes-for-the-journal-behind-damage.md). No reader can tell the two apart in the rest of that file.
A later file could be followed from its start, which has not been built. An upgrade that waits for a healthy cluster before each broker avoids the loss, since the other replicas then repair the disk.

**Tests.** `a_bad_sector_in_a_journal_of_the_previous_release_costs_only_the_batch_in_it` is expected to fail.
