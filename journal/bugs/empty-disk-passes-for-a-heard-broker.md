# Restored controllers used offsets again if a broker that was back showed them only empty disks

Status: fixed, wrong answer

Fixed. A wrong answer. What was left of [an emptied holder](lost-rival-is-forgotten-early.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A record was acknowledged after the controllers' backup. They were restored, all of the partition's brokers restarted, and a replica that had stopped cleanly used the record's offset again.
The holder that had the record was absent or emptied. It had gone on with a broker that the backup lists as no holder, and that one came back with empty disks.

**Cause.** A broker counts as heard once it shows any disk (`controller/src/state_machine/unheard.rs`). An empty one has seen no metadata, so it does not show that the controllers have lost none.

**Fix.** [Any holder that is unheard or lost costs a skip](absent-holder-went-on-with-less-than-the-backup-requires.md), whoever else is absent. That entry has the cost, and what is left.
The skip still gave up the records of a holder that was only late, so [the partition now waits for it](skip-gives-up-a-late-holders-records.md).

**Tests.** `nor_those_of_a_holder_whose_new_follower_is_back_with_empty_disks` was the expected failure.

**Review.** The rule was read. On real processes a holder came back empty after a restart of everything, and the partitions skipped at once and lost nothing. An emptied follower under restored controllers was not run there.
