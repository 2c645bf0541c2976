# After `elect-unclean` on a mirror's copy, the status blames the source

Status: open

Found by a tester, in two runs of two, and on `a4ebb887` too. `mirror status` and `mirror promote` said that the intact source was truncated. That invites `promote --force`, where a fresh copy would bring the record back.

**Cause.** Not traced. The halt is recorded as `Truncated`, and not as `LostHere`. No test is written.

**Leads of the same tester.** By reading, a reset to exactly the copied start does not lift `awaits_promotion`. And once on each build, damaged objects beside a gap on all replicas left 234 records unreadable that were intact on the disks, while the status was healthy with a warning. `spare_gaps` seems to trim without reading the store again.
