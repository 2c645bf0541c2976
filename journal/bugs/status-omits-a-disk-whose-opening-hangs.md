# The status said "Healthy" beside a new disk whose first opening hung

Status: fixed, other

Fixed. A false report. What [an earlier fix](status-omits-a-disk-that-never-opened.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, one of a new broker's two disks hung from the start. The status listed only the other.

**Cause.** A disk gets into the metadata once it has been opened, and heartbeats named only the paths that had failed to open.

**Fix.** Heartbeats also name the configured paths that are being opened. The status shows those without a known disk as absent, as it does a known disk during its recovery.

**Cost.** A heartbeat has a new field at feature level 3. Below that level such a disk still shows only in its node's `/health`.

**Tests.** `the_status_shows_a_new_disk_whose_first_opening_hangs` fails without it.

**Review.** Read, and no fault found. Only the status uses the new field, so no decision depends on it.
