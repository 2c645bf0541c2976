# With logins on, `hawser resume` could not reach brokers that waited for it

Status: fixed, other

Fixed. Broken promises P60 and P120. Found by a tester of the fixes, after a restart with two empty disks: each command got "Connection refused".

**Cause.** A broker without metadata kept its ports shut if it had logins, since it would have called right passwords wrong.

**Fix.** It [no longer judges those](stale-broker-calls-a-right-password-wrong.md), so it opens its ports as any other does.

**Cost.** Meanwhile other users' logins are broken off, where their connections were refused.

**Test.** `the_admin_reaches_a_broker_that_waits_for_an_operator`.
