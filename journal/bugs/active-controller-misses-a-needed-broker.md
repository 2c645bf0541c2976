# Writes stopped for want of a broker that reached every controller but the active one

Status: fixed, other

Fixed. A stall. The simulator's sieges found it.

**How it showed.** The active controller lost its links to two brokers of four, or to one while another was down. It fenced them, and their partitions stayed under min ISR, although they reached each other and a majority of the controllers.
And if three controllers in turn lost most brokers, all writes stopped for the rest of that minute.

**Cause.** The active controller gave way only if it had lost most brokers, and only to a standby that had not given way itself within a minute.

**Fix.** A standby tells the active controller of each fenced broker that is calling it, and [hears its answers](pleas-for-a-broker-that-hears-no-standby.md). The active controller hands over if it does not hear that broker, and one of the broker's partitions takes no writes.
A controller that has given way makes no such offer for 4 s, doubling up to a minute if it happens again.

**Cost.** A new message between controllers, from feature level 3. While all its partitions take writes, the broker stays fenced. It does not help if [every controller lacks a link to some broker that is needed](no-controller-reaches-every-needed-broker.md).

**Tests.** `a_controller_hands_over_for_one_broker_only_once_writes_stop_without_it`, `a_broker_that_restarts_out_of_the_active_controllers_reach_gets_back_in` and `writes_go_on_although_each_controller_in_turn_loses_the_brokers` were seen to fail without the standbys' message. `a_broker_that_hears_no_controller_does_not_pass_the_lead_round_for_ever` guards the fix.

**Review.** Two new stories broke it: the lead went round for a starved broker, and the rule that ended such rounds could shut a broker out for good. [Both are fixed](pleas-for-a-broker-that-hears-no-standby.md).
