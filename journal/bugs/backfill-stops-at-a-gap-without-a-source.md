# Backfill stops at a gap that nobody can fill, so an unclean election gives up too much, or cannot be run

Status: open

Found by a tester of the operator's tools. With no leader and two running replicas, an election gave up 40 records, of which the other replica had 25 intact. With over 1,000 gaps on each of two replicas, the partition stopped, and no command ended that.

**Cause.** `Backfill::next_window` takes the newest gap, and goes no further while that has no source. The election then writes off all of the survivor's gaps. A report lists only the oldest gaps, so the controller may never see the one that blocks.

**A possible fix.** Pass over a window that has found no source, and ask from where a source's records begin.
