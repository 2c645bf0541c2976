# A follower that has not heard of tiering tells its local start as the log's

Status: fixed, wrong answer

A wrong answer, for as long as one broker's metadata trails. No record is lost.

**How it shows.** Seed 800000000012202, at `daeca043`: "1/1 starts at 878 too soon". A follower answered a consumer's Fetch with the log start offset 878, while the offsets from 655 on were in the object store.
Seed 800000000020005 failed alike, two seconds after tiering was turned on. Those are 2 of 20,100. The runs have share groups, but the answers do not involve them.

**Cause.** Tiering had been turned on 0.8 s earlier. The leader uploaded, raised its local start, and fed that start to the follower, which trimmed its log. The follower's metadata was still from before the change.
So its log had no tier, and `Log::earliest` gave the local start. That last step is read from the code, and not traced.

**Fix.** With an object store, a follower whose log starts beyond its metadata's start, and has no tier, sends consumers to the leader. To tell the metadata's start would have let a start go back.

**Cost.** The same happens for a moment if an ordinary deletion reaches a follower before the metadata does.

**Test.** `a_follower_that_has_yet_to_hear_of_tiering_tells_no_local_start_as_the_logs`.
