# The controllers passed the lead round for a broker that heard none of them, and then gave up on it for good

Status: fixed, other

Fixed. A stall, and needless elections. The review of [the hand-over for a needed broker](active-controller-misses-a-needed-broker.md) found both. Neither was in a release.

**How it showed.** A broker that heard nothing for 4 s in every 6, as a starved one does, caused 11 hand-overs in a minute.
And if a broker heard no controller for 20 s, and then both standbys but not the active one, its partitions stayed under min ISR for good.

**Cause.** A standby offered to take over for any fenced broker that called it, without knowing whether its answers arrived. To end the round, a controller that had given way made no more offers for that broker until it had been unfenced.

**Fix.** Heartbeats and registrations name the standbys that the broker has just heard, and only those make the offer. The list of brokers that a controller had not helped is gone.

**Cost.** One field in each, from feature level 3. If a broker hears the standbys but stays fenced under every controller, each gives way once a minute, after four shorter rounds.

**Tests.** `a_starved_broker_that_keeps_recovering_does_not_pass_the_lead_round` and `a_broker_that_heard_no_controller_gets_back_in_once_it_hears_the_standbys` were seen to fail.

**Review.** Read only. A broker that is waiting for a large snapshot hears the standbys too: see [what that cost](slow-snapshot-passes-the-lead-round.md).
