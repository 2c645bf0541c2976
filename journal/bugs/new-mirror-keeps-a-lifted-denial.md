# A mirror that was created anew could keep a denial that its source lifted

Status: fixed, wrong answer

Found by a tester. `promote` named it, but `verify` passed, and the user stayed refused until it was removed by hand.

**Cause.** A deletion left the denials that the mirror had copied, and the record that they were its own went with it. The next mirror took them for the cluster's.

**Fix.** A deletion removes the denials that limit no remaining right and concern no promoted topic. To remove the rest would let a user read a copy that its source denies. So from feature level 6 the metadata remembers them, by the source's cluster id,
and the next mirror of that source's ACLs takes them over. One that an operator removes is forgotten, so it is the cluster's own if it is added again.

**Left.** A new mirror cannot tell how old a denial is. So a cut-over's ban that was made before `mirror create` is named by the promotion, and not lifted.

**Tests.** `a_mirror_that_is_created_anew_still_follows_the_denials_that_it_had_copied`, `so_it_does_one_that_limits_a_right_of_the_clusters_own`, `but_not_one_that_an_operator_has_made_anew_in_between`.
