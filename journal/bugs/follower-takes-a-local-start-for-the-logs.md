# A follower that has not heard of tiering tells its local start as the log's

Status: open

A wrong answer, for as long as one broker's metadata trails. No record is lost.

**How it shows.** Seed 800000000012202, at `daeca043`: "1/1 starts at 878 too soon". A follower answered a consumer's Fetch with the log start offset 878, while the offsets from 655 on were in the object store.
Seed 800000000020005 failed alike, two seconds after tiering was turned on. Those are 2 of 20,100. The runs have share groups, but the answers do not involve them.

**Cause.** Tiering had been turned on 0.8 s earlier. The leader uploaded, raised its local start, and fed that start to the follower, which trimmed its log. The follower's metadata was still from before the change.
So its log had no tier, and `Log::earliest` gave the local start. That last step is read from the code, and not traced.

**What may follow.** A consumer that reads from the nearest replica, behind that offset, may get OFFSET_OUT_OF_RANGE and be reset. That has not been seen.

**A possible fix.** A follower tells clients of no start beyond the one in its own metadata, and sends them to the leader for earlier offsets.

    cargo run --release -p hawser-sim -- replay 800000000012202 --log debug
