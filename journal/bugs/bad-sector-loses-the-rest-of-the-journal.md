# One bad sector in the journal lost all that followed it

Status: fixed, lost data

Fixed. Lost data. The review's K3, and the cut and the full disk under "Seen, and admitted" in its report on storage.

**How it showed.** After a power cut each of three disks had one bad sector, each in another record. The partition stayed offline, and the election that the status asked for lost 270 of 300 records.
Recovery had also cut the journal off before anybody accepted that, and a disk that was full as well could not be opened.

**Cause.** A group commit's entries were stored once. With one unreadable, recovery could not know what it had said (it may have been a truncation), so it applied nothing after it.

**Fix.** Each journal file has an outline: its group commits without the bodies of batches. Recovery writes back whatever differs from it, and then replays as before. What is left is a corrupt
batch with a known header. That is a gap, the replica stays a holder, and backfill repairs it. Repeating entries in the next group commit was the other choice, but two neighbouring blocks
often fail together, and it would have meant searching among clients' bytes. What recovery still cannot follow goes to `*.aside` files. A full disk goes on in its standby file.

At first an outline could lack the last tick before a power loss. [A second fsync for each group commit](damage-on-every-holder-reuses-an-offset.md) has closed that.

**Cost.** For each group commit one more write to the page cache, and one more fsync each second on a disk that is written to. About 90 bytes for each batch and all saved producer state are written twice.
The previous release ignores outlines, so they are written at level 2 too; after a rollback a few are left behind.

**Tests.** `any_bad_sector_before_the_last_group_commit_costs_at_most_the_batch_in_it`, `a_truncation_an_adoption_and_a_save_outlast_the_blocks_that_held_them`,
`a_file_that_is_gone_from_the_middle_of_the_journal_costs_only_its_own_batches` and `a_bad_sector_just_before_the_checkpoint_does_not_cost_the_producer_state` fail when recovery is given no outlines.
`a_power_loss_at_any_step_of_recovery_does_not_hide_the_damage_or_destroy_what_follows_it`, `a_disk_that_is_full_and_has_lost_writes_still_opens`.

**Review.** On real processes, six blanked blocks on each of three upgraded disks lost nothing, at levels 2 and 3. Damage that is already there when the new release first starts is not mended, since no outline exists yet: with that on all three disks, the partition stayed offline. A window after the rise to level 3 was [found and closed](journal-not-mended-just-after-an-upgrade.md).
