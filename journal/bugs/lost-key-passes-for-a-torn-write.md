# A bad sector that held a disk's new key passed for a torn write, if the power failed just after the rise to level 3

Status: fixed, lost data

Fixed. Lost data that the disk did not report. Found by a reviewer of [another fix](record-passes-for-the-journal-behind-damage.md).

**How it showed.** A disk reached feature level 3 and made further writes durable. The power failed before the outline's next fsync, and the sector with the key was destroyed.
The disk reopened without those writes, and reported neither that it was lossy nor a damaged end.

**Cause.** Only a later group commit proved that a bad one was durable. All later ones are keyed, and the key was in the bad one alone, so recovery recognised none of them.

**Fix.** [Every group commit's outline is fsynced](damage-on-every-holder-reuses-an-offset.md) before the next begins, so the key is on the disk twice before it is used. If both are destroyed, recovery
still knows a keyed header by its layout and its body's checksum, and reports the disk as lossy.

**Cost.** None of its own. Without a key a record can pass for such a header, which only turns a torn write into a reported loss. A record could do that before.

**Tests.** `a_bad_sector_with_the_key_in_it_costs_nothing_just_after_a_power_loss`, and `a_bad_sector_in_the_group_commit_with_the_key_does_not_pass_for_a_torn_write`, which was expected to fail.

**Review.** Reading found no fault. The cost is a little wider than stated: such a header is not checked against the disk's id, so a client need not know that.
