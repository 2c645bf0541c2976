# `hawser remove-broker --plan` leaves two small traces in the active controller

Status: fixed, wrong answer

Fixed. A wrong answer (P56). Found by a tester of [another fix to plans](plan-of-remove-disk-crashes-controllers.md), and older than that.

**How it shows.** After the plan, the broker's partitions no longer count as "in too few racks" until they next change. And if the plan comes within 2 s of the broker's death, a disk of that broker which then goes back by a few writes
opens as merely unclean, and not as having lost them. No record was lost in six such tries.

**Cause.** `roll_back` judges the racks of each partition before it has put the broker back. `Disks::forget` drops the last counts of writes outside the savepoint.

**Fix.** A plan is made on a copy of the controller's state, and the undo log is gone. The copy takes time in proportion to the cluster's partitions.

**Tests.** `the_plan_of_a_removal_leaves_the_count_of_poorly_spread_partitions_alone`.
