# `--acls` copied the ban that closed the source, so applications were refused after the promotion

Status: fixed, other

Fixed. Nothing was lost, but the applications stayed down. The runbook had only warned of it.

**Cause.** A mirror follows every change of the source's ACLs, and a ban for the cut-over looks like one that shuts out a thief.

**Fix.** The mirror still copies each change, and remembers for a day those that took away a right to write or to commit offsets. The promotion undoes them in its own metadata entry,
if they only deny everybody all the mirror's topics. Otherwise it lists them, and refuses until it is given `--lift-bans` or `--keep-bans`. A forced one keeps them, and says so.
No mirror copies a new ban that covers only promoted topics. A change of ACLs also restarted the mirror's threads, so that a ban had the whole copy compared again; it no longer does.

| rejected | why |
|---|---|
| Never copying a ban, or lifting all by default | A thief would be let in again |
| A command that freezes the ACLs before the ban | Whoever forgets it has the fault as before |
| Lifting the bans after which the topic was not written again | It guesses wrong for idle topics, and for applications that are stopped in turn |

A tester then moved in waves. Deleting the second mirror took the rights of the first one's live topics; now it leaves every right that a promoted topic may need. A ban that was older than the mirror went unmentioned; now the promotion names it, and keeps it.

**Left.** A mirror follows all of its source's ACLs, so a right that is removed there is removed from promoted topics too. The other choice leaves a revoked user in.
`0f150661` built it: no mirror changed an ACL that covers a promoted topic. A tester then removed a user who could read `*` but not `payroll`. The right stayed and the denial went, so that user could read `payroll`.
Keeping such denials too would have kept bans that the source had lifted, so the commit was reverted.
A second mirror of the same source with `--acls` copies a lifted denial again if that names a group or a transactional id, or covers an unpromoted topic too.

**Tests.** `a_ban_that_closes_the_source_ends_with_the_promotion_and_no_later_mirror_brings_it_back`, `a_promotion_asks_which_bans_of_single_users_were_for_the_cut_over`,
`deleting_a_later_mirror_leaves_promoted_topics_their_rights`, `a_promotion_names_and_keeps_a_ban_that_is_older_than_its_mirror`.
