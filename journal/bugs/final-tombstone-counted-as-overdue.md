# The simulator demanded the purge of a partition's last record

Status: not fixed

No bug of the broker's. The check was wrong. Seed 426359572 showed it, on `d277c3d`. Found by the simulator.

**How it showed.** A tombstone was reported as overdue, although every replica had ended its purge.

**Cause.** The last record [is never removed](../../docs/internals/storage.md), as in Kafka. So the check writes one more record before it waits. A write without idempotence, which the network had delayed, came 0.1 s after that one, and ended with a tombstone.

**Fix.** If the log ends with a tombstone or a marker, the check writes another record behind it. Every tombstone must then go.

**Cost.** None.

**Tests.** That seed fails with the old check, and passed with the first fix, which passed over the last record.
`a_final_tombstone_that_only_a_marker_follows_stays_and_is_not_overdue` fails with that one.

**Review.** The old check was wrong: in that seed, the only tombstone left was the last of 67 records. With the purging of tombstones switched off, the new check still fails that seed.
The check's own tombstone is never the last record, so there is always one to purge. A final tombstone that only transaction markers follow still raised a false alarm, since a marker is no record to compaction. Hence the present fix, which excuses no tombstone.

**Second review.** The present check is stricter than the first fix: it counts every tombstone, and writes only where the last record is one, or is a marker. It raised no false alarm in 2,000 further seeds.
