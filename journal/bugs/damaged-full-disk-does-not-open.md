# A full disk with a damaged journal did not open, if its standby file was used up

Status: fixed, other

Fixed. A stop. Found by storage's model test, once it damaged disks that fill up.

**How it showed.** In 16 of 2,000 runs, recovery failed for lack of space. In 15 of them the `emergency` file still held some. Such a disk is offline, so it can free nothing.

**Cause.** A damaged journal goes on in a new file. Recovery took the space for that only from the `standby` file, which a full disk uses up when it seals its journal early.

**Fix.** It also takes it from the `emergency` file. If both are used up, the disk keeps all that it has and waits for space, as before.

**Cost.** Less of the `emergency` file is left for sorting.

**Tests.** `a_full_disk_with_a_damaged_journal_opens_although_its_standby_file_is_used_up` and `corruption_is_neither_served_nor_hidden_by_a_disk_that_fills_up`.

**Review.** Read only, and no fault was found. A disk that has used up both files stays offline, which is [an open bug](emergency-file-runs-out.md).
That is one of the model's three excuses for a disk that is both full and damaged. The other two hide no bug that was found:

- It makes no unreadable sectors. With them, seed 67 fails, but only because the file system in memory runs out of space within a block. With such a write ending before the bad block, 1,000 seeds passed. That edit was not kept.
- Damage to `durable` counts as damage to an outline. It excuses a loss only if the journal is damaged too, as [the limits](../../docs/guarantees.md#lost-and-corrupt-disks) do for an outline, though also where the outline was whole.

**Second review.** The power was cut at each step of such a recovery, with the disk still full afterwards. It opened each time, reported the damage and kept its batches: `so_it_does_after_a_power_loss_at_any_step_of_that_recovery`.
