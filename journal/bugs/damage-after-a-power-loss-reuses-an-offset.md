# Damage to the last writes before a power loss let an only replica use their offsets again

Status: fixed, wrong answer

Fixed. A wrong answer. Found by the author of the fix for [a damaged end](damaged-end-passes-for-a-torn-write.md), and reproduced by a reviewer.

**How it showed.** A partition had one replica. A record was acknowledged, the power failed within a second, and that record's bytes in the journal were damaged. The disk reopened
shorter and reported nothing, and the next record got the same offset.

**Cause.** The outline was fsynced once a tick, so it could lack the journal's last group commits. Damage to the last of those looks exactly like a write that the power loss tore.

**Fix.** A group commit that has batches of a partition's only holder is reported durable only once its outline is fsynced too. Recovery then sees the damage, and the replica skips offsets.

**Cost.** A second fsync for each such group commit, which the other partitions on that disk wait for too. That is every write on a standalone node. Its effect on latency has not been measured.
[Every disk now pays that](damage-on-every-holder-reuses-an-offset.md), whatever it holds.

**Tests.** `damage_to_the_last_write_before_a_power_loss_gives_its_offset_to_no_other_record`, which failed before the fix.

**Review.** No offset was used twice in 320 stories. The last write's block was blank or unreadable, or its file was cut short, emptied or deleted. The power failed again
up to 100 ms into the restart. The holder was the only replica, or was left alone by a release during that very write. Each partition skipped offsets or stayed offline.
The cost was not measured.
