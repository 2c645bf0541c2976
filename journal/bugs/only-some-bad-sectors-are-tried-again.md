# Unreadable sectors were tried again in only 100 places of a replica

Fixed. Lost data, if no other replica has the batches. Found by reading.

**How it shows.** A replica loses batches to more than 100 separate sectors, which later work again. The batches of the further sectors stay missing.

**Cause.** The catalog [remembered](readable-again-sector-stays-a-gap.md) at most 100 places for each replica.

**Fix.** The bound is gone. Merging a file's places was rejected: the offsets between them may be missing for another reason, such as compaction, and must not come back.

**Cost.** The checkpoint grows by the description of one segment for each separate gap, until that is repaired or deleted. Every such gap is tried in each round, and keeps its file. The format is the same.

**Tests.** `any_number_of_sectors_that_can_be_read_again_cost_nothing` was an expected failure, and passes unchanged.
