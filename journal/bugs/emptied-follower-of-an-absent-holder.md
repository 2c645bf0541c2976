# Restored controllers used offsets again that an absent holder had committed with a follower whose disk was then lost

Status: fixed, lost data

Fixed. Lost data. Missed by [the fix for one absent holder](one-absent-holder-may-have-gone-on.md), and found by a reviewer in the simulator.

**How it showed.** One of three brokers is stopped, the controllers are backed up, and the other two acknowledge a record. After a blackout the controllers are restored.
The leader stays away, and its follower starts with empty disks. The stopped broker led, and acknowledged another record at the same offset.

**Cause.** Only a replica that was doubtful or behind counted as one with which the absent holder may have gone on. One whose disk is gone is never reopened, so it stays eligible.

**Fix.** A replica whose disk is gone counts too.

**Cost.** After a restart of the controllers and of all its brokers, a partition with one holder absent and another's disk gone waits for that holder, or for `hawser remove-broker`.

**Tests.** `restored_controllers_wait_for_an_absent_holder_whose_follower_has_lost_its_disk` failed before the fix. The model check loses no disks where it restores the controllers.

**Review.** A second reading found no flaw. A failed disk is away and not gone, and a replica that is gone never reports, so it always counts as one that may be ahead. The replica of a broker that was removed counts too,
for as long as the partition lists it. So the cost is also paid where no spare broker has taken its place. The removal that ends the wait [made no skip](removed-rival-leaves-no-skip.md), which is fixed.
