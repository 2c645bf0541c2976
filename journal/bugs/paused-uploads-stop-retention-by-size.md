# With uploads paused, `retention.bytes` deleted nothing after a change of leader

Status: fixed, other

**Found by.** A tester of tiering.

**How it showed.** 40 MB stayed under a limit of 4 MB.

**Cause.** Only what the present leader had committed counted, and the disk's report was ignored while any object was left.

**Fix.** The disk says how much has expired by size alone, and that moves the log start offset.

**Cost.** Until the disk alone exceeds the limit, such a leader may keep up to twice the limit.

**Tests.** `with_copying_disabled_a_new_leader_still_applies_the_limit_on_size`.
