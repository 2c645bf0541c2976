# Two seeds of the crash model fail on a disk that is both full and corrupt

Open, and not traced. Either may be a fault of storage or of the model. Neither was shown on real processes.

| seed | found by | what fails |
|---|---|---|
| 22, on `ad2a886f` | CI | "A loss is hidden": a recovery no longer reports a lost tail, though nothing was written since the one that did |
| 3438 | A minute of further seeds | A recovered commit point lies outside the expected range |

Replay them with `SEED=N cargo test -p hawser-storage --test disk hidden_by_a_disk_that_fills_up`.

Seed 22 fails only with [the longer life of cached indexes](slow-disks-still-stall-a-partition.md), which was taken back. That shows no cure: the cache changes the count of operations, and so where faults strike.

**Test.** `seed_3438_of_a_corrupt_disk_that_fills_up` is expected to fail.
