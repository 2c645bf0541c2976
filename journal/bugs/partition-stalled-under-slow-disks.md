# A partition took no write for 30 s, with slow disks and a paused broker

Status: fixed, other

Fixed. A stall of one producer, which lost nothing. Seen once, in torture's seed 4606 of the variety `mirrored`.

**How it showed.** Every disk took 100 ms for each operation, and 46 partitions were being repaired. The partition had its leader and all its replicas in sync.
But its only producer had nothing unacknowledged and made no new batch for 38 s, so it was repeating an old one. The history does not record which, or the answers.

**Cause.** A retry from before a producer's last five batches is searched for in the log, by several reads in turn. Each had backfill's priority, and so waited behind all the repairs' reads.

**Fix.** Those reads are a client's, and take turns with fetches.

**Wrong guess.** That any repairs would show it. With two sources and targets that stall as often, backfill's queue stays short, and the priority made little difference: 10 to 20 s against 8 to 12.

**Tests.** `the_search_for_a_retry_does_not_wait_behind_repairs_on_slow_disks`. On three seeds the producer waited 14, 16 and 8 s before, and 4, 4 and 2 s after. The full 30 s were not reproduced.

The stall of 45 s in [another check](../tiering-and-release-check.md) is not this one. Two of three replicas had been wiped, so writes were rightly refused until a repair ended, which [busy cores](busy-cores-slow-a-move.md) had probably slowed. That seed has since stalled for 10.4 and 4.5 s.
