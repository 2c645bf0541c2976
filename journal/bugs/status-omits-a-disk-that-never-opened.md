# The status said "Healthy" beside a failed disk that had never been opened

Status: fixed, other

Fixed. A broken promise, found by the check of the promises (P48).

**How it showed.** One of a new broker's two configured disks could not be opened. `hawser status` showed "1/1" disks, said "Healthy" and exited with 0.

**Cause.** The status listed the disks in the metadata, and a disk gets there only once it has been opened and has an id. Heartbeats did name the path, but the controller only looked for it among the known disks.

**Fix.** The active controller keeps each broker's latest list of unreadable paths, and the status shows those without a known disk as failed. A broker leaves out a path that neither its configuration nor the metadata names, so a mistyped `hawser disk open` does not degrade the cluster. No format has changed.

**Cost.** The list is not in the metadata, so a new active controller shows such a disk only from the broker's next heartbeat. A new disk whose first opening hangs needed [a further fix](status-omits-a-disk-whose-opening-hangs.md). During an upgrade, an older broker still reports mistyped paths.

**Tests.** `the_status_shows_a_configured_disk_that_has_never_opened_but_no_mistyped_path`, which times out without the fix.

**Review.** With real processes, the status stayed degraded in every answer while the active controller was killed and restarted, and was healthy once the disk was taken out of `disks`. But `hawser drain --disk`, which the runbook gives for a failed disk,
and `hawser remove-disk` answered "broker 2 has no disk 0000000000000000". They now say what to do, and a further assertion in that test failed before that.
Read only: a new disk that fails at the path of one that was drained and is gone counts as that one, and is not shown. That cannot be helped: a disk that does not open has no id, so it looks just like the drained one, left in `disks`. Neither holds a replica.
