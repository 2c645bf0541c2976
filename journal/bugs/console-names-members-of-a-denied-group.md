# The console's list of groups named members of a group that its user is denied

Status: fixed, security

Found by a tester. `/api/groups` takes only Describe on the cluster, and had each group's last rebalance, with the member's id, client id and address.

**Fix.** The list has none. A group's page takes it from the route for that group's lag, which demands Describe on the group.

**Test.** `a_rebalance_loop_is_counted_and_its_member_is_named`.
