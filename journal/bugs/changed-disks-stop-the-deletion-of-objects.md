# A cluster whose disks were all replaced, or moved during the upgrade, deletes no objects

Open. A regression of [the roll call](../store-ownership.md), found by its tester in two runs of two. The status warns, and [the manual's remedy](../../docs/tiering.md#choose-a-store) works.

**How it shows.** Every disk is replaced by `hawser disk open`, and later everything restarts. Or each broker gets a copy of its disk and the new release in one restart.

**Cause.** `Receipts::note` creates no file on a new disk. And the roll call counts brokers of the old release as new ones, which do not outvote a copy.

**Test.** None yet.
