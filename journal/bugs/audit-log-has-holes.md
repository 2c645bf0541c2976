# The audit log missed some denials and changes, and did not count all that it dropped

Status: fixed, security

Fixed. Broken promise P114. Found by a tester of logins (access 8), by reading on from there, and in K17.

| what was missing | cause | now |
|---|---|---|
| A denied restore or survey, and requests of other web pages | Routes refused by themselves | One table says what each route needs, and the guard logs each denial |
| A write by a user who may write nowhere, if it was screened before decoding | The screen had no author | It has one |
| A mirror's changes of ACLs | Only clients' requests were logged | The active controller logs each decision |
| A reset of offsets | It looks like a commit | With logins on, commits by no member are logged, under a small allowance of their own |
| The last counts of a node that stops or panics | They were logged only every 10 s | They are logged at the end too |
| Lines that a stalled standard error did not take | Only a metric counted them | The log gives their total |
| The names of users beyond the first 100 in 10 s | They shared one allowance | Up to 2,000 get a line and a count each |

[A kill](kill-loses-audit-lines.md) has its own entry. A change of rights is in the logs of two nodes, unless one node has both roles.

**Cost.** With logins on, a user whose consumers assign their own partitions causes up to six lines in 10 s, and each such commit takes a lock.

**Tests.** `denials_that_no_acl_of_the_broker_makes_are_logged_too`, `a_reset_of_offsets_is_logged`, `a_node_that_stops_says_how_many_denials_it_has_left_out` and `each_route_states_the_right_that_it_needs`.
