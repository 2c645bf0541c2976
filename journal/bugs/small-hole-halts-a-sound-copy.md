# A sound copy halts at a hole with fewer offsets than it has vanished transactions

Open. [The fix that caused it](copy-misses-a-purged-marker.md) has the measurements. Nothing wrong is shown, and the topic must be copied afresh. The halts that [a clock caused](copy-aborts-a-purged-tombstone.md) are gone.

**Cause.** Each such transaction needs an offset of the hole for its substitute marker.

**Rejected by argument.** One marker for all: a consumer ends an abort only at a marker with that producer's id, and would hide its later records.

**Test.** `two_transactions_whose_records_are_gone_pass_a_hole_of_one_offset` is expected to fail.
