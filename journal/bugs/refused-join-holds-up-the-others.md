# A join that was refused again and again kept other replicas out of the ISR

Status: fixed, other

Fixed. Found by the simulator, as seed 1000003300003154 on `f2528b53`.

**How it showed.** A broker was cut off from its peers but not from the controllers. Another partition of the same leader then stayed below its minimum for good, although its follower had caught up.

**Cause.** A broker has only so many proposals to join under way, and the rest wait. The leader of an idle partition last heard that the cut-off follower had caught up, and proposed it anew as soon as the
controller had refused. It was counted as under way for as long as it had any proposal, so it never gave up its turn.

**Fix.** A new proposal ends the turn of the last one, and waits at the back.

**Test.** `joins_that_are_refused_again_and_again_hold_up_no_other`, which fails without the fix. Our first version fenced the follower, and passed without it: no leader proposes a fenced broker.
