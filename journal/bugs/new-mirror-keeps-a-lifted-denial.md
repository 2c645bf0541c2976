# A mirror that is created anew can keep a denial that its source lifts

Status: open

Open for a denial that limits a right which outlasts the mirror's deletion. Found by a tester. `promote` names it, but `verify` passes, and the user stays refused until it is removed by hand.

**Cause.** A deletion left all the denials that the mirror had copied, and the record that they were its own went with it. The next mirror took them for the cluster's.

**Fixed for the others.** A deletion now removes the denials that limit no remaining right and concern no promoted topic.

**What is left.** To remove the rest would let a user read a copy that its source denies, until the next mirror has looked. To adopt them would also adopt a denial that an operator has made here. A cure must store their owner beyond the mirror.

A new mirror also cannot tell how old a denial is. So a cut-over's ban that was made before `mirror create` is named by the promotion, and not lifted.

**Tests.** `a_mirror_that_is_created_anew_still_follows_the_denials_that_it_had_copied`. `so_it_does_one_that_limits_a_right_of_the_clusters_own` is expected to fail.
