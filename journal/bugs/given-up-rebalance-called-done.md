# `hawser rebalance` said "Done" although none of its moves had arrived

Status: fixed, wrong answer

Found by a tester of the operator's tools. [The same fix for `move`](given-up-move-called-done.md) had missed it.

**How it showed.** A new broker's disks failed, or it was removed, while replicas moved to it. The command printed "Done" and succeeded, and the broker had no replica. So did `hawser drain` if its broker was removed meanwhile.

**Cause.** It waited only until nothing was moving.

**Fix.** It then fails if a disk to which it had planned a move is no longer in service. A drain fails if its broker is no longer listed.

**Cost.** It also fails if that disk left service after its moves had arrived.

**Tests.** `nor_is_a_rebalance_whose_target_is_removed` and `nor_is_a_drain_whose_broker_is_removed`.

**Review.** Both commands now fail in the cases that showed it. A drain of one dead disk, which was removed meanwhile, said "Done" only once the cluster was healthy.
