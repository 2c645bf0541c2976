# An `accept_loss` that was left in a file consented to another loss

Fixed. A broken promise, which could undo changes of the metadata unasked. Found by following the runbooks.

**How it showed.** Two clusters logged the same number for different losses, although the runbook says that it fits no other. By reading, so did one cluster when an older backup was restored in place of a newer one.

**Cause.** The number was only the index that the metadata log had reached.

**Fix.** It is a checksum of the log's id, the last structural change that would be kept, and the term and index that had been reached.

**Cost.** The numbers are longer, and one that an earlier release logged is not accepted.

**Tests.** `a_topic_that_nobody_remembers_is_given_up_only_if_an_operator_names_that_very_loss` now also offers the bare index, and the numbers of four other losses. It fails without the fix.
