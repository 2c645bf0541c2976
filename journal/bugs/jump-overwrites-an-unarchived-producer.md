# A follower that jumped forgot what only its leader had archived of a producer

Status: fixed, wrong answer

Fixed. A wrong answer (P7, P18, P21). Found by a reader who had seen no reports.

**How it showed.** A leader archived a producer, and a follower did not. The producer wrote again, and the follower fell behind and jumped over that batch.
Once that follower led, it refused a retry of one of the producer's last five batches as out of order, after which a client may send the records again under a new epoch.
It had also forgotten the producer's last marker, so a late copy of that marker would have ended the next transaction.

**Cause.** Replicas archive at their own pace. A producer that comes back starts a new entry, which is complete only together with its page.
A jump that sent only the changes sent that entry without the page, and the follower overwrote its own complete entry with it.

**Fix.** A leader sends its whole producer state, pages included, unless the follower's subscription has already been sent every page (`replication/leader/subscription.rs`).

**Cost.** In a partition with an archive, a follower's first jump after a restart, a reconnection or a change of leader carries the whole archive, and so does its first after the leader has added a page.
The follower keeps all those pages in memory until the jump, and is out of the ISR for longer. That was not measured.

**Tests.** `a_follower_that_jumps_still_knows_the_batches_that_only_its_leader_had_archived` and `a_follower_that_jumps_still_knows_the_marker_that_only_its_leader_had_archived`
failed before the fix. They ask the new leader's log for its verdict, and run no client.

**Review.** The first fix sent the archive with every jump. By reading, a follower that falls behind its leader's memory while it saves that archive would then have jumped for as long as the load lasted.
Now the next jump sends only the changes, as it did before. `a_follower_that_jumps_again_is_sent_the_archive_only_if_it_has_grown` and `a_follower_that_jumps_twice_still_knows_the_archived_batches` failed with the first fix.
No real processes were run with a large archive.

**Second review.** Read, and not broken. A producer that is archived during a transfer of changes restarts it as a whole one. Index pages that are added meanwhile count as sent, but hold no producer's state.
A follower that has lost a page or its producer state is sent everything under its next subscription.
