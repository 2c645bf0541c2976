# The status blamed the network for a move whose source had not answered for seconds

Status: fixed, wrong answer

Found when a change of timing failed `the_status_says_whether_a_move_waits_for_its_source_or_for_its_disk`. It then failed at 3 seeds of 30.

**Cause.** A move's limit went by the last reply alone: whether that had spent longer on the link than at its source. On a quick link that compares two fractions of a millisecond, and it stood however long the next reply took.

**Fix.** The last reply explains only a wait of up to four times its own, or a quarter of a second.

**Tests.** That story, unchanged, and `a_quick_reply_does_not_blame_the_link_for_a_long_wait`.
