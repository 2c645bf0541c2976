# A follower that jumped forgot what only its leader had archived of a producer

Fixed. A wrong answer (P7, P18, P21). Found by a reader who had seen no reports.

**How it showed.** A leader archived a producer, and a follower did not. The producer wrote again, and the follower fell behind and jumped over that batch.
Once that follower led, it refused a retry of one of the producer's last five batches as out of order, after which a client may send the records again under a new epoch.
It had also forgotten the producer's last marker, so a late copy of that marker would have ended the next transaction.

**Cause.** Replicas archive at their own pace. A producer that comes back starts a new entry, which is complete only together with its page.
A jump that sent only the changes sent that entry without the page, and the follower overwrote its own complete entry with it.

**Fix.** A leader that has an archive always sends its whole producer state, pages included (`replication/producer_state/transfer.rs`).

**Cost.** In a partition with an archive, a follower that falls behind its leader's memory is sent as much as one that has restarted, and so is out of the ISR for longer. That was not measured.

**Tests.** `a_follower_that_jumps_still_knows_the_batches_that_only_its_leader_had_archived` and `a_follower_that_jumps_still_knows_the_marker_that_only_its_leader_had_archived`
failed before the fix. They ask the new leader's log for its verdict, and run no client.
