# Moves gave up good copies for ones on slow disks, across broken links, or in crowded racks

Status: fixed, other

Found by a tester of the core, and a tester of repairs.

**How it showed.** A drain ended on a disk that had just been marked, and the ISR went from three to two. Another put partitions on both ends of a broken link. Relief, and a drain during a restart, put two copies in one rack.

**Cause.** A slow replica was let into the ISR for the moment that its move needed to end. A target had to reach only one replica, even the leaving one. Every search fell back to any rack.

**Fix.** A slow replica joins for no move, and the controller chooses another target after 30 s, or at once for a short partition. A target must reach all that stay. The end of a move is settled on a copy first, and the move is given up if that has fewer in sync. Only repairs fall back to a worse rack.
A second tester drained to a new broker, whose broken link nobody had used yet. So the links are judged again at the end, and no preferred election shrinks an ISR.
A move that ends in the few seconds before such a link is found still gives up its copy.

**Cost.** A requested move that adds or keeps a slow replica waits, where it used to end. A drain waits for a broker of its rack.

**Tests.** `a_drain_whose_target_turns_slow_takes_another`, `no_drain_puts_copies_on_both_ends_of_a_broken_link`, `a_requested_move_across_a_broken_link_is_given_up_and_costs_no_copy`, `a_drain_goes_back_if_its_target_turns_out_not_to_reach_a_follower`, `no_preferred_election_takes_a_replica_out_of_the_isr`, `relief_puts_no_two_copies_in_one_rack`, `a_drain_waits_for_the_other_broker_of_its_rack_and_says_so`.
