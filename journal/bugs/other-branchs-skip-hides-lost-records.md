# `hawser elect-unclean` counts too few lost records if two branches of the metadata had both skipped

Open. A wrong answer. What [keeping every branch's skips](salvage-forgets-a-skip.md) has cost. Found by the fixer of that bug.

**How it shows.** After the controllers' backup, a holder acknowledges a record at offset 1 alone, and then skips from offset 2. The controllers are restored without it, and the others skip from offset 1, but less far.
The holder returns, its metadata is salvaged, and an operator elects it. Later the record is corrupt in every replica, and `hawser elect-unclean` says "0 records between offsets 1 and 2 are lost".

**Cause.** The partition keeps the skips of both branches, and nothing says which of them are in the elected log. `count_records` leaves out the offsets of both (`controller/src/state_machine/unclean.rs`).
The election forgets a skip only if the elected log ends amid it, and this one ends beyond it.

**A cure that is left to try.** The election could forget, or mark, each skip that its winner's log does not have. That has not been built.

**What limits the harm.** The offsets that the command names are right, so go by those. It takes restored controllers, a skip on each branch, and then the loss of every copy of such a record.

**Tests.** `a_lost_record_is_counted_although_another_branch_had_skipped_its_offset` is expected to fail.
