# A salvage does not wait for an unreadable disk that has the last copy of a change

Open. Tiering has no part in it.

**How it showed.** In seed 1900000000006252 on `ad739ff2`, brokers 1 and 2 had stored a change that broker 3 had not. Then all controllers were restored, broker 2 lost both disks, and one disk of
broker 1 was restored from an older image. Its other disk could not be read until a second after the salvage, and was then refused for having another history. Two partitions that needed it stayed offline.

**Cause.** `Showing::of` counts a broker as heard if only one of its disks is unreadable, since two keep the metadata. That is wrong if the other was restored or emptied.

**The way out.** The refused disk is left as it is, and the status names [both choices](../../docs/runbooks/disaster.md#two-histories). The simulator's operator takes neither, since it gives up no history that has a copy. That check stays.

**Why it is open.** Waiting for every unreadable disk would make a blackout need an operator whenever half of the brokers have a dead one. A cure would wait only if the open disks are empty, or older than the
salvaged metadata shows them. It must go into the model of `testing/model-check/src/metadata.rs` first.

**Test.** `a_salvage_waits_for_an_unreadable_disk_beside_a_restored_one` is expected to fail.
