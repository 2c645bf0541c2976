# A consumer that moved to the copy and back got a stale offset

Status: fixed, wrong answer

Fixed. A tester committed once at the copy, and went on at the source. The group resumed at 101 and not at 900.

**Cause.** One commit made the offset the group's own for good, whatever the source's did.

**Fix.** A client's offset in a copy remembers the last one that was copied. If the source's has changed since, `status` says so and `promote` refuses, until the group is deleted at one site. Below feature level 5, only a source that is ahead is noticed.

**Tests.** `a_group_that_has_moved_here_and_back_holds_up_the_promotion`, `so_does_one_that_was_only_tried_out_here`.
