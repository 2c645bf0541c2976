# Nothing expired after the cluster time had leapt ahead and then gone back

Status: fixed, other

Fixed. Late expiry (P54), which lost nothing. The simulator found it as seed 1000001100005203.

**Cause.** After a salvage under clocks that are ahead, brokers take the leap of the time for a suspension, which postpones all stamps before its end. A second salvage set the time back.
The suspension then ended in the future, so every new stamp counted from there: a day late for clocks that had been a day ahead.

**Fix.** A suspension ends no later than five seconds from now, on the controller and on each broker. Leader gaps already had such a rule.

**Test.** `records_expire_although_the_cluster_time_has_leapt_ahead_and_then_gone_back`.
