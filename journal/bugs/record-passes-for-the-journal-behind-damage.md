# At feature level 2, recovery took a record's value for the journal behind a lost header

Status: fixed, lost data

Fixed. Security and a wrong answer. Caused by the fix for [a journal without an outline](journal-without-an-outline-is-not-mended.md), found by its reviewer, and never released.

**How it showed.** A client that knew a disk's id wrote a record whose value was a row of group commits. The first sector of that write was then lost, as a power loss can do. The disk reopened with nine committed batches
that nobody had written. They could have named any replica of the disk.

**Cause.** Recovery searched behind the damage for group commits and frames, whose tags [anyone can compute](record-passes-for-frames.md) at level 2.

**Fix.** Recovery reads on only if the journal is keyed at the damage, and so in all that follows it.

**Cost.** Without a key, [the rest of the damaged file is not served](journal-of-level-2-is-not-read-past-damage.md). That loss is reported and other replicas repair it, while forged history would have been served.

**Tests.** `a_record_is_never_taken_for_the_journal_behind_a_lost_header`, which fails at level 2 without the fix. The other tests in `resuming.rs` now use a keyed disk.

**Review.** The fix and the changed tests were read: the expected failure and the unkeyed case are back as strict as they were. `two_bad_sectors_cost_only_the_batches_in_them` is new, and passes for every pair in a keyed journal.

**Second review.** A journal of level 2 with such a record was damaged at each of 120 sectors, for 512 bytes and for 8 KiB: open or sealed, with or without its outline and index, and with or without a rise to level 3 after the record.
Recovery replayed no forged batch in those 1,920 runs. But [a rebuilt index served some](record-of-level-2-passes-for-frames-behind-damage.md), and [damage to the key passed for a torn write](lost-key-passes-for-a-torn-write.md). Neither comes from this fix.
Read only: the key applies from one place on, so all that follows keyed damage is keyed.

**Third review.** The set-up of `a_record_is_never_taken_for_the_journal_behind_a_lost_header` has moved into a helper. By reading, its steps and assertions are the same. It was run, and passes.
