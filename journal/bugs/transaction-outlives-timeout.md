# After an outage, a transaction outlived its timeout for as long as its coordinator kept moving

Status: fixed, other

Fixed. A broken promise, and a stop for `read_committed` consumers. The review's K23.

**How it showed.** A day's outage, a timeout of 10 s, and a new coordinator every 6 s: the transaction was still open after a minute.

**Cause.** Its beginning was stamped with the date, and its age counted up to a time that was a day behind. So each coordinator found it new.

**Fix.** Both are in [one count of uptime](../uptime.md). A new coordinator that finds a beginning in the future, as after an outage of the controllers alone, stamps it again.

**Cost.** None of its own.

**Tests.** `after_an_outage_a_transaction_times_out_however_often_its_coordinator_moves` fails on the old code, and `so_does_one_that_began_while_no_controller_ran` without the second stamp.

**Review.** Read only. Nothing was found.
