# A change of active controller changed every topic's retention

Status: fixed, lost data

Fixed. Lost data. The review's controller 3.

**How it showed.** A cluster kept records for ever. One controller was replaced with a file that lacked that line. When it took over, all records older than a week were deleted.

**Cause.** Each takeover worked out every topic's settings again, from that controller's own file. So did each change to one config of a topic.

**Fix.** The defaults are in the metadata. A takeover changes no topic, and altering a config leaves the others alone, at level 2 as well. `hawser status` names a controller
whose file differs. [`hawser config`](../dynamic-settings.md) changes them.

**Cost.** A restart with another `[topic]` section no longer takes effect without that command. Level 3 gains a record, and a field in the controllers' messages.
At level 2, a new topic still takes the defaults of whichever controller is active.

**Tests.** `a_controller_with_other_defaults_changes_no_topic_old_or_new` fails on the old code, and uses no back-dated records. Also
`other_defaults_are_reported_and_change_nothing_until_an_operator_sets_them` and `altering_one_config_leaves_what_a_topic_took_from_earlier_defaults`.
The simulator restarts controllers with a file that has a retention of a millisecond.

**Review.** Read only, for level 2, the raising of the level, and changes to other configs. Nothing was found.
