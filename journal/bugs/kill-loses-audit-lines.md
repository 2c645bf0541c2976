# A node that was killed lost the audit log's last lines

Status: fixed, security

Fixed. Broken promise P114. It was the rest of K17, a documented limit.

**Cause.** Lines wait in a queue for the log's thread, and nothing waited for that. So a change could be made, or a denial answered, with its line still in memory.

**Fix.** A step's effects, and an HTTP request, wait until the audit lines so far have been written. A node waits at most 250 ms in 10 s, so a hung log gets no broker fenced.
The first line that an allowance leaves out is counted at once. A kill can still take the rest of that count, but the log shows whose it was.

Rejected: writing from the broker's thread, since a file's write cannot be given a timeout.

**Cost.** A step that logs an audit line waits for one more thread. Any other reads two counters.

**Tests.** `a_denial_waits_a_little_for_a_standard_error_that_is_full`, `a_kill_takes_no_line_of_what_was_answered_and_hides_no_flood` and `a_log_that_takes_nothing_is_waited_for_only_once_in_an_interval`.
