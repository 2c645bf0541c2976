# A broker that missed the controllers' last entry describes no configs while they are down

Open. A regression of the fix for stale descriptions, found by its tester.

**How it shows.** The missed entry was only a log start. The broker reaches both others, but DescribeConfigs times out after 5 s.

**Cause.** `broker/lease.rs` compares whole positions of the metadata, and not the last change of a config.

**Test.** None yet.
