# After a salvage under clocks that are behind, offsets, producers and transactional ids expire late

Open. Late expiry, which loses nothing. Found by the simulator's check that what is due does go.

**How it shows.** All the controllers lose their disks while the clocks are a day behind. What was written before is then kept a day longer than its retention.

**Cause.** Brokers keep no note of the cluster time, so after such a salvage it begins again at the date. The earlier stamps are then in the future.
A disk dates such a stamp of a segment by when it first saw it. Coordinators, producer state and a purge that is waiting do not.

**Fix.** None has been tried yet. They should do as the disk does.

**Tests.** `an_offset_expires_although_the_clocks_were_behind_when_the_metadata_was_salvaged` is expected to fail. Random runs that have both wrong clocks and
controllers that were set back check only that records go.
