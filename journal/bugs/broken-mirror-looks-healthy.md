# A broken mirror looked healthy

Status: fixed, wrong answer

Fixed. A tester stopped the source, re-created a topic, and had one in the way. The console showed a green "running" and a lag of 0, the status was healthy, and no alert fired.

**Cause.** Only `mirror status` knew, and the last lag was kept for ever.

**Fix.** The metadata has the topics that are not copied, and what each broker has failed at for 10 s. `mirroring::complaints` gives those and the halts to the status, the console and the metrics, which have two new alerts. A lag counts as unmeasured after 5 s. `status --wait` ignores mirrors, so that a rolling restart does not depend on another site.

**Tests.** Each that calls `expect_trouble`, which checks the status, the console and the alert, such as `topics_that_are_not_copied_degrade_the_status_and_are_named_once_the_source_is_lost`, `a_halted_partition_degrades_the_status`, `the_console_shows_a_mirrors_lag_over_all_brokers`.
