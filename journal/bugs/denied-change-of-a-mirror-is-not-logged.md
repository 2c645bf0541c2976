# A denied change of a mirror left no denial in the audit log

Status: fixed, security

Fixed. Broken promise P114. A tester found it by reading.

**How it showed.** An ordinary user posted a change of a mirror that takes a super user to `/admin`. It got 403, and the log had no `denial`.

**Cause.** Denials are logged where an ACL is checked, and this check asks no ACL.

**Fix.** It logs its own denial.

**Test.** `a_denied_change_of_a_mirror_is_logged`.
