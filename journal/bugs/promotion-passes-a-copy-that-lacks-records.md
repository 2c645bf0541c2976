# An unforced promotion passes an idle copy that has lost records

Status: fixed, lost data

Found by a tester of the operator's tools. A batch of an idle copy was corrupt on every replica. With or without `elect-unclean`, `mirror status` said that it had caught up, and `mirror promote` made no remark, although the source still had the record.

**Cause.** A loss is looked at only when a partition is located or appended to, and a comparison's verdict lasts for the leader epoch.

**Fix.** Each broker's report names the copies that it leads with a gap or a loss, and a mirror with one has not caught up. A loss also changes the partition's task, so it is located anew and halts. Corruption that nothing has read yet is still unknown.

**Test.** `an_idle_copy_that_has_lost_a_record_is_not_promoted`.
