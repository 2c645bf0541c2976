# Restored controllers skip the records of a late holder that went on alone

Open. Lost data. What is left of [a late holder's skipped records](skip-gives-up-a-late-holders-records.md). Found by its fixer, as a limit of that fix.

**How it shows.** A partition has a `min.insync.replicas` of 1. After the controllers' backup one holder acknowledges a record alone. Every node stops, the controllers are restored, and that holder starts over 10 s after the rest, with intact disks.
By then another replica has skipped offsets, and has taken writes beyond them. The record lies in the skip and is not served. Once the holder is back, the partition [goes offline](late-holder-stops-a-partition-that-skipped.md), and `hawser elect-unclean` keeps only one branch's records.
The same holds if min ISR was [lowered after the backup](absent-holder-went-on-with-less-than-the-backup-requires.md), or if the holder went on with [a broker that the backup lacks](added-broker-leaves-no-trace.md).

**Cause.** A partition waits for an absent holder only if that could have gone on with other brokers that are absent or emptied (`is_skip_due` in `controller/src/rules/rivals.rs`). One broker alone gets 10 s.

**The nodes that are present cannot tell this from one dead broker.** Take two runs that are the same until the backup, and in which the other replicas are down from then on. In one, everything stops at that moment, and the holder never starts again.
In the other the holder goes on, and the controllers are then restored. Only the holder and the controllers recorded what followed. The one is absent, and the restore has erased it from the others.
So every disk that is present has the same bytes in both runs, and the same messages arrive. Clocks do not help, since the first run's outage may be as long. Any rule that goes on unaided in the first run does so in the second.

**So the only cure is always to wait** for every holder, or for `hawser remove-broker`. A longer grace only moves the limit. To wait only where min ISR is 1 would cure the test's case, but not the others, since the backup may be wrong about min ISR.
The price is that one dead broker keeps its partitions offline after any restart of everything, until an operator acts. That has not been built, because one ordinary failure is to heal unaided, and is far more common than a restore.
An operator who told the controllers that they were restored would set the runs apart. But a disk that is rolled back unannounced would still not wait.

**What limits the harm.** No offset is used twice, and nothing is deleted until an operator elects. If nobody has written since the restore, that election [keeps the record](salvage-forgets-a-skip.md). After restoring controllers, start all the brokers before them.

**Tests.** `the_record_of_a_late_holder_that_went_on_alone_is_served_though_clients_write_meanwhile` is expected to fail. It passed when tried with the holder 5 s late.
`one_dead_broker_holds_up_no_partition_after_a_restart_of_the_quorum` demands the opposite of the cure.
