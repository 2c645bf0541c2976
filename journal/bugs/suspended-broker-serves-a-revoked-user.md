# A broker whose machine had been suspended served a revoked user

Status: fixed, security

Fixed. Security. What was left of [a revocation that was acknowledged too soon](revocation-acknowledged-too-soon.md). Found by reading.

**Cause.** The lease on users and ACLs was counted on the monotonic clock, which stands still while a machine is suspended. A controller that woke on the same machine still took itself for the active one, and renewed it.

**Fix.** The lease has run out once either the monotonic clock or the wall clock says so. A controller whose wall clock has leapt over a second ahead tells no time, and so renews no lease, until it has committed something again.
The boot-time clock would show only what the kernel knows of. The wall clock shows that too, and also a frozen virtual machine whose clock is set when it thaws.

No node can notice that all of its clocks have stood still. Such a broker [serves by its old rights](frozen-broker-serves-a-revoked-user.md) until it hears another node, its clock is set, or the rest of its 10 s has passed.

**Cost.** With logins, a broker whose wall clock leaps 10 s ahead closes the connections whose requests it reads before its next heartbeat is answered.
While the controllers are down, it does so for up to 2 s, until other brokers have repeated its new reading. A leap back costs nothing.

**Tests.** `so_is_one_whose_machine_was_suspended` and `nor_is_any_told_after_a_suspension_which_only_the_wall_clock_shows` fail without the fix.

**Review.** The cost while the controllers are down was missing. `brokers_without_controllers_are_in_doubt_only_briefly_after_a_leap_of_the_wall_clock` now bounds it. It was not run on real processes.
