# A full disk puts retention off by an hour

Open. A stop. The review's devices 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A range that was released but not yet journaled is taken for a gap, whose records count as young as they could be.

**Fix.** None has been tried yet.

**Tests.** [`full_disk_stops_retention_for_an_hour`](../../testing/known-bugs/scripts/full_disk_stops_retention_for_an_hour.py) is expected to fail.
