# A replaced static member was told EOF, and had its successor disconnected

Status: fixed, wrong answer

Found by a tester, with sarama's own suite.

**Cause.** A JoinGroup was filed under its instance id, and the newest connection won, even if the coordinator then fenced it.

**Fix.** Only a member id shows that a member has moved on. A JoinGroup or LeaveGroup with an instance id alone is probed, if another connection has joined under it since.

**Tests.** `a_replaced_static_member_is_told_so_and_costs_its_successor_no_connection`, `neither_an_abandoned_first_join_nor_an_abandoned_removal_ousts_a_static_member`.
