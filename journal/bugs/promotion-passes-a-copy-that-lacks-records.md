# An unforced promotion passes an idle copy that has lost records

Status: open

Found by a tester of the operator's tools. A batch of an idle copy was corrupt on every replica. With or without `elect-unclean`, `mirror status` said that it had caught up, and `mirror promote` made no remark, although the source still had the record.

**Cause.** A loss is looked at only when a partition is located or appended to, and a comparison's verdict lasts for the leader epoch.

**A possible fix.** Halt each led copy that has `Partition::losses`, and count none as equal whose leader has a gap.
