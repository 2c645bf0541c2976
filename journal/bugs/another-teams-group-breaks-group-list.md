# Another team's group broke `hawser group list`

Status: fixed, other

Found by a tester. With Describe on the cluster, ListGroups names every group, as in Kafka. The command described each, and ended at the first denial.

**Fix.** It leaves out the groups that its user may not describe, as the broker does for a user without that right on the cluster.

**Test.** `a_user_learns_no_name_that_it_has_no_right_to`.
