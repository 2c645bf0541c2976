# Group commits for each core

2027-01-10. Current. It adds to the budget for each device of [one-device.md](one-device.md).

## The problem

Tidewater's brokers have twelve disks and four cores. Six such machines carried one broker's share each, 30 MB/s of replicas, with the twelve folders on one ext4 device.
Each folder committed every 4 ms, so a broker made 2,800 group commits a second, of 10 KB. Each took its thread 290 µs and the device six writes, and was small enough to write zeros ahead.

So the device was sent 100 MB/s, and the journals' threads ran for 0.8 of a core and waited for 4.0. The broker's own thread waited longer than it ran. Twelve devices would be worse, since each would commit every 2 ms.

## The options

Zen 3 VMs on shared hosts, single runs of 25 s. The generators' machines were noisy, so the broker's mean is the better figure. Waits are in ms.

| each folder's period; turns | 10,000 events a second: Produce's mean | the clients' p50 | cores | device MB/s | 20,000: mean | p50 | cores | MB/s |
|---|---|---|---|---|---|---|---|---|
| 4; four, as it was | 35 | 47 | 1.47 | 102 | 52 | | 1.57 | 110 |
| 8; all together | 21.5 | 30 | 1.24 | 66 | 41 | 53 | 1.47 | 97 |
| 8; four | 28.5 | 38 | 1.30 | 66 | 50 | 65 | 1.52 | 97 |
| 16; two | 23.6 | 33 | 1.08 | 51 | 34 | 44 | 1.34 | 85 |
| two folders, every 2 | 13.3 | 24 | 1.12 | 53 | | 34 | | |

**A longer period answers sooner,** and all together beats turns, since a write waits for the last of three disks. The variants were five lines in `Lengths::beat_of`, set from the environment.

## The choice

Where disks outnumber the cores, each core begins 250 group commits a second, and all disks begin together. That is every 12 ms for twelve on four, between the best rows of the two loads.
Nothing changes without a crowd, or for a broker with a core for each disk.

**The price** falls on fast cores with many fast disks: by arithmetic, a write there waits 5 ms longer for its beat than every 2 ms. `process.fsync_interval` scales the period.
We did not build a period that follows the journals' measured CPU time. That time also grows with the bytes, which no period saves, and brokers that chose differently would fall out of step.
