# One misconfigured client kept other dropped addresses out of the log

Status: fixed, other

Fixed. Broken promise P136. Found by a tester of logins (access 10): beside a client that retried twice a second, an address that was dropped once was never named.

**Cause.** All addresses and causes shared five lines in 10 s. So did refused connections.

**Fix.** Each address gets a line for each of up to five causes in 10 s. Beyond 500 addresses the log says that it leaves the rest to the metrics.

**Cost.** A flood from many addresses makes more lines.

**Test.** `a_client_that_keeps_failing_hides_no_other_address_and_no_other_cause`.
