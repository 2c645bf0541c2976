# A bad sector that holds a disk's new key passes for a torn write, if the power fails just after the rise to level 3

Open. Lost data that the disk does not report. Found by a reviewer of [another fix](record-passes-for-the-journal-behind-damage.md).

**How it shows.** A disk reaches feature level 3 and makes further writes durable. The power fails before the outline's next fsync, at most a tick later, and the sector with the key is destroyed.
The disk reopens without those writes, and reports neither that it is lossy nor a damaged end. Its replicas are only doubtful, as after any crash.

**Cause.** Only a later group commit proves that a bad one was durable. All later ones are keyed, and the key was in the bad one alone, so recovery recognises none of them.

**Fix.** None yet. An fsync of the outline before the first keyed write should close it, at the price of one fsync in a disk's life.

**Tests.** `a_bad_sector_in_the_group_commit_with_the_key_does_not_pass_for_a_torn_write` is expected to fail.
