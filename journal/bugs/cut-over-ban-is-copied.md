# `--acls` copied the ban that closed the source, so applications were refused after the promotion

Fixed. Nothing was lost, but the applications stayed down. The runbook had only warned of it.

**Cause.** A mirror follows every change of the source's ACLs, and a ban for the cut-over looks like one that shuts out a thief.

**Fix.** The mirror still copies each change, and remembers for a day those that took away a right to write or to commit offsets. The promotion undoes them in its own metadata entry,
if they only deny everybody all the mirror's topics. Otherwise it lists them, and refuses until it is given `--lift-bans` or `--keep-bans`. A forced one keeps them, and says so.
A change of ACLs also restarted the mirror's threads, so that a ban had the whole copy compared again; it no longer does.

| rejected | why |
|---|---|
| Never copying a ban, or lifting all by default | A thief would be let in again |
| A command that freezes the ACLs before the ban | Whoever forgets it has the fault as before |
| Lifting the bans after which the topic was not written again | It guesses wrong for idle topics, and for applications that are stopped in turn |

A tester then moved in waves. Deleting the second mirror took the rights of the first one's live topics; now it leaves every right that a promoted topic may need. A ban that was older than the mirror went unmentioned; now the promotion names it, and keeps it.

A later mirror also went on governing the promoted topics. A right that was tidied away at the source, or a ban on `*` for the next wave, stopped their applications here, and a right that was revoked here came back.
Now no mirror adds or removes an ACL that covers a promoted topic. A new one of the source's is copied for each of the mirror's own topics. Since any group or transactional id may be a moved application's, rights to those are not removed either.
Rights to the cluster do follow the source.

**Left.** A right on `*` that is already here must be revoked here too, also for the later mirror's topics. Denials of groups and transactional ids still follow the source, lifted ones too.

**Tests.** `a_ban_that_closes_the_source_ends_with_the_promotion_and_no_later_mirror_brings_it_back`, `a_promotion_asks_which_bans_of_single_users_were_for_the_cut_over`,
`a_later_mirror_neither_gives_nor_takes_a_right_to_a_promoted_topic`, `deleting_a_later_mirror_leaves_promoted_topics_their_rights`, `a_promotion_names_and_keeps_a_ban_that_is_older_than_its_mirror`.
