# A planned change of leader doubled records if commits were slow

Status: fixed, wrong answer

Found by a tester of `885b8202`.

**How it showed.** With fsyncs of 100 ms, two moves of the balancer doubled 84 to 112 of librdkafka's records. Elections, drains and stops did the like.

**Cause.** A former leader gave its writes up after 250 ms, its successor waited 100 ms for them, a wind-down 1 s, and a stopping broker 300 ms.

**Fix.** [Each waits for its event](../hand-overs.md#who-waits-for-whom), unless the metadata shows a fault.

**Cost.** A stop can take 5 s longer. A former leader that hangs unnoticed holds its successor up for a stall timeout, in place of 100 ms.

**Tests.** `no_planned_change_leaves_a_write_in_doubt_however_slow_all_disks_are`, `a_leader_that_hears_late_of_its_successor_leaves_no_write_in_doubt_and_nobody_overtakes`, `a_former_leader_first_sends_its_successor_all_that_it_has_appended`.
