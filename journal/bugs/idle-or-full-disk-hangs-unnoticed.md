# A disk that hung while it was idle or full was never noticed

Status: fixed, wrong answer

Fixed. Found by the tester of the core, on `f8a60b92`. An earlier tester had the full disk as a lead.

**How it showed.** With an idle disk hung, the status said Healthy, nothing was rebuilt and retention stopped. With three full disks and the leader's hung, reads stopped beside two intact replicas.

**Cause.** A disk was judged only by the writes and reads that it had been given, and a full one not at all. The controller also ranked a stalled disk as high as a full one, so the leader stayed.

**Fix.** Maintenance reports each tick, and a disk that reports none for 25 stall timeouts is stalled. That and reads are watched on a full disk too. A full disk leads before a stalled one.

**Cost.** One event a second for each disk. The storage tests' rig leaves that event out of what it has heard.

**Tests.** `a_disk_that_hangs_with_nothing_to_write_is_noticed` and `a_full_disk_that_hangs_gives_up_its_leaders`.
