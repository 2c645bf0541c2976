# Restored controllers skip the records of a late holder that went on alone

Status: fixed, lost data

Fixed. Lost data. What is left of [a late holder's skipped records](skip-gives-up-a-late-holders-records.md). Found by its fixer, as a limit of that fix.

**How it shows.** A partition has a `min.insync.replicas` of 1. After the controllers' backup one holder acknowledges a record alone. Every node stops, the controllers are restored, and that holder starts over 10 s after the rest, with intact disks.
By then another replica has skipped offsets, and has taken writes beyond them. The record lies in the skip and is not served. Once the holder is back, the partition [goes offline](late-holder-stops-a-partition-that-skipped.md), and `hawser elect-unclean` keeps only one branch's records.
The same holds if min ISR was [lowered after the backup](absent-holder-went-on-with-less-than-the-backup-requires.md), or if the holder went on with [a broker that the backup lacks](added-broker-leaves-no-trace.md).

**Cause.** A partition waits for an absent holder only if that could have gone on with other brokers that are absent or emptied. One broker alone gets 10 s.

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked. Nothing less would do, since the disks that are present have the same bytes as after one broker's death.

**Tests.** `the_record_of_a_late_holder_that_went_on_alone_is_served_unaided_and_with_no_skip`.
