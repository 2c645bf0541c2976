# A waiting move dropped the last intact replica

Status: fixed, lost data

Fixed. Lost data. The review's faults 1.

**How it showed.** A move waited for a broker that was down. The three in-sync brokers then died together, and the two that were to stay lost their
disks. The third came back to find its replica deleted, and 20 of 30 acknowledged records were gone.

**Cause.** The controller ended a move whenever the replicas' states allowed it. The leaving replica's own failure lowered the bar, and the others
counted as in sync only because their deaths had not been noticed. Cancellations, repairs, drains and a lower replication factor shared those lines.

**Fix.** A move drops a replica only in a change that the leader proposes, after every in-sync follower has answered it. Nor may it lower the number of holders
below what was asked for. `remove-broker` deletes nothing by itself: the replicas go by such moves. While a broker of the previous release leads, its moves
end unasked as before, but never while a holder is outside the ISR.

**Cost.** A move ends one round trip and one metadata change later. A proposal has one more field.

**Tests.** `the_failure_of_a_leaving_replica_ends_neither_a_move_nor_its_cancellation` and
`a_lower_replication_factor_drops_no_replica_in_favour_of_brokers_that_have_just_died`. Both fail with the planted bug `end-a-move-unasked`.

**Review.** Read only. Nothing was found.
