# A coordinator's followers keep every deleted group

Status: open

Found by a tester: 900 MiB in two minutes, outside every budget, from one client that commits under new ids and deletes them.

**Cause.** `Groups::replay_record` makes an entry for each group that a record names, and only `with_group` removes a blank one. A standby never calls that.

It would be wrong to drop each blank group after each record. A group whose owner or silent members have been replayed is still "blank", and would lose those.

**Test,** expected to fail: `a_standby_forgets_a_group_whose_records_are_all_deleted`.
