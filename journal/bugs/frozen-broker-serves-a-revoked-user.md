# A broker whose clocks have all stood still serves a revoked user until it hears another node

Open. Security. What [telling a fenced broker the version of the users](thawed-broker-shows-later-records.md) has left. One fix is left to try, a round trip before every answer, which was judged worse than the bug.

**How it showed.** In a test, a broker is frozen with all its clocks, as a paused virtual machine may be, and a user's loss of her rights is acknowledged. The broker thaws, hears nobody, and acknowledges her write to a partition of one replica.

That lasts until it hears a controller or a broker that it replicates with, until its wall clock is set, or for the rest of its lease of 10 s. Meanwhile she can read what it held before the freeze, and write where it is the only holder.
What it has taken for other partitions is not acknowledged, and is dropped unless it leads them again. Changes of the cluster, and commits that need another holder, go through other nodes and fail.

**Cause.** Until a message comes, its state and all its inputs are the same as if there had been no freeze. In that case it must serve her, so it does in both.

**Fix.** A broker alone has none. There are two ways round, and neither was built, since each does more harm than the bug:

- It could answer a request only after a round trip that began later, to a controller or to most brokers. That slows every request, and a few lost packets then stop a partition that needs no other node.
- The controller could acknowledge no change of users or ACLs while any broker is silent, since it cannot tell a frozen machine from a dead one. One failed machine would then make all such changes time out. And the frozen broker would serve her all the same.

Restart a broker, instead of resuming its machine, or have the hypervisor set its clock when it thaws.

**Tests.** `nor_does_a_thawed_broker_that_has_heard_no_other_node_take_a_revoked_users_write` is expected to fail.
