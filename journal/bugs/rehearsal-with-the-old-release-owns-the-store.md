# A copy of a cluster that first runs `f8a60b92` can delete the original's objects

Open. Lost data. Found by the tester of [the roll call](../store-ownership.md), in two runs of two. No fix has been tried.

**How it shows.** The disks are copied with `cp -a`, started once with `f8a60b92`, and upgraded. A topic is deleted there. The original then serves none of its 1,000 records.

**Cause.** The old release rewrites the disk's receipt at each start, so `node/tiering/receipts.rs` no longer sees that it is a copy.

**Test.** None yet.
