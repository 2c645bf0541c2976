# An admin client can have to repeat a change just after a pause or a cut

Status: not fixed

Found by testers of the clients. Nothing is lost, and the repeat is taken. Kafka takes the first try.

**Fixed: all that took no fault.** Two tools that took turns failed 8 to 27% of their calls with five libraries, since a change that reversed another connection's was refused. By [the rule that does no harm](../late-requests-do-no-harm.md) it is only probed.

**What is left.** A deletion or an overtaken change is refused within 4 s of its broker's pause, or as the first request within 130 s of a cut. Its twin timed out meanwhile in a client that keeps its connection.

**Tests.** `late_requests/operators.rs` and `plain_use.rs`. `records_are_deleted_at_the_first_try_just_after_a_pause` is expected to fail.
