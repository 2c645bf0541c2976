# One seed in 500 with share groups fails

Status: open

Of the first 3,551 to finish from seed 800000000000000, at `7f707cb8`, seven failed. None is traced, and share groups stay off until they are.

| seeds, less 800000000000000 | what |
|---|---|
| 396, 979, 1407, 2951, 2993 | After all is mended, the group with dead letters keeps a lag, of 5 to 1,275 records |
| 410 | A partition stays offline, with all three replicas doubtful. That may have nothing to do with share groups |
| 3199 | The check itself panics, at "it was created" in `sim/checks/shares.rs` |

    cargo run --release -p hawser-sim -- replay 800000000000396 --log debug
