# A slow disk was emptied, called well, and filled again

Status: fixed, other

Found by a tester of limits.

**How it showed.** With one disk of eight slow for good, 14 to 16 of 80 partitions were on two replicas for 590 of 840 s.

**Cause.** No report against a disk counted as a good one, and an empty disk has none.

**Fix.** An emptied disk keeps its mark until it has kept up with a new replica, in a move that is then called off.

**Cost.** A trial copies for up to 30 s. A disk that has healed may wait an hour for the next. In an idle cluster the mark still goes untried, and balancing passes the disk over for only an hour.

**Tests.** `an_emptied_disk_keeps_its_mark_until_it_has_passed_a_trial_which_costs_nothing`.
