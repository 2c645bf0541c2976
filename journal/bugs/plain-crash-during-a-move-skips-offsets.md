# A plain power loss during a move made offsets leap

Status: fixed, other

Fixed. A needless leap of offsets. Found by a reviewer of the fix for [refilled offsets](offsets-refilled-after-a-crash.md).

**How it showed.** The power failed while a partition was being written to and moved, and every disk came back intact. The log resumed ten billion offsets further on,
even with a replication factor of 1. Of 400 simulated blackouts at different moments of two moves, 179 partitions did so.

**Cause.** A comparison proved nothing if a replica with gaps went further than the winner. But a leader sends batches before it has fsynced them, so a move's new replica
often has one that no holder kept.

**Fix.** How far a move's new replica goes casts no doubt on the holders. A commit that it knows of still does. None of the 800 partitions skips now.

An original replica that has gaps, and is ahead of every holder when the power fails, still causes a skip. It cannot be told from a former holder whose batches were committed.

**Cost.** If every holder's disk goes back unnoticed during a move, an offset can be used again, as it can at any other time.

**Tests.** `a_plain_power_loss_skips_no_offset_though_the_new_replica_of_a_move_is_ahead`, which wrote at offset 11000000000 without the fix.

**Review.** Read only. Nothing was found beyond the cost above.
