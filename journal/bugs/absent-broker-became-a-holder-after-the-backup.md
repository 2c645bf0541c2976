# Restored controllers use offsets again that were committed with a broker which they know nothing of

Open. Lost data. What is left of [one absent holder](one-absent-holder-may-have-gone-on.md).

**How it shows.** Two of a partition's three brokers are stopped, and the controllers are backed up. A new broker joins the cluster, is given a replica, and acknowledges a record with the third.
After a blackout all the controllers are restored, and started with only the two stopped brokers. Those acknowledge another record at the same offset.
The model check finds two more ways, each of which it now assumes away: a broker in the ISR closes its disks cleanly without any controller hearing of it, or a leader crashes just as a follower is admitted to the ISR, and that follower goes on alone.

**Cause.** Every node that is present is exactly as it would be after a clean restart with one dead broker, which by the metadata at hand could have committed nothing.

**The restored controllers cannot cure it.** They and the two brokers have the same bytes and get the same messages in both cases, so they act alike. After a clean restart with one dead broker they must
go on at the next offset, unaided and at once. So they do that here too, and any cure must keep the *other* side from acknowledging at that offset. The two stopped brokers can record nothing for it, since they are down.

**A cure on the other side, which has not been built.** Call a broker *new* from its first registration until min ISR brokers that are not new have that registration on their disks, or all of them if they are fewer.
Let no replica on a new broker join an ISR while min ISR of the partition's brokers are down and have not been removed. Then of the brokers that a backup lacks, the first to stop being new was recorded by min ISR brokers that the backup does list.
If one of those starts, it shows that the controllers were restored. If none does, they are enough unheard brokers for `may_be_outrun`.
An ordinary restart and the repair after one dead broker are untouched. The price falls on a cluster in which fewer than min ISR of the old brokers still run: added brokers bring writes back only after `hawser remove-broker`.
It takes a new note in the metadata, a count of what the heartbeats say of the disks' metadata copies, and a line in `hawser status`. It does nothing for the two ways that the model assumes away.

**What limits the harm.** Every controller must have been restored, and every broker that has seen later metadata must be absent. After restoring controllers, start all the brokers before them.

**Tests.** `restored_controllers_do_not_use_offsets_again_that_a_broker_unknown_to_them_has_committed` is expected to fail.

**Review.** The entry used to say that the only cure would stall an ordinary restart. That holds only for cures in the restored controllers. The cure above is reasoned, and has been neither modelled nor tested.
