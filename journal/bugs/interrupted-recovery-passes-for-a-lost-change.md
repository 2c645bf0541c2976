# A recovery that a restart had interrupted passed for a change that would be undone

Status: fixed, wrong answer

Fixed. A false warning, and a regression of [the fix for copies at hand](recovery-passes-over-a-copy-at-hand.md). Found by the simulator.

**How it showed.** One controller had recovered and been elected, and everything restarted before the others had its log. They said that changes "would be undone", so the operator did not consent.

**Cause.** They took that controller's finding for a disk's, of which no copy was at hand.

**Fix.** A finding is no sign of a loss if its sender's own log has it, and is further than ours. That controller recovers, and not we.

**Test.** `a_recovery_that_a_restart_has_interrupted_is_not_taken_for_a_change_that_would_be_undone`.
