# A transaction stays open in the copy of a repartition topic if the source has purged fewer offsets than there are open transactions

Status: fixed, other

Fixed. A stall. Found by a tester of mirrors, with Kafka 4.4 and with Hawser as the source.

**How it showed.** Three transactions were open in the copy of a `-repartition` topic when its mirror was paused. The source ended all three, and deleted its records up to
one offset beyond the copy's end, which held the first marker. After `resume` the copy had caught up, but kept a transaction open that the source had ended, and `promote` refused.

**Cause.** `Leader::abort_in_hole` puts one marker into each offset of the hole, in the order in which the log lists the transactions. If the hole is smaller than their number, it may
spend an offset on a transaction whose marker is still to come, and have none for the one whose marker was deleted.

**Fix.** One marker, of the reserved id `ProducerId::ALL_COPIED`, ends every copied transaction.

**Cost.** None.

**Test.** `a_hole_with_fewer_offsets_than_there_are_open_transactions_leaves_none_open`.
