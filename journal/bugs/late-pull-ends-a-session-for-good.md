# After a salvage, a late pull of a broker's last process kept its replicas out of sync for good

Status: fixed, other

Fixed. A stall. Found by the simulator, about once in 15,000 seeds.

**How it showed.** The controllers were set back, and gave a restarted broker epoch 7 where it had had 12. It followed its leader again. Then a pull
that the last process had sent arrived. The broker's replicas fell out of sync, and a move never ended.

**Cause.** The leader took the session of epoch 12 for the later one, and ended that of epoch 7. The follower ignored all feeds of a session that was not its own, and
an idle follower sends nothing. So [the rule that lets a lower epoch back in](follower-with-a-lower-epoch-is-ignored.md) never had a pull to act on.

**Fix.** A follower starts over when it gets a feed of a later session than its own.

**Cost.** None.

**Tests.** `a_broker_that_restored_controllers_gave_a_lower_epoch_follows_its_leader_again` now ends with such pulls, and fails without the fix.

**Review.** It did not hold if [the leader's answer to the late pull was lost](lost-reset-ends-a-session-for-good.md). That is fixed.
