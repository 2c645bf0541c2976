# Damage to the last writes before a power loss lets an only replica use their offsets again

Open. A wrong answer. Found by the author of the fix for [a damaged end](damaged-end-passes-for-a-torn-write.md), and reproduced by a reviewer.

**How it showed.** A partition has one replica. A record is acknowledged, the power fails within a second, and that record's bytes in the journal are damaged. The disk reopens
shorter and reports nothing, and the next record gets the same offset. With more replicas it takes the same damage on every holder, since a lone survivor skips offsets anyway.

**Cause.** The outline is fsynced once a tick, so it may lack the journal's last group commits. Damage to the last of those looks exactly like a write that the power loss tore.

**Fix.** None yet. The disk holds nothing that tells the two apart. Either the outline is fsynced before the acknowledgement, which is a second fsync for each write, or an only
replica skips offsets after any torn write, which makes them leap after a plain crash.

**Tests.** `damage_to_the_last_write_before_a_power_loss_gives_its_offset_to_no_other_record` is expected to fail.
