# One broken link left transactions open, and visible in only some of their partitions

Status: fixed, other

Fixed. A stall. The review's promises 2 and devices 7.

**How it showed.** A transaction's coordinator could not reach the leader of one of its partitions. An acknowledged commit never reached that partition, nor did the abort of a transaction that had timed out, so readers of committed records stopped there.

**Cause.** Markers, and the check of a transaction's first write, went only over the direct link.

**Fix.** While a [link is broken](../broken-links.md), every transaction message that is sent over it also goes through the active controller. Those messages were already harmless when repeated or late.

**Cost.** Two new messages, from feature level 3 on. The controller carries the transaction messages of a broken link. Each end takes about 3 s to find the link broken.

**Tests.** `transactions_end_and_begin_although_their_coordinator_cannot_reach_the_leader`, seen to fail without the pings. The review's script was rerun, and holds.

**Review.** `relayed_transaction_messages_do_no_harm_when_they_arrive_again_in_a_later_transaction` repeats every relayed message, in reverse order, before, during and after two more transactions of version 2. It found nothing.
