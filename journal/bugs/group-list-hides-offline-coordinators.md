# `hawser group list` left out the groups of an offline partition, and said nothing

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a tester of the operator's tools.

**How it showed.** While a partition of `__consumer_offsets` was offline, the command showed no group and exited with 0.

**Cause.** As Kafka's clients do, it asked each running broker for the groups that it coordinates, and took the sum for all.

**Fix.** It also asks who leads each partition of that topic, before and after, and starts again if that has changed. If any is offline, it prints the groups that it found, says that some may be missing, and exits with 1.

**Cost.** Two more Metadata requests. A user who may not describe `__consumer_offsets` is told nothing about it, here as elsewhere.

**Tests.** `a_list_of_groups_that_may_be_incomplete_says_so` fails without the fix.

**Review.** Of 508 lists on real processes, while up to three of four brokers were killed and restarted, none left out a group. With three down and the fourth unable to load its groups, the command keeps trying and says why.
