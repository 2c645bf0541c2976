# A restore past a damaged object showed half of a transaction

Status: fixed, wrong answer

**Found by.** A tester of tiering.

**How it showed.** A reader got a transaction's credit without its debit.

**Cause.** The transactions that were open at the damage were aborted and forgotten, so the rest of each passed for a new one.

**Fix.** The loss lists them, from the object's spare head, and their later batches are left out. Without that head, every transaction in the next object that may have begun earlier is.

**Cost.** A transaction that only spans the object is lost too, and named.

**Tests.** `a_restore_past_a_lost_object_shows_no_part_of_a_transaction`.
