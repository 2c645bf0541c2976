# Damage to the last write on every holder, after a power loss, let its offset be used again

Status: fixed, wrong answer

Fixed. A wrong answer, and lost data. It was listed among the limits of the guarantees. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A record was acknowledged, all its holders lost power within a second, and the record's bytes were damaged in each journal. Every disk reopened shorter and reported nothing, and the next record got the same offset.
Damage a little earlier in that second made a disk lossy, and could cost what followed it.

**Cause.** The outline was fsynced once a tick, and [for an only holder](damage-after-a-power-loss-reuses-an-offset.md). With one fsync, no bytes can tell a write that was damaged from one that was torn, or a blanked one from one that never began.

**Fix.** A group commit is reported durable only once its outline is fsynced too. That removes the tick's fsync, and the command by which a broker told its disks of only holders.
Recovery writes the outline's last frame again, as it does the journal's, since that fsync may have failed.

The other choice was to skip offsets after every blackout, since any end could be a damaged one. That would hide the loss, and would break off open transactions after an ordinary power cut.

**Cost.** Two fsyncs for each group commit, one after the other, on every disk. The second appends to a file, which on ext4 takes about three operations of the device.
With `hawser-bench speed fleet --rate 60000` on one quiet 32-core machine, in turns, p50 was 24.4, 16.8 and 15.0 ms before, and 22.4, 19.5 and 24.3 after. p99 was 69, 45 and 55 ms, and then 52, 53 and 67.
So the median write is about 5 ms slower, which is within the noise, and rate and CPU are the same. Capped devices and the highest rate have not been measured, and will show more. [performance.md](../../docs/performance.md) is from before this.

**Tests.** `nor_does_the_same_damage_on_every_holder` and `an_outline_outlasts_a_power_loss_at_once` fail without the second fsync. The simulator and storage's model test no longer excuse a short outline after a power loss.

**Review.** Reading found no fault. A rolling upgrade from `ab53891` under load, with a rollback, the rise to level 3 and two crashes of all nodes, kept all 73,314 records.
The simulator's new check was looser in one case: it excused a journal file that was wholly lost together with its outline. It demands a report of that again.
