# The rolling upgrade failed as written

Status: fixed, other

Fixed. It broke P60. Found by a reader of the manual.

**How it showed.** The runbook installed `kit/hawser`, and `deploying.md` puts only the package in `kit`. With a binary there, its copy in `/usr/local/bin` would have hidden every later package from the unit. Pasted into a shell, the steps also restarted a node whose check had failed.

**Cause.** The page was older than the package, and nothing ran it.

**Fix.** It installs the package, and restarts only if the check passes. [The other runbooks were run too.](../runbooks-as-printed.md)

**Test.** `the_rolling_upgrade_installs_the_kits_package_and_restarts_only_after_its_check` runs the page's own lines.
