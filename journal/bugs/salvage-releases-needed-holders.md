# A salvage released holders that every commit had needed

Status: fixed, other

Fixed. A stall (P14). The simulator found it as seed 1000000770000898.

**Cause.** With min ISR 3, a salvage released two holders whose disks had failed, since the third had kept running. The third was then emptied. The two came back with every record, but only `hawser elect-unclean` would let them lead.

**Fix.** A salvage [releases no holder](leader-is-lost-just-after-a-salvage.md).

**Test.** `a_salvage_releases_no_holder_that_every_commit_needed`.
