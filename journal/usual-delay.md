# A machine's usual delay is no limit

2027-01-08. Replaced by [one budget](one-budget.md). Amended by [a later entry](what-limits-a-copy.md), which has newer runs. It replaces the handling of noise in [the device's schedule](device-schedule.md). **The targets for copying are missed or unproven, and most runs beside Kafka were void.**

## The problem

A rebuild of 1.3 GB on cloud volumes took 22 to 24 s, with 348 MB/s to spare. The roofline is under 4 s. Traces of the governors showed several causes.

- **Noise passed for a limit.** The longest delay of each 100 ms was 5 to 12 ms, whatever the background work did. The governor forgot that within seconds, cut again, and took that for a confirmation. One target stayed at its least rate, and stored 283 MB in 23 s.
- **Stalls from writes cut the reads too,** which starved the other targets. A deep cut was also regained at only 1.5% an interval.
- **The benchmark did not see the end.** Every sixth look went to the dead broker, and counted as unrest. So **earlier times of `backfill rebuild` and `bad-day` may be too long.** `18b1897d` fixed that.

## The changes

| change | measured by | before | after |
|---|---|---|---|
| `210c1660`: noise is the upper quartile of the last 32 intervals that tried no limit | MB/s of 71, in ten noisy scenes of the model | 51 to 68 | 67 to 71 |
| the same commit: a budget that grows quickly is cut at one long delay | mean p99 of a short repair in the model, ms | 22 | 13 |
| the same commit: a clear limit earns patience at once | the same | 22 | 16; 6 with both, and without the credit below |
| `d7f783dd`: a fill's last block is written with the rest | writes for each 300 KB, in a script on ext4 | 4.1, 4.9 | 2.1, 3.1 |
| all of them, with [the hand-over](bugs/returned-broker-stalls-writes.md) and [the niceness](bugs/copy-takes-scarce-cores.md) | that rebuild's seconds, in turns with `e9af6e4a` | 9.3, 10.8, 12.3 | 11.4, 7.3, 8.5 |

The last row had the corrected benchmark, on four cores at a load average of 80 to 150, so its waits mean nothing. Sparing the reads and regaining cuts were not measured by themselves.
A move of 2.2 GB in memory gave 455 and 416 MB/s before, and 402 and 399 after. Its trace shows a ramp of 2.3 s, and then about 1,000 MB/s. The simulator's move of 2 TB ends, at 899 MB/s.

## What failed

- Letting a late job make up 15 ms raised the model's p99 from 16 to 22 ms. Confirming a limit more strictly made a long move meet it more often. Neither is in a commit.
- **Five clusters side by side on one VM of 32 cores.** It had about five idle, and waited 1,520 CPU seconds for its host in 800. An earlier try waited 2,868 in 411, and is left out. Measure one or two at a time.

## The runs

*Now* is `92ceed2c`, and [rows.sh](results/usual-delay/rows.sh) has the commands. Kafka 4.4 was given reassignments, and does not fsync. Each run is MB/s, then p99 before and during in ms.
A dash did not end in its time, which was 15 to 45 s. **Only the bold runs had a calm p99 that was normal for their device.**

| | now | `5c5b1b09` | Kafka |
|---|---|---|---|
| move of 4.5 GB that takes 50 MB/s; `dd` wrote 1.6 to 1.9 GB/s | – 129/412; – 297/803; no result | – 163/406; – 422/248 | no result; – 2474/178 |
| rebuild, cloud, 348 to spare | – 4850/never; – 897/684; – 34603/never | 53 13631/12255; – 11993/7766; 82 557/1008 | no result, twice; – 373/1319 |
| drain, cloud, 348 | 105 14680/7209; 133 7274/1294; 127 1376/2998 | – 4948/never; – 4882/never; 70 13238/1343 | – 791/1155; – 4817/238; – 532/305 |
| fill, cloud, 99 | – 606/1581; – 659/5767; **41 38/161** | – 334/117 | – 930/never; 66 6619/2245; 62 240/2490 |
| rebuild, slow, 463 | 36 180/332; **34 154/219** | 16 362/287; **16 227/291; 16 219/289** | 123 713/2228 |
| rebuild, fast | – 182/160 | | |
| return: seconds, and the worst wait | – 1237; 5.4 2408; 5.1 594 | 13.4 1704; – 5865; 14.4 181 | – |
| bad day, 136,000 events a second, 45 s | – 4784/6128; **– 33/59** | | |

ISRs shrank in three of the present code's runs: two fills and the first slow rebuild.
An earlier state of these changes ran once on an undisturbed VM. A drain made 140 MB/s at 47/50, and a returned broker led after 5.0 s with a worst wait of 71 ms.

## What limits each row

- **Cloud volumes,** at 30 to 41% of what is spare: the slowest target sets the time, each governor must stall its device to find the limit, and a small replica takes four chunks, each with an fsync.
- **Slow volumes:** operations. Before the copy began, the kernel counted 210 to 330 writes a second, against a cap of 300. The repair ran at its least rate, and that stalled commits by up to 100 ms.
- **The bad day** kept its p99 once, but 1.7 GB was not copied in 42 s. In the earlier run, live writes took 95 of each volume's 131 MB/s, and the copy mostly had its least rate. Five minutes were not tried.
- **The fast device:** [not found](bugs/copies-are-slow-on-a-shared-fast-device.md). The move of 10 GB did not fit on the VM's disk. `rebuild-disk` ran only with 0.1 GB, in 1.5 s.
