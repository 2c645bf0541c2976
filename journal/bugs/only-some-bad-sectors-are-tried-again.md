# Unreadable sectors were tried again in only 100 places of a replica

Status: fixed, lost data

Fixed. Lost data, if no other replica has the batches. Found by reading.

**How it shows.** A replica loses batches to more than 100 separate sectors, which later work again. The batches of the further sectors stay missing.

**Cause.** The catalog [remembered](readable-again-sector-stays-a-gap.md) at most 100 places for each replica.

**Fix.** The bound is gone. Merging a file's places was rejected: the offsets between them may be missing for another reason, such as compaction, and must not come back.

**Cost.** The checkpoint grows by the description of one segment for each separate gap, until that is repaired or deleted. Every such gap is tried in each round, and keeps its file. The format is the same.

**Tests.** `any_number_of_sectors_that_can_be_read_again_cost_nothing` was an expected failure, and passes unchanged.

**Review.** By reading, with nothing measured. Two steps had relied on the bound: releasing many places at once took quadratic time, and every commit record went through all places. Both are changed, with no test of their own, since only their time differs.
Each repair still goes through all of its replica's places once. The checkpoint's files keep a quarter to spare while there is space, and may then use the emergency file, which is not sized for them.
So thousands of new gaps on a disk that is already full can outgrow both, which is [an open bug](gaps-keep-a-disk-full.md). Their extents alone could before, but it now takes several times fewer.

**Second review.** The two changed steps were read, and not broken. Real brokers with 6,000 gaps in a replica restarted, and were served again after the elections. Nothing was timed.
