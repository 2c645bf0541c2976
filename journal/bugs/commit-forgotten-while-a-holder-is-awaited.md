# A commit was still forgotten with its witness while a comparison waited for a holder

Status: fixed, wrong answer

Fixed. A wrong answer, and lost data. Found by a reviewer of [the first fix](commit-forgotten-with-its-witness.md), and reproduced in the simulator.

**How it showed.** As in that entry, but the third holder started only after the witness had gone and the controllers had restarted. Offsets were used again.

**Cause.** The commit was recorded only once every holder had reported.

**Fix.** It is recorded as soon as the best holder that has reported falls short of it. A sound holder never does, so ordinary failures write nothing more.

**Cost.** The short holders' disks count as old at once. If the awaited holder turns out to be sound it leads unaided, but skips offsets if fewer holders than `min.insync.replicas` are left.
A witness that was gone before any holder had reported was still forgotten, which [is fixed](commit-forgotten-before-any-holder-reports.md).

**Tests.** `nor_is_it_forgotten_while_the_comparison_waits_for_one_holder` failed before the fix. `a_sound_holder_that_comes_late_leads_unaided_although_another_was_shown_to_be_old` passes with and without it.

**Review.** In a story, a holder with a corrupt uncommitted batch started 20 s before or after the others, in four orders, with and without one of their disks emptied. The partition always went on unaided, with every record.
That a sound holder is never short was only read. So was the cost: it falls on every doubtful replica of the short holder's disk, also if that holder is short through corruption and not through age.
