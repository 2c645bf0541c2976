# Restored controllers use offsets again that one absent broker committed after min ISR was lowered

Open. Lost data. What is left of [one absent holder](one-absent-holder-may-have-gone-on.md), now that [added brokers are allowed for](absent-broker-became-a-holder-after-the-backup.md). A fix is left to try.

**How it shows.** Two of a partition's three brokers are stopped, and the controllers are backed up. An operator lowers `min.insync.replicas` to 1, and the third broker acknowledges a record.
After a blackout all the controllers are restored, and started with only the two stopped brokers. Those acknowledge another record at the same offset.
The model check finds two more ways, each of which it now assumes away: a broker in the ISR closes its disks cleanly without any controller hearing of it, or a leader crashes just as a follower is admitted to the ISR, and that follower goes on alone.

**Cause.** Every node that is present is exactly as it would be after a clean restart with one dead broker, which by the metadata at hand could have committed nothing. They must then go on at the next offset, unaided and at once.
So any cure must keep the *other* side from acknowledging at that offset.

**Cures that are left to try.** Neither has been built. To make the lowering wait for `hawser remove-broker`, as an added broker does, would take away what the setting is lowered for.
The lone leader could skip offsets instead. But restored controllers that do suspect it skip as well, from the same offset, so the two would need different targets.

**What limits the harm.** Every controller must have been restored, and every broker that has seen later metadata must be absent. After restoring controllers, start all the brokers before them.

**Tests.** `nor_those_that_were_committed_after_min_isr_was_lowered` is expected to fail.
