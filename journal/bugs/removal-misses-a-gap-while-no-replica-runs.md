# `remove-broker` removed the only complete replica if no other replica ran, and the active controller had no report of their gap

Status: fixed, lost data

Fixed. Lost data (P39). What was left of [a removal that ignored gaps](removal-ignores-the-gaps-of-others.md). Found by a tester of that fix.

**How it showed.** Broker 1 was down with an intact replica, broker 2 had a corrupt batch, and broker 3 had had an empty disk. Brokers 2 and 3 went down too, and the active controller changed.
`hawser remove-broker 1` then succeeded without a word. So it did after only one of the two had reported its gap again, and stopped.

**Cause.** Reports of gaps are kept only in the active controller's memory. Its successor took a holder that was down for complete.

**Fix.** A holder counts as complete only if it runs, or if its disk was in use for 2 s under this active controller, which is long enough to report a gap (`knows_gaps_of` in `controller/src/state_machine/progress.rs`).
The removal is refused unless some other holder is known in that way, and the refusal names one to start.
Noting gaps in the metadata was not chosen: that would do nothing at feature level 2, nor for a gap that was found while no controller was active.

**Cost.** If a partition's other holders have all been down since before the active controller took over, none of its brokers can be removed until one of them has been started, or an unclean election has been held.
The partition is offline until then anyway, and its last holder could never be removed. But another partition that waits for the same broker's removal waits longer, or needs an unclean election too. No format has changed.

**Tests.** In `testing/sim/tests/stories/mending.rs`, `nor_if_the_active_controller_has_changed_since_they_went_down` and `nor_if_only_one_of_them_has_reported_its_gap_to_the_new_active_controller` failed before the fix.
`one_of_three_dead_holders_is_removed_once_another_has_reported_that_it_lacks_nothing` shows the way on.

**Review.** On real processes the removal stayed refused after a failover, also after either of the other brokers had run for 0.7 to 5 s. The build before the fix accepted it.
In nine clusters that lost two or three of six brokers, the commands that the status gives brought every partition back, and no record that a running broker had was lost. In three, the removals that it advised were refused until another partition had had its unclean election.
But the tester found two older ways to lose the record. A broker [forgot a corrupt batch when it restarted](restart-hides-a-gap-from-a-removal.md), and passed for complete until the batch was read again. With a log of 270 MB, starting the holder that the refusal names let the removal succeed 20 s later, in two runs of two.
And a stopped replica that had been released before the batch was written counts as having it, if its last report was of another gap. That removal succeeded in three runs of three, with no failover.
