# Restored controllers use offsets again if a broker that is back shows them only empty disks

Open. A wrong answer. What is left of [an emptied holder](lost-rival-is-forgotten-early.md). A fix is left to try.

**How it shows.** A record is acknowledged after the controllers' backup. They are restored, all of the partition's brokers restart, and a replica that had stopped cleanly uses the record's offset again.
The holder that has the record is absent or emptied. It had gone on with a broker that the backup lists as no holder, and that one comes back with empty disks.

**Cause.** A broker counts as heard once it shows any disk (`controller/src/state_machine/unheard.rs`). An empty one has seen no metadata, so it does not show that the controllers have lost none.

**The fix that is left to try.** Such a broker should count like a removed one until the elections are over. To leave it unheard will not do: while any partition is offline, the new replicas on its working disks
would pass for absent holders, and stall failovers. The notes now [record which disks are unheard](holder-is-heard-by-another-disk.md), which has cured a holder that is back with an empty disk and a dead one.
But an unheard disk counts only for partitions that list a replica on it. To count a replaced one for every partition was not built.

**What limits the harm.** Every controller must have been restored, and no disk that has seen later metadata may be open.

**Tests.** `nor_those_of_a_holder_whose_new_follower_is_back_with_empty_disks` is expected to fail. `nor_those_of_a_holder_that_is_back_with_an_empty_disk_and_a_dead_one` has passed since that cure.
