# The ban that had closed the first site outlasted the way back, and was called undone

Status: fixed, wrong answer

Fixed. A tester followed the runbook there and back with `--acls`. `promote` said that the topics took writes, and every producer was refused.

**Cause.** A reversal removed only the rights that the second site lacked, and no denials. The ban then counted as the cluster's own, which the controller does not lift. The command printed what it had asked for.

**Fix.** A reversal treats denials like rights: one goes unless it applies to other topics, or limits a right that stays. A promotion names those that stay as holding.

**Cost.** None.

**Tests.** `the_ban_that_closed_the_first_site_ends_with_the_way_back`, `one_that_stays_for_other_topics_is_not_called_undone`.
