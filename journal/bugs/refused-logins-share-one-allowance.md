# Expired tokens hid guesses at the admin's password from the audit log

Status: fixed, security

Fixed. Broken promise P114. Found by a tester.

**How it showed.** While 60 clients retried an expired token, 1 of 20 wrong passwords for `admin` was logged.

**Cause.** Every refused login was logged under the empty user, so all shared 50 lines in 10 s.

**Fix.** A refused password is logged and counted under the account that was tried, if that exists. Logins have an allowance of their own, or a stranger's guesses would hide that user's denials.
Refused tokens and unknown names still share one: their client chooses the name.

**Test.** `a_flood_of_refused_logins_hides_no_other_users`.
