# The copy that refused writes waited for gave way to other programs

Status: fixed, other

Fixed. A stall. Found by checks on busy machines, and staged by the tester of the record, on `f8a60b92`.

**How it showed.** Beside 20 busy programs on one core, a partition that had lost two replicas refused writes for 53 s.

**Cause.** [An earlier fix](copy-takes-scarce-cores.md) gave all copying a niceness of 10, whatever waited for it.

**Fix.** While chunks of an under-replicated partition pass, and for 3 s more, a thread of the usual niceness runs the backfill links. The same script now waits 16 s.
A thread cannot lower its niceness again, so two take turns at one event loop. A channel of its own for repairs would have changed the protocol.

**Cost.** One more thread. During a repair, moves on the same broker do not give way either.

**Tests.** [`repair_gives_way_to_other_programs`](../../testing/known-bugs/scripts/repair_gives_way_to_other_programs.py) and `a_background_loop_does_not_give_way_while_it_is_in_haste`.
