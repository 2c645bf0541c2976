# A broker that missed the controllers' last entry described no configs while they were down

Status: fixed, other

Fixed. A regression of the fix for stale descriptions, found by its tester.

**How it showed.** The missed entry was only a log start. The broker reached both others, but DescribeConfigs timed out after 5 s.

**Cause.** `broker/lease.rs` compared whole positions of the metadata.

**Fix.** Brokers report their last structural change too, and only that is compared. A broker that has missed such a change still times out, since it cannot tell what the change was.

**Test.** `a_broker_that_has_missed_only_a_log_start_describes_settings_without_controllers`.
