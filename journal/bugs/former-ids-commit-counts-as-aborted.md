# A lost commit marker counted as an abort, if its producer had since used many partitions and got a new producer id

Status: fixed, wrong answer

Fixed. A wrong answer. What [a fix](forgotten-commit-counts-as-aborted.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test of the coordinator, a producer committed in one partition and then in 39 others, and ran out of epochs. The coordinator could then no longer name the first partition's marker.
Had that partition lost it in a skip, and been unable to ask until then, its leader would have aborted the transaction.

**Cause.** For the partitions that it no longer remembered, a coordinator knew the outcomes of the current producer id only. Under transactions v2 that id changes every 32,767 transactions.

**Fix.** Before a new producer id's first transaction, all that is known of the former id's markers moves to a record of its own, and never changes again. A leader's question is answered from there too.
Since the stand-in [stays as it was](commit-counts-as-aborted-after-two-skips.md), it cannot commit a transaction [whose record an unclean election lost](stand-in-commits-a-lost-transaction.md).

**Cost.** One record in `__transaction_state` for each former producer id, which is kept and charged like an idle transactional id. A partition that cannot ask for that long, a week by default, still aborts, as it does once an idle id has expired.
The record's transactional id begins with a zero byte and `retired-`. Clients may not use such ids, and listings leave them out, but a reader of the topic sees them.
A former id's lost marker is sent again only when the leader asks, and no longer before the next transaction writes there.

**Tests.** `a_commit_can_be_sent_again_after_many_partitions_and_a_new_producer_id` was an expected failure. It now also covers a failover, a later commit in the same partition, and the record's expiry.

**Review.** By reading only. No fault was found with a crash between the two records, a skip or an unclean election that loses them, or feature level 2, at which there is nothing to move.
