# A committed offset expired as soon as its topic's subscriber was briefly away

Status: fixed, lost data

Fixed. Lost data. The review's coordinators 3.

**How it showed.** One member of a group read a busy topic, and another a quiet one. The second left for 10 s, and found its offset gone,
although the retention was 40 s. It would then have started at `auto.offset.reset`.

**Cause.** While a group had any member, the sweep counted an unsubscribed topic's offsets from their commit. Nothing noted when the topic lost its last subscriber.

**Fix.** A sweep that finds a topic without a subscriber counts from the group's last change of members, which is in the log and cannot be too early.
It remembers that time, so that later changes among the other members do not put the expiry off. Any rebalance that brings a subscriber clears it (`groups/unsubscribed.rs`).

**Cost.** A new coordinator knows only the last change of members. So in a group whose members and coordinator both change within every retention period,
the offsets of a topic that nobody reads any more are kept until they are deleted.

**Tests.** `an_offset_is_kept_for_its_retention_after_the_last_subscriber_to_its_topic_leaves`, which fails on the old sweep, and
`members_that_come_and_go_do_not_keep_the_offsets_of_a_topic_that_none_of_them_reads`.

**Review.** Read only, for both kinds of group and a change of coordinator. Nothing was found.
