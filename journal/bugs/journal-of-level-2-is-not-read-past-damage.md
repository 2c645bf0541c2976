# A bad sector costs the rest of a journal file of feature level 2 that has no outline

Status: not fixed

A limit of [the migration](../migration.md), which reports it. Lost data, if no other replica has the records. What is left of [a journal without an outline](journal-without-an-outline-is-not-mended.md). No fix is left to try. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** The previous release stops, a sector that it wrote since its last checkpoint is destroyed, and this release opens the disk. The disk is lossy, and serves nothing from the rest of that journal file.
The same happens at level 2 if the outline is damaged too. What follows the sector is kept in `*.aside` files, where `hawser disk dump --salvage` reads it.

**Cause.** Such a journal has no key. Behind a lost header nothing says where a record ends, and a record can hold the very bytes that the following group commits would have.

**Fix.** In part. Recovery follows each later file from its start, where no client's bytes can lie, so the logs go on behind a gap. It used to give up those files too.

No fix is possible for the rest of the damaged file. A disk that wrote those group commits and lost a sector, and one that lost power while it wrote a record which only holds them, have the same bytes in every file.
A test at `5c5b1b09` built both. Asking another replica gains nothing: one that has the batches repairs the disk already, and one that lacks them cannot vouch for them.
Rewriting the file with a key comes too late, since it is damaged before this release first reads it. Reading on was built, and
[took a record for the journal](record-passes-for-the-journal-behind-damage.md), which lets a client write to any replica of the disk. An upgrade that waits for a healthy cluster before each broker avoids the loss, since the other replicas then repair the disk.

**Now.** The server refuses such a disk. `hawser migrate` reads the journal up to the damage, warns, keeps that file and the later ones as `*.aside`, and marks the disk as lossy.

**Tests.** `no_bad_sector_changes_a_batch_or_loses_one_silently`.
`a_record_is_never_taken_for_the_journal_when_recovery_goes_on_in_a_later_file` cover the fix. `after_any_damage_a_disk_serves_nothing_wrong_and_every_intact_batch_can_be_salvaged` used to demand nothing beyond the end of a log that was cut short.
It now demands the later files too, and excuses only the gap that a lossy disk reports in their place. It still demands that a salvage finds them.

**Review.** The same change had stopped the search when an index is rebuilt, which cost the rest of an older file too, and had made that test excuse it. [That is undone](record-of-level-2-passes-for-frames-behind-damage.md).
Going on in a later file stands: each log begins a new segment there, so no read reaches the part that was left out.

**Second review.** Read only. That test compared every file of the two disks, apart from trailing zeros and the outlines, which the previous release does not write. So no recovery can both serve those batches and refuse the forgery.
