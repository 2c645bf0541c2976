# Two seeds of the crash model failed on a disk that is both full and corrupt

Status: not fixed

Both were faults of the model, and so was a third. Storage is unchanged. CI found seed 22, and further seeds the others.

| seed | what the trace shows | the model now |
|---|---|---|
| 3438: a recovered commit point was out of range | One write committed replica 4 up to offset 75, and then deleted it. Damage took the deletion. The disk called itself lossy, and had the replica at 75. The model knew each log only between writes, so never beyond 63 | keeps a log after each change. A lossy disk must still show a state that the log has had |
| 22, with [the longer life of cached indexes](slow-disks-still-stall-a-partition.md): "a loss is hidden" | A recovery at write 71 reported a lost tail. Damage to the journal's end then took writes 69 to 71, and the corrupt batch with them. The next recovery reported a damaged end | excuses a lost tail that is no longer reported if a damaged end has taken writes from before its report |
| 7677, and three more in 24,000 runs: "a whole journal passes for damaged" | A power loss undid part of a write to the journal or its outline, and damage hit the other file. The table calls an end without either mark damaged, which errs on the safe side | allows a damaged end if one kind of file was damaged and a power loss has changed the other |

A damaged end is the wider admission: no replica of that disk counts as whole in an election. The cache had only changed the count of operations, and so where the faults struck.

**Wrong guess.** That a first recovery had no space to read beyond the damage, and a second had.

**The test cannot fail by chance.** It runs seeds 0 to 299 on one thread, with a clock and a file system of its own. Only a change of storage or of the model changes a seed's outcome.

**Tests.** `that_holds_in_the_seeds_that_once_misled_the_model` has 3438, 7677 and 5112, which fails as 22 did but without the longer cache. Seed 22 passes with that cache put back.
