# A backlog of tiered objects expires one at a time

Status: fixed, other

Found by the simulator, in seed 919 of `68f5d7e7`. After an outage some 30 objects were due, and the log start passed one of them in each half second, until the run's bound was up.

**Cause.** After a deletion the leader no longer knew its oldest object, and listed only that one. If it was due, the leader proposed to delete it alone, and so never came to list the others.

**Fix.** Such a listing only names the oldest object. If that is due, the full listing follows before anything is proposed.

**Test.** Only the seed, which passes with the fix. No story shows it.
