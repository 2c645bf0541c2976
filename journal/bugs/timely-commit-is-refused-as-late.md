# A timely commit was refused as late, and sarama dropped it in silence

Status: fixed, wrong answer

Found by testers of the stock clients and of users' reports, with no fault.

**How it showed.** sarama's `Commit()` stored nothing after a reset, a deletion or a successor's commit, and reported nothing. Two librdkafka readers with one group id stood still for 33 to 41 s of 45.

**Cause.** Any commit that reversed another connection's was refused. sarama does not repeat one, and librdkafka waits longer before each reconnection.

**Fix.** By [the rule that does no harm](../late-requests-do-no-harm.md), such a commit is only probed. If sarama's is refused after a pause or a cut, it gets a closure, which it reports.

**Cost.** An overtaken commit takes 50 ms. Behind a proxy [a late one can pass](late-change-looks-like-a-timely-one.md).

**Tests.** `a_rewind_on_an_old_connection_is_taken_at_once`, `a_reader_keeps_its_connection_after_its_groups_deletion`.
