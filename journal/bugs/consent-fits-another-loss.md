# An `accept_loss` that was left in a file consented to another loss

Status: fixed, other

Fixed. A broken promise, which could undo changes of the metadata unasked. Found by following the runbooks.

**How it showed.** Two clusters logged the same number for different losses, although the runbook says that it fits no other. By reading, so did one cluster when an older backup was restored in place of a newer one.

**Cause.** The number was only the index that the metadata log had reached.

**Fix.** It is a checksum of the log's id, the last structural change that would be kept, the last one that had been made, and the index that had been reached.

**Cost.** The numbers are longer, and one that an earlier release logged is not accepted.

**Tests.** `a_topic_that_nobody_remembers_is_given_up_only_if_an_operator_names_that_very_loss` now also offers the bare index, and the numbers of four other losses. It fails without the fix.

**Review.** The fix had a bug: it took in the term that had been reached. Controllers that step down for a broker's later metadata restate that term from their own, so the number changed whenever the restart brought an election.
With real processes, a single controller logged three numbers in three restarts and never went on. So did three that were restarted together. The term is now left out, and
`the_number_that_accepts_a_loss_still_fits_although_the_restart_brings_an_election` fails with it. The number for witnesses was stable, and now has `only_the_number_that_was_logged_ends_the_wait_for_witnesses_after_a_restart`.
A second reader checked the changed story. It still offers five wrong numbers. One now differs in the term of the last structural change, since the term that had been reached must no longer count.
A later review found that the number still depended on which broker had made the controllers step down, if the brokers' disks had seen different entries: that one's restated term passed for the furthest.
The furthest is now chosen by its index, and `the_number_that_accepts_a_loss_fits_whichever_broker_has_made_the_controllers_step_down` fails without that.
