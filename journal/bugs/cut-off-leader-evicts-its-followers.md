# A leader that lost its links evicted both followers, and refused writes

Status: fixed, other

Fixed. A stall. The review's promises 1.

**How it showed.** A leader lost its link to one follower, and then to the other. Every write was refused for as long as the links stayed down, although the followers reached each other and the controllers.

**Cause.** It resigned only if both were late at the same moment. The controller knew nothing of links between brokers, and never replaced a live leader that was under min ISR.

**Fix.** Brokers ping the brokers that they work with, and their heartbeats name those that have not answered for two stall timeouts ([why](../broken-links.md)). The controller replaces a leader that
cannot reach enough replicas for min ISR with a holder that can. A doubtful holder is elected only after it has shown that it has all that the leader can have committed.
During a move the controller also prefers a leader that reaches the new replicas. `hawser status` names the broken link.

**Cost.** Two pings a second for each pair of brokers and direction. Heartbeats and candidates have more fields. A partition whose doubtful holders lack something goes without a leader for one round trip at each attempt, and stays under min ISR.

**Tests.** `a_leader_that_loses_one_link_after_the_other_is_replaced`, `a_cut_off_leader_gives_way_to_followers_that_have_crashed_and_lack_nothing`, `a_move_ends_although_the_leader_cannot_reach_the_new_replica`
were all seen to fail without the pings. `every_client_goes_on_under_a_fault_that_never_ends` draws such faults at random. `a_cut_off_leader_does_not_give_way_to_followers_whose_disks_went_back` and
`leadership_comes_to_rest_when_no_broker_reaches_another` guard the fix. `a_holder_that_is_cut_off_gives_way_to_no_old_disk` checks the election in the model. The review's script was rerun, and holds.

**Review.** Two parts of the proof for a doubtful holder were unsound. Both were found by reading, and take several faults, so they have tests of the rule alone, which were seen to fail.
A later epoch was taken to show that it had every committed batch, although that epoch's leader may have been elected without some (`a_later_epoch_does_not_show_that_a_holder_has_every_committed_batch`).
And a former leader went on saying where the commits ended after it had been released (`a_released_leader_no_longer_says_where_the_commits_end`). The model check now has broken links, and finds no loss.
`a_paused_broker_moves_no_leader_of_another_when_it_resumes` looked for false reports of broken links, and found none that mattered. Brokers of feature level 2 answer pings (read only). Narrow links were not tried.

A second review asked whether the stricter proof strands a partition that was never written, or whose records have all expired. `a_cut_off_leader_gives_way_although_the_log_is_empty` shows that it does not.
