# After a salvage under clocks that were behind, a tiered partition could keep its objects a day too long

Status: fixed, other

Late expiry, which lost nothing. Found by the simulator, as seed 1000011000013309 on `ea781db6`.

**Cause.** A leader dates objects whose stamps are in the future by when it first saw its log. It takes that date from the upper bound of the cluster time, and forgets it when the lower bound goes back.
A new controller's first answers are provisional, and set only the lower bound back. A leader that was elected within those 50 ms took its date from the old upper bound, and nothing made it forget that.

**Fix.** A date that lies beyond the upper bound is taken again. That can only delay an expiry.

**Test.** `objects_expire_although_a_leader_dated_them_just_as_the_cluster_time_went_back`. With three controllers it passed without the fix, so it has one, as the seed had.
