# Late commits on a closed connection took effect, if the first did not go back

Status: fixed, wrong answer

Found by a tester of the core. [The fix for timely commits](closures-drop-timely-commits.md) caused it.

**How it showed.** A harmless late commit was followed by one that set 50 back to 20. A late commit of 100 undid a seek to 15. One for a deleted topic skipped 1,000 records of its successor. An operator's reset undid a member's rewind.

**Cause.** A step forward was never in doubt, and it made its connection the last committer, which was trusted.

**Fix.** The last change by *another* connection is remembered too. A commit is probed if a newer connection has overtaken it, in either direction, or if it is the first for a re-created topic.
A connection's first commit after an election always is: our first version spared one whose offset was unchanged, and that vouched for the next.

**Cost.** While two instances overlap, the older one's commits can take 40 ms more.

**Tests.** `a_harmless_late_commit_does_not_vouch_for_the_next_at_a_coordinator_that_has_returned`,
`a_late_reset_does_not_go_forward_over_what_a_member_has_committed_since`, `a_harmless_late_commit_does_not_vouch_for_the_one_behind_it`, `a_late_commit_undoes_no_seek_that_went_back_only_from_that_commit` and `a_late_commit_for_a_deleted_topic_skips_nothing_in_a_new_one_of_its_name`.
