# Speed against the targets

2027-01-08. Current. **Most targets are missed.** *Before* is `5c5b1b09`, and Kafka is 4.4.0. The tables are the only record of these runs. The first section is the standing of writes, reads and compaction. From [Method](#method) on, *now* is `bf444413`, unless a section names another commit.

## The standing, at `a31aaffd`

Waits are in ms. What limits each row was [measured at `2f2c448f`](what-limits-a-write.md).

| | turns: now, before, Kafka | target | result | what limits it |
|---|---|---|---|---|
| fleet at 60,000: CPU | 3, 3, 3 | 0.125 of Kafka's | **missed**: 0.28, 0.28, 0.30 | The commits' system calls take 1.9 cores of the 2.9 allowed |
| p50 | 3, 3, 3 | Kafka's | **missed**: 1.5, 1.4, 1.5 times | 3 ms of the broker's sleeps, and 4.5 of fsyncs |
| p99 | 3, 3, 3 | half of Kafka's | **missed**: 2.8, 0.39, 0.69 times | Half of Kafka's is 13 to 25, and our median 13 to 16 |
| highest rate on fast disks | 3, 3, 3, for 4 s | 6 times Kafka's, or 85% of the device | **not shown**: 200,000, the most offered, passed each time, before too. Kafka passed 140,000, 140,000 and 60,000 | The device's lasting 450 MB/s allow about 145,000 |
| cloud volumes | 3, **0**, 3, for **5 s** | about 200,000 for five minutes | **not shown**: it passed for 5 s. The only long run, below, missed | The busiest volume writes 97 to 98% of its cap, so sorting falls behind |
| firehose | 3, 3, 3 | Kafka's rate, or 90% of the device | **missed**: 0.62, 0.60, 0.52 of Kafka's; 90, 83, 80% of fio's | The device. Kafka had 11 to 15 GB of dirty pages |
| its CPU | 3, 3, 3 | 2.8 s/GB | **missed**: 5.3, 5.0, 5.5 | The page cache and the sockets' copies |
| a lone write | 3, **2**, 3 | twice the roofline, or 0.7 | **missed**: 1.7, 4.1, 1.4 | Two fsyncs take 0.37, 0.37, 0.35. Without a device a write takes 0.5 to 1.1, the Java client included |
| after a hiccup | 3, 3, **0**, at `2f2c448f` on a busy machine | as before within 2 s | **met** | |
| other rows of `breadth` | 3, **2**, 3 | Kafka's rate and CPU | By medians, **met** for producing, transactions and commits. Of seven reads, five **miss** the rate, by up to 19%, and three the CPU. Pausing writers miss the rate by 3%, and a move the CPU by 9% | Each batch that is read is copied and verified. Pausing writers wait for fsyncs |
| compaction | 3, **2**, 3 | twice Kafka's | **missed**: 1.4 times with few keys, 1.5 with many | Nearly half of a pass waits for the device |
| | 3, **0**, **0** | linear to 50 million keys | **met** | |
| twice the load | 3, **0**, 3, for 5 s | keeps 90%, and fails nothing over | **met**: at least 114% of 200,000, and no new epoch or smaller ISR | |

**The gaps are our mistake.** We left a limit of 300 s on each part of the script. It ended all three five-minute runs on cloud volumes seconds before their figures, and *before*'s short runs there and its third turn of `breadth`.
No history was replayed. The VMs and Kafka's tuning were as under [Method](#method), and no two clusters ran at once.

### Writes

    hawser-bench speed fleet --retention 86400 --seconds 4 --rate 60000,140000,200000
    hawser-bench speed firehose --seconds 4
    hawser-bench speed fleet --device cloud --data /dev/shm/b --seconds 5 --rate 200000,400000

Hawser's warm-ups were 5, 0 and 0 s, and Kafka's 20, 5 and 10. In the three turns the VM waited 35, 5 and 39 CPU seconds for its host, and fio wrote 2,675, 2,415 and 2,112 MB/s.

| | now | before | Kafka |
|---|---|---|---|
| 60,000: p50 | 13.3, 13.2, 15.7 | 13.8, 14.3, 14.7 | 9.0, 9.5, 10.4 |
| p99 | 70, 20, 29 | 32, 34, 23 | 25, 50, 43 |
| cores | 6.4, 6.2, 6.7 | 6.3, 6.4, 6.5 | 23.1, 22.5, 22.6 |
| 140,000: p50 | 20, 20, 26 | 21, 21, 23 | 22, 20, 42 |
| p99 | 43, 45, 50 | 46, 58, 68 | 86, 78, 150 |
| cores | 9.8, 9.5, 10.8 | 9.5, 9.1, 10.0 | 22.8, 23.1, 21.9 |
| 200,000: p50 | 20, 21, 23 | 28, 29, 31 | 91, 60, 77 |
| p99 | 33, 37, 44 | 62, 62, 56 | 155, 106, 144 |
| cores | 11.7, 11.7, 12.4 | 10.3, 10.2, 11.1 | 23.7, 23.1, 22.5 |
| firehose: MB/s | 800, 665, 565 | 721, 618, 521 | 1280, 1115, 1080 |
| cores | 4.2, 3.3, 3.1 | 4.6, 3.8, 3.6 | 11.6, 10.4, 12.1 |
| cloud volumes at 200,000: p50 | 18, 17, 18 | | 123, 80, 100 |
| p99 | 32, 31, 36 | | 198, 142, 177 |
| CPU for an event, µs | 48, 46, 49 | | 108, 113, 114 |
| busiest volume, MB/s | 129, 127, 129 | | 121, 132, 117 |
| dirty pages, MB | 3, 1, 3 | | 7665, 6209, 8439 |
| unsorted MB, growing | 662, 676, 666 | | |
| at 400,000: thousands acknowledged | 228, 229, 233 | | 400, 400, 397 |
| dirty pages, MB | 58, 65, 64 | | 10768, 10395, 11387 |

### The fleet's CPU

At 140,000, `2f2c448f` had taken 36 to 69% more than before. Above it is 3, 4 and 8%, though 12 to 15% at 200,000. These runs of 5 s had fresh clusters, on a VM whose memory had been touched:

| cores at 140,000 | now | before |
|---|---|---|
| all | 9.2, 9.4, 9.5 | 8.9, 9.4, 9.5 |
| network threads | 4.4, 4.5, 4.5 | 4.0, 4.4, 4.4 |
| journals | 3.1, 3.0, 3.0 | 3.0, 3.1, 2.7 |
| brokers' own threads | 1.8, 1.7, 1.9 | 1.9, 1.9, 2.1 |

Their profiles are flat and alike, so nothing was changed. As the first run on an untouched VM, the same load took 13.3 cores, and the copy into the page cache 1.26 of them in place of 0.06.
*Now* had always run first, which may explain some of the earlier gap. It does not explain why *before* then took only 7.3. No sorting fell within the profiles, and its backlog was not looked into.

### Stock clients

    hawser-bench breadth --turns 1 --scale 0.25      # without keys
    hawser-bench breadth keys --turns 1 --scale 10      # and 1

*Now* had `--set broker.tail_bytes=16MiB`. The first two turns were of `09256f72`, on another VM. **The second is disturbed:** that VM waited 53 CPU seconds during our run, and 336 during Kafka's. Kafka's JVMs were hardly warm.
Rates are in MB or steps a second, and CPU in seconds a GB or µs a step.

| | now | Kafka | before | CPU now | Kafka | before |
|---|---|---|---|---|---|---|
| one partition, 1 MB batches | 336, 272, 316 | 157, 92, 199 | 358, 339 | 5.16, 6.02, 4.53 | 20, 28, 13 | 6.64, 6.56 |
| one partition, 16 KiB batches | 31, 13, 34 | 7.57, 3.09, 8.22 | 28, 22 | 57, 73, 44 | 320, 620, 259 | 57, 34 |
| large batches: produce | 484, 360, 479 | 356, 140, 373 | 437, 491 | 5.03, 6.08, 4.56 | 12, 22, 14 | 6.25, 5.99 |
| large batches: the rest after that |  |  |  | 0.91, 1.04, 0.95 | 3.69, 4.82, 3.65 | 0.78, 0.56 |
| large batches: cached read | 995, 662, 1164 | 1008, 703, 1108 | 904, 1070 | 0.78, 1.09, 0.69 | 0.78, 1.09, 0.61 | 1.04, 0.74 |
| large batches: 8 readers | 3366, 1364, 3197 | 3945, 2338, 3909 | 2910, 3382 | 1.03, 1.27, 0.98 | 1.16, 1.01, 0.72 | 1.27, 1.10 |
| large batches: cold read | 933, 420, 950 | 936, 695, 887 | 770, 1068 | 1.17, 1.82, 1.35 | 1.00, 1.39, 1.09 | 1.52, 1.13 |
| one-record batches: produce | 52, 15, 49 | 12, 3.22, 13 | 36, 39 | 64, 85, 56 | 1132, 1655, 1098 | 60, 57 |
| one-record batches: the rest after that |  |  |  | 5.47, 5.47, 3.13 | 19, 23, 20 | 4.17, 3.65 |
| one-record batches: cached read | 469, 364, 546 | 690, 326, 495 | 552, 599 | 1.82, 2.61, 1.82 | 1.82, 2.61, 0.52 | 1.56, 1.56 |
| one-record batches: 8 readers | 1140, 926, 1411 | 1064, 849, 2922 | 1253, 1380 | 1.76, 1.79, 1.30 | 0.65, 0.85, 0.62 | 1.66, 1.40 |
| one-record batches: cold read | 698, 471, 307 | 578, 417, 609 | 520, 240 | 0.78, 1.04, 1.82 | 1.04, 1.56, 1.56 | 0.78, 2.61 |
| 8 live readers | 275, 107, 177 | 144, 36, 216 | 233, 208 | 9.51, 13, 11 | 23, 34, 19 | 15, 12 |
| zstd | 628, 346, 628 | 619, 226, 584 | 562, 709 | 4.10, 5.66, 3.58 | 9.64, 17, 9.51 | 4.17, 4.56 |
| lz4 | 1055, 815, 1028 | 852, 263, 756 | 1078, 1088 | 3.45, 3.97, 2.99 | 5.40, 9.96, 6.90 | 3.84, 3.58 |
| 100-byte records | 365, 171, 355 | 233, 122, 243 | 352, 346 | 6.00, 9.07, 6.13 | 12, 19, 12 | 7.73, 7.33 |
| one client's writes a second | 593, 209, 713 | 778, 216, 549 | 299, 364 | 1659, 2956, 1362 | 1832, 6037, 2743 | 1378, 1891 |
| 100 pausing clients' writes | 1743, 1627, 1804 | 1822, 1467, 1794 | 1761, 1741 | 991, 952, 889 | 1499, 1791, 1833 | 633, 776 |
| one client's transactions | 143, 60, 162 | 15, 13, 14 | 78, 37 | 9167, 14444, 7541 | 44167, 76364, 52727 | 7797, 15000 |
| 32 clients' transactions | 2736, 1505, 3055 | 615, 182, 567 | 1832, 763 | 1113, 1449, 1026 | 14848, 25741, 16659 | 1064, 1177 |
| one client's offset commits | 641, 619, 657 | 714, 344, 573 | 310, 100 | 1746, 1656, 1599 | 2100, 4419, 2593 | 1674, 2500 |
| 64 clients' offset commits | 21330, 19845, 21201 | 12970, 3050, 14789 | 13197, 6656 | 139, 149, 140 | 846, 2678, 852 | 143, 115 |
| compaction, 1 KiB, few keys | 460, 458, 530 | 364, 224, 318 | 52, 52 | 2.40, 2.50, 1.73 | 10, 19, 14 | 4.03, 3.65 |
| compaction, 100 B, many keys | 203, 225, 201 | 133, 125, 137 | 45, 44 | 8.25, 7.91, 7.57 | 22, 23, 26 | 20, 19 |
| move of a cold replica | 477, 509, 546 | 518, 426, 359 | 318, 330 | 2.97, 3.05, 2.77 | 2.73, 2.30, 2.85 | 2.42, 2.11 |
| TLS: produce | 288, 320, 309 | 164, 131, 157 | 210, 415 | 11, 10, 9.90 | 41, 45, 42 | 11, 7.94 |
| TLS: the rest after that |  |  |  | 0.95, 1.04, 0.95 | 4.73, 7.68, 5.43 | 0.78, 0.61 |
| TLS: cached read | 351, 430, 439 | 458, 393, 527 | 480, 467 | 1.82, 1.61, 1.30 | 3.30, 4.04, 3.34 | 1.26, 1.26 |
| compaction, 5 million keys | 151, 134, 134 | | | 6.18, 6.83, 6.99 | | |
| 50 million | 156, 169, 173 | | | 6.12, 5.78, 5.61 | | |

| one client's | p50 now | Kafka | before | p99 now | Kafka | before |
|---|---|---|---|---|---|---|
| write | 1.66, 4.13, 1.37 | 1.14, 3.55, 1.53 | 3.29, 2.73 | 2.23, 11, 2.01 | 4.47, 17, 8.50 | 3.98, 3.28 |
| transaction | 6.96, 17, 6.20 | 71, 67, 75 | 13, 23 | 11, 28, 8.47 | 77, 96, 78 | 16, 45 |
| offset commit | 1.50, 1.57, 1.42 | 1.26, 2.57, 1.53 | 3.11, 9.97 | 2.98, 3.47, 3.30 | 4.11, 11, 6.53 | 7.01, 11 |

## Earlier, at `2f2c448f`

[Another entry](what-limits-a-write.md) has the measurements of what limits each row, and the attempts. Waits are in ms.

| | target | result | what limits it |
|---|---|---|---|
| fleet at 60,000: CPU | 0.125 of Kafka's | **missed**: 0.31, 0.29 | The system calls of 11,000 commits a second take 1.9 cores, of the 2.9 allowed. Sorting took 1.3 in a longer run |
| p50 | Kafka's | **missed**: 1.3, 1.5 times | The broker's sleep is 3 ms and the disks 4.5. Without sleeps it is 10.8, at twice the CPU |
| p99 | half of Kafka's | **missed**: 1.8, 1.0 times | That is 9 to 14 ms, which is our median. Sorting adds 6 |
| highest rate on fast disks | 6 times Kafka's, or 85% of the device | **not shown**: 200,000 and 140,000, against 60,000 and 140,000, but for only 4 s | 140,000 is 430 MB/s on three replicas, and the device's lasting speed is 450 |
| cloud volumes | about 200,000 for five minutes | **missed**: all of 190,000, but at a p99 of 202 (one run). 200,000 passed for 5 s | The busiest volume wrote 97% of its cap. The slow stretch came when retention was first due |
| firehose | Kafka's rate, or 90% of the device | **missed**: 0.71, 0.64 of Kafka's; 86, 86% of fio's | The device. Kafka left 7 and 15 GB of dirty pages. There is no regression |
| its CPU | 2.8 s/GB | **missed**: 5.3, 5.2 | The page cache and the sockets' copies |
| a lone write | twice the roofline, or 0.7 ms | **missed**: 1.6, 1.6, 1.3. Kafka's is 2.7, 3.2, 1.9 | Two fsyncs take 0.32 and one 0.18. With disks in memory it is mostly 0.5 to 1.1, the Java client included |
| after a hiccup | as before within 2 s | **met** | |
| other rows of `breadth` | Kafka's rate and CPU | **met** for requests and producing. Of six reads, three medians **miss** the rate and four the CPU | Each batch is copied and verified. Worst are 8 readers of one-record batches: 0.66 of the rate, at 3.3 times the CPU |
| compaction | twice Kafka's | few keys **met**: 2.0, 2.5, 2.2. Many keys **missed**: 2.0, 1.9, 1.5 | Nearly half of a pass waits for the device. Against Kafka's longer runs below, the medians are 1.6 and 1.5 |
| | linear to 50 million keys | [measured once](compaction-in-one-pass.md#a-second-profile), and not again | |
| twice the load | keeps 90%, and fails nothing over | **met** on cloud volumes, for 5 s: over 110% of 200,000, and no new epoch or smaller ISR | |

### The fleet and the firehose

    hawser-bench speed fleet --retention 86400 --seconds 4 --rate 60000,100000,140000,200000
    hawser-bench speed firehose --seconds 4
    fio --name=f --numjobs=6 --rw=write --bs=4M --fdatasync=1 --size=4G --runtime=5

The VM and Kafka's tuning are as under Method. Warm-ups were 5 s and none for Hawser, and 20 and 5 s for Kafka. **Time ran out before the third turn.** The VM waited 61 CPU seconds for its host in the first, and 3 in the second.

| | now | before | Kafka |
|---|---|---|---|
| 60,000: p50 | 13.6, 13.6 | 14.6, 13.4 | 10.4, 9.0 |
| p99 | 48, 18 | 22, 79 | 27, 18 |
| cores | 7.0, 6.6 | 6.2, 6.2 | 22.7, 23.1 |
| 100,000: p50 | 20, 17 | 16, 16 | 31, 14 |
| p99 | 84, 31 | 63, 34 | 113, 86 |
| cores | 10.0, 8.4 | 7.7, 7.7 | 21.2, 22.3 |
| 140,000: p50 | 20, 18 | 25, 25 | 96, 19 |
| p99 | 47, 28 | 58, 50 | 163, 73 |
| cores | 12.5, 9.8 | 7.4, 7.2 | 21.3, 23.1 |
| 200,000: p50 | 25, 31 | not run | 165, 55 |
| p99 | 52, 270 | | 270, 106 |
| cores | 15.8, 10.2 | | 21.3, 23.1 |
| firehose: MB/s | 777, 709 | 709, 640 | 1091, 1100 |
| cores | 4.1, 3.7 | 4.6, 3.9 | 11.2, 11.2 |

fio wrote 2,698 and 2,476 MB/s just before, so these runs met the device's faster speed. **The fleet takes more CPU than before:** a tenth at 60,000, and a half at 140,000. That [did not happen again](#the-fleets-cpu).

### Cloud volumes, and overload

    hawser-bench speed fleet --device cloud --data /dev/shm/b --warm-up 0 --seconds 300 --rate 190000 --retention 60
    hawser-bench speed fleet --device cloud --data /dev/shm/b --warm-up 0 --seconds 5 --rate 200000,400000

These had 20 of the VM's cores, while `breadth` had the other 12 and the real device. Kafka did not run, and no history was replayed.

| | acknowledged, thousands | p50 | p99 | CPU for an event, µs | device bytes for a byte | busiest volume, MB/s |
|---|---|---|---|---|---|---|
| now, 190,000 for 300 s | 190 | 18 | 202 | 53 | 1.27 | 127 |
| 200,000 | 200, 200, 200 | 18, 18, 18 | 29, 48, 34 | 50, 52, 51 | 1.19, 1.21, 1.20 | 125, 130, 126 |
| 400,000 | 230, 231, 227 | 2556, 2589, 2556 | never, three times | 22, 23, 23 | 1.11, 1.11, 1.13 | 133, 132, 132 |
| before, 130,000 | 130 | 20 | 26 | 50 | 1.24 | 85 |
| 260,000 | 228 | 293 | 4817 | 25 | 1.12 | 132 |

In each 20 s of the long run, the median second's p99 was 28, 27, 33, **132**, 54, 58, 44, 34, 28, 27, 29, 29, 36, 28 and 26. Up to 7.5 GB of a volume was unsorted at the end.

### Breadth

    hawser-bench breadth requests,compaction,catch-up,singles --turns 1 --scale 0.25

Rates are in MB or steps a second, and CPU in seconds a GB or µs a step. At this scale a read or a compaction lasts under a second, and **Kafka's JVMs are hardly warm,** which flatters us.

| | now | Kafka | before | CPU now | Kafka | before |
|---|---|---|---|---|---|---|
| one client's writes a second | 566, 545, 732 | 297, 253, 360 | 358, 475, 599 | 1435, 1443, 1257 | 17634, 12723, 8708 | 1636, 1541, 1200 |
| 100 pausing clients' writes | 1759, 1704, 1776 | 1700, 1614, 1699 | 1686, 1703, 1730 | 885, 861, 860 | 5197, 6193, 5734 | 742, 794, 707 |
| one client's transactions | 135, 158, 144 | 13, 12, 13 | 119, 109, 156 | 8235, 7311, 8257 | 122727, 211000, 118000 | 8222, 9268, 7119 |
| 32 clients' transactions | 2789, 2912, 3257 | 315, 280, 339 | 2107, 2295, 2694 | 1006, 1000, 964 | 34604, 39234, 32319 | 1110, 1097, 945 |
| one client's offset commits | 618, 603, 710 | 342, 293, 476 | 570, 594, 816 | 1466, 1479, 1407 | 5953, 7500, 5028 | 1472, 1413, 1223 |
| 64 clients' offset commits | 17896, 20517, 24739 | 2528, 6061, 9475 | 18112, 20532, 21399 | 151, 141, 121 | 2916, 1529, 959 | 141, 116, 117 |
| compaction, 1 KiB, few keys | 534, 601, 706 | 264, 238, 328 |  | 1.54, 1.54, 1.15 | 16, 16, 10 |  |
| compaction, 100 B, many keys | 227, 202, 228 | 111, 105, 154 |  | 6.55, 7.23, 6.89 | 29, 34, 24 |  |
| large batches: produce | 414, 419, 410 | 221, 219, 397 |  | 4.08, 4.60, 4.64 | 16, 15, 11 |  |
| large batches: the rest after that |  |  |  | 0.69, 0.69, 1.65 | 3.65, 3.73, 2.82 |  |
| large batches: cached read | 1055, 890, 1101 | 732, 873, 1039 |  | 0.69, 0.69, 0.82 | 2.04, 0.74, 0.95 |  |
| large batches: 8 readers | 2694, 2327, 3007 | 2830, 2573, 3967 |  | 0.94, 1.10, 0.95 | 1.17, 0.91, 0.81 |  |
| large batches: cold read | 902, 798, 886 | 905, 998, 1158 |  | 1.17, 1.22, 1.22 | 1.13, 0.87, 0.39 |  |
| one-record batches: produce | 52, 54, 36 | 11, 11, 15 |  | 58, 57, 72 | 822, 844, 636 |  |
| one-record batches: the rest after that |  |  |  | 3.65, 3.91, 3.65 | 15, 14, 14 |  |
| one-record batches: cached read | 516, 581, 457 | 458, 525, 490 |  | 1.82, 1.04, 1.82 | 1.82, 1.30, 1.30 |  |
| one-record batches: 8 readers | 1337, 1302, 1353 | 2023, 1832, 2446 |  | 1.53, 1.60, 1.40 | 0.55, 0.46, 0.46 |  |
| one-record batches: cold read | 749, 517, 817 | 605, 581, 825 |  | 0.78, 1.56, 0.26 | 0.78, 1.04, 2.08 |  |

The next runs had four cores of an overloaded machine, which suits Kafka far worse, so trust only their CPU, and that roughly. They had `--scale 0.3`, and *now* is `df741977`'s change on slightly earlier code.

| | now | Kafka | before | CPU now | Kafka | before |
|---|---|---|---|---|---|---|
| one partition, 1 MB batches | 187, 160, 203 | 39, 44, 51 | 150, 159, 141 | 5.08, 6.71, 4.30 | 39, 25, 20 | 6.12, 7.10, 5.79 |
| one partition, 16 KiB batches | 8.04, 9.63, 16 | 1.85, 1.40, 2.16 | 1.99, 4.58, 2.80 | 83, 73, 42 | 756, 736, 538 | 68, 61, 59 |
| 8 live readers | 108, 70, 40 | 36, 22, 18 | 85, 50, 62 | 9.22, 12, 8.79 | 47, 50, 55 | 8.57, 12, 8.79 |
| zstd | 222, 143, 170 | 98, 105, 76 | 263, 143, 181 | 4.01, 5.32, 2.93 | 17, 16, 16 | 3.74, 5.21, 3.47 |
| lz4 | 495, 372, 294 | 174, 92, 120 | 470, 193, 212 | 3.26, 2.77, 2.33 | 13, 16, 14 | 3.20, 3.31, 3.20 |
| 100-byte records | 170, 81, 157 | 80, 54, 27 | 179, 108, 73 | 7.22, 10, 4.78 | 24, 26, 26 | 7.11, 6.89, 6.33 |
| compaction, 1 KiB, few keys | 485, 335, 607 |  | 31, 42, 31 | 1.52, 1.84, 0.88 |  | 5.92, 4.56, 4.32 |
| compaction, 100 B, many keys | 178, 155, 171 |  | 27, 35, 35 | 5.84, 6.78, 4.14 |  | 33, 27, 25 |
| large batches: produce | 239, 279, 195 |  | 174, 240, 191 | 5.90, 5.32, 3.87 |  | 7.74, 4.92, 5.79 |
| large batches: the rest after that |  |  |  | 1.12, 1.01, 0.69 |  | 0.61, 0.54, 0.51 |
| large batches: cached read | 556, 482, 675 |  | 605, 442, 487 | 1.01, 1.12, 0.69 |  | 0.87, 1.09, 0.90 |
| large batches: 8 readers | 1217, 1327, 985 |  | 1487, 709, 611 | 0.84, 0.76, 0.52 |  | 0.89, 0.98, 1.18 |
| large batches: cold read | 466, 594, 489 |  | 388, 361, 381 | 1.92, 1.88, 1.16 |  | 3.65, 2.31, 1.99 |
| one-record batches: produce | 14, 18, 14 |  | 6.26, 8.58, 6.67 | 81, 59, 55 |  | 56, 63, 51 |
| one-record batches: the rest after that |  |  |  | 6.73, 4.78, 3.91 |  | 6.30, 4.78, 4.13 |
| one-record batches: cached read | 330, 204, 258 |  | 276, 272, 160 | 3.04, 2.39, 1.74 |  | 3.69, 3.47, 6.30 |
| one-record batches: 8 readers | 576, 609, 522 |  | 572, 205, 251 | 2.12, 1.57, 1.55 |  | 2.36, 3.88, 2.47 |
| one-record batches: cold read | 164, 285, 197 |  | 167, 88, 62 | 4.56, 3.26, 2.17 |  | 5.65, 9.99, 8.25 |
| move of a cold replica | 386, 351, 426 |  | 101, 230, 73 | 2.90, 2.83, 1.79 |  | 3.68, 3.16, 3.26 |
| TLS: produce | 153, 154, 131 | 46, 25, 26 | 85, 61, 93 | 8.57, 6.94, 5.14 | 50, 61, 48 | 9.51, 12, 7.13 |
| TLS: the rest after that |  |  |  | 1.16, 0.83, 0.83 | 5.28, 5.03, 6.18 | 0.80, 0.76, 0.51 |
| TLS: cached read | 232, 208, 218 | 171, 102, 144 | 211, 156, 226 | 1.37, 1.41, 0.80 | 4.05, 5.06, 3.00 | 1.45, 1.66, 1.12 |

One earlier run on that machine ended in an error after 21 s. Its message was lost, and three repeats passed.

There too, with disks in memory, one disk was slowed for two seconds. A lone producer made 696, 752 and 524 writes a second before that, and 1,066, 964 and 750 in the two seconds after. `5c5b1b09` made 876, 774 and 290, and then 30 each time.

## Method

One VM with 32 AMD EPYC cores and 128 GiB ran nothing else; `breadth` and `backfill` had a second one. The systems took turns, three times, and every run is shown, in order. Waits are in ms.
Runs were short, all uncapped disks shared one device, and the host had other tenants: in the third turn of `speed` and the first of the others, the VM waited 62 to 162 CPU seconds for it in each run.

    hawser-bench speed fleet --retention 86400 --seconds 15 --rate 60000      # and 200000
    hawser-bench speed fleet --device cloud --data /dev/shm/b --seconds 25 --rate 170000      # and 190000
    hawser-bench speed firehose --seconds 10
    hawser-bench breadth move,compaction,requests,catch-up,singles --turns 1 --scale 0.5
    hawser-bench backfill rebuild --device cloud --data /dev/shm/b --calm 20 --seconds 30

Hawser had `--systems hawser`, with `--warm-up 5` for `speed`. Its present code had `--set broker.tail_bytes=16MiB` for `breadth`, so that reads reach storage.
Kafka's brokers had pre-touched heaps of 6 GB, `num.io.threads=4`, one replica fetcher and socket buffers of -1. They were warmed up for 40 s under the fleet and 10 s under the firehose.
A wrapper around `java` set the heap, since the harness's own `-Xmx2g` overrides `JDK_JAVA_OPTIONS`. All had `vm.dirty_expire_centisecs=3000`.

## The runs

| | now | before | Kafka |
|---|---|---|---|
| fleet at 60,000: p50 | 15.2, 14.3, 14.5 | 15.3, 15.7, 14.7 | 10.4, 9.2, 15.1 |
| p99 | 42, 50, 24 | 70, 56, 75 | 34, 19, 72 |
| p99.9 | 70, 95, 35 | 103, 73, 111 | 94, 32, 106 |
| worst stall | 107, 130, 44 | 132, 93, 127 | 111, 51, 77 |
| cores | 7.0, 6.4, 6.6 | 7.7, 6.7, 6.7 | 22.9, 23.0, 20.9 |
| a node's MB | 207, 208, 189 | 228, 217, 225 | 7051, 7059, 7061 |
| the generator's lag | 1.1, 1.1, 1.1 | 1.2, 1.1, 1.1 | 1.8, 1.4, 3.2 |
| fleet at 200,000: thousands acknowledged | 176, 175, 174 | 172, 200, 169 | not run |
| p50 | 29, 27, 30 | 50, 39, 41 | |
| p99 | never, three times | never, 4358, never | |
| cores | 9.9, 8.5, 10.3 | 11.1, 9.3, 8.7 | |
| firehose: MB/s | 324, 323, 309 | 322, 344, 325 | 738, 551, 547 |
| cores | 1.9, 1.7, 1.7 | 2.5, 2.3, 2.0 | 7.3, 7.1, 6.3 |

At 60,000 all answered about 39,500 requests and 61 MB a second. At 200,000 the device is the likely limit, for it is asked for over 600 MB/s, but its counters were not read.

| now, on cloud volumes | 170,000 | 190,000 |
|---|---|---|
| p50 | 17.0, 17.3, 17.9 | 18.2, 18.0, 22.3 |
| p99 | 66, 91, 59 | 74, 112, 82 |
| p99.9 | 79, 152, 85 | 88, 172, 124 |
| read p99 | 70, 94, 63 | 78, 116, 86 |
| worst stall | 89, 116, 101 | 97, 157, 107 |
| CPU for an event, µs | 55, 54, 61 | 54, 53, 62 |
| device bytes for a byte | 1.40, 1.37, 1.34 | 1.28, 1.29, 1.29 |
| the busiest volume's MB/s | 124, 125, 120 | 127, 129, 129 |
| most unsorted MB, **growing in all** | 2947, 2880, 2946 | 3281, 3281, 3292 |

`breadth` follows. CPU is in seconds a GB, or µs a step. For lack of time, *before* ran three families, twice.

| | now | Kafka | before | CPU now | Kafka | before |
|---|---|---|---|---|---|---|
| move of a cold replica, MB/s | 390, 386, 420 | 496, 352, 761 | 360, 350 | 3.1, 3.1, 2.3 | 3.1, 4.3, 1.9 | 3.3, 3.3 |
| compaction, 1 KiB, few keys, MB/s | 202, 104, 103 | 338, 359, 460 | 104, 105 | 4.1, 4.9, 3.4 | 10, 8.7, 6.5 | 5.3, 5.3 |
| compaction, 100 B, many keys, MB/s | 88, 88, 89 | 120, 112, 153 | 58, 58 | 17, 17, 10 | 33, 38, 24 | 30, 31 |
| one client's writes a second | 622, 598, 789 | 410, 441, 639 | 294, 560 | 1585, 1648, 1283 | 5130, 4842, 2830 | 1765, 1665 |
| 100 pausing clients' writes | 1812, 1799, 1827 | 1733, 1784, 1820 | 1758, 1805 | 938, 953, 823 | 3433, 3571, 2194 | 865, 933 |
| one client's transactions | 145, 146, 200 | 13, 13, 15 | 78, 130 | 8995, 8682, 6279 | 120000, 80000, 83478 | 8898, 9439 |
| 32 clients' transactions | 2943, 2521, 3442 | 436, 561, 628 | 1909, 2509 | 1029, 1119, 914 | 26569, 23585, 16534 | 1172, 1143 |
| one client's offset commits | 591, 587, 772 | 396, 473, 761 | 328, 608 | 1742, 1816, 1355 | 4723, 3390, 2224 | 1809, 1707 |
| 64 clients' offset commits | 19602, 19408, 25367 | 4445, 12741, 15999 | 13536, 18938 | 144, 157, 122 | 1813, 1153, 1025 | 158, 148 |
| large batches: produce, MB/s | 408, 401, 559 | 160, 355, 536 |  | 6.0, 6.7, 4.3 | 25, 10, 7.2 |  |
| the 7.5 s after that |  |  |  | 1.5, 1.5, 1.5 | 3.5, 4.0, 2.8 |  |
| large batches: cached read, MB/s | 590, 647, 660 | 576, 583, 1057 |  | 1.4, 1.4, 0.91 | 1.1, 1.2, 0.98 |  |
| large batches: 8 readers, MB/s | 2717, 2759, 3634 | 2803, 3057, 4547 |  | 1.3, 1.3, 1.1 | 0.90, 0.82, 0.76 |  |
| large batches: cold read, MB/s | 605, 665, 996 | 618, 536, 1159 |  | 1.8, 1.6, 1.4 | 1.1, 1.0, 0.85 |  |
| one-record batches: produce, MB/s | 39, 63, 65 | 13, 17, 20 |  | 64, 59, 59 | 556, 487, 401 |  |
| the 7.5 s after that |  |  |  | 6.3, 5.0, 4.4 | 24, 20, 14 |  |
| one-record batches: cached read, MB/s | 365, 455, 584 | 437, 427, 772 |  | 3.3, 2.2, 2.0 | 1.2, 1.6, 1.0 |  |
| one-record batches: 8 readers, MB/s | 1309, 1793, 1931 | 715, 956, 1184 |  | 2.9, 2.0, 2.0 | 0.98, 0.93, 0.57 |  |
| one-record batches: cold read, MB/s | 309, 494, 585 | 569, 485, 1026 |  | 6.5, 2.3, 1.7 | 1.0, 0.78, 0.39 |  |

One client's write had a p50 of 1.5, 1.6, 1.2 and a p99 of 3.3, 3.4, 1.8. Kafka's were 2.1, 1.9, 1.2 and 8.2, 8.4, 7.7; before, 3.3, 1.7 and 7.3, 4.6.
The compactions lasted one to three seconds, and Hawser's rates fall on whole seconds, so they probably time a wait for the next pass as well.

A dead broker's 1.3 GB was rebuilt on cloud volumes, under 100,000 events a second, twice. It took 24.3 and 23.5 s: 54 and 56 MB/s, of 278 and 261 to spare.
The fleet's p99 went from 43 to 90, and from 35 to 43. No ISR shrank.

### An earlier pair, and a regression

| three turns | `3b39e540` | `1094fdf1` |
|---|---|---|
| fleet at 60,000: p50 | 17.0, 15.4, 14.3 | 13.6, 13.4, 14.1 |
| p99 | 49.9, 73.2, 60.4 | 21.8, 45.8, 23.6 |
| cores | 8.9, 7.0, 6.8 | 6.8, 6.7, 6.9 |
| cloud volumes at 130,000, 25 s: p50 | 25.6, 16.6, 17.5 | 17.8, 17.5, 18.0 |
| p99 | 43.5, 25.6, 29.6 | **65.3, 64.5, 60.9** |
| MB/s written | 97, 103, 105 | 114, 115, 112 |

The unsorted journal grew in all of those on cloud volumes. The doubled p99 is [a regression from sorting more](bugs/sorting-delays-writes-on-capped-volumes.md).

## The targets

Ratios are of medians.

| | target | result |
|---|---|---|
| fleet at 60,000: CPU | 0.125 of Kafka's | **missed**: 0.29, or 110 µs an event. Before is the same within the noise |
| p50; p99 | Kafka's; half of it | **missed**: 1.4 and 1.2 times. The p99 is better than before in every run |
| highest rate on fast disks | 6 times Kafka's, or 85% of the device | not measured. 200,000 overloads this device |
| cloud volumes | about 200,000 for five minutes | **not shown**: 170,000 three times and 190,000 twice in three, for 25 s, with unsorted history growing. Its replay was not measured here |
| firehose | Kafka's rate, or 90% of the device; 2.8 CPU s/GB | **missed**: 0.59 of Kafka's, and no faster than before; 5.5 s/GB, from 6.7. The device's own rate was not measured |
| a lone write | twice the roofline; recovers from a hiccup | not measured against either. Its p50 is at most about Kafka's |
| other rows of `breadth` | Kafka's rate and CPU | **met** for requests and producing. **Missed** for all six reads, at 1.2 to 3 times the CPU; two are also slower, by a tenth. Four families were not run |
| compaction | twice Kafka's; linear to 50 million keys | **missed**: 0.29 and 0.73. Linearity was not measured here |
| twice the load | keeps 90% | not measured |
| moving 10 GB that takes writes | twice Kafka's rate | not measured. An idle 0.5 GB moved at 0.79 of Kafka's rate, a **miss** |
| rebuild, drain, fill | 80% of the spare bandwidth | **missed**: 19 and 21% for a broker on cloud volumes. The rest was not measured here |
| the others meanwhile | p99 within 1.25 times; no ISR shrinks | **missed** in one run of two: 2.07 and 1.23 times. None shrank |
| a returned broker | leads within 10 s; no stall over 100 ms | not measured here; [5.1 s on a busy machine](copying.md) |
| the bad day | 80% of the calm rate | not measured |

## Measured again at `55937897`

The same kind of VM, a fresh one for each table. *Now* is `55937897` from here on. Kafka was tuned as above, but warmed up for 30 s under the fleet.

### The fleet, with all brokers on one device

    hawser-bench speed fleet --retention 86400 --seconds 10 --rate 60000,100000,140000,180000

Each system took its rates in rising order on one cluster. The VM waited for its host 0.2, 0.3 and 0.7 CPU seconds in the turns of *before*, and 5.7, 4.3 and **50** in those of the other two: their third turn is **disturbed**.

| | now | before | Kafka |
|---|---|---|---|
| 60,000: p50 | 14.7, 14.5, 15.5 | 14.5, 17.7, 16.3 | 9.5, 9.2, 11.4 |
| p99 | 49, 39, 33 | 30, 47, 50 | 21, 19, 40 |
| cores | 6.9, 6.9, 7.0 | 7.1, 5.0, 6.5 | 23.2, 22.9, 22.0 |
| a node's MB | 187, 208, 189 | 198, 173, 225 | lost, 7096, 7061 |
| 80,000: p99 | see the next table | not run | 43, 42, 48 |
| 100,000: p50 | 19, 22, 23 | 32, 28, 28 | 16, 17, 16 |
| p99 | 105, 163, 129 | 815, 243, 68 | 124, 82, 68 |
| cores | 7.5, 7.6, 7.9 | 5.9, 6.5, 6.9 | 22.7, 21.8, 22.0 |
| 140,000: p50 | 52, 29, 129 | 199, 24, 182 | 35, 36, 31 |
| p99 | 338, 537, 647 | 647, 222, 819 | 109, 157, 212 |
| cores | 7.1, 8.6, 5.6 | 5.6, 7.5, 4.4 | 23.3, 21.8, 22.0 |
| 180,000: p99 | never, never, 6881 | not run | not run |

Kafka's first turn included its download, and ran out of time after its last rate but before its table was printed.

### Bulk loads

The commands of `firehose` and `breadth move,compaction` are those under Method. The VM waited under 0.1 s in the turns of *before*, and 1.8, 6.3 and 3.6 in the others.

| | now | before | Kafka |
|---|---|---|---|
| fleet at 80,000 alone: p50 | 14.3, 15.6, 15.0 | | |
| p99 | 20, 28, 36 | | |
| firehose: MB/s | 186, 281, 182 | 191, 186, 442 | 490, 524, 422 |
| cores | 1.0, 1.5, 1.0 | 3.2, 1.2, 2.9 | 9.6, 11.6, 9.1 |
| move of a cold replica: MB/s | 833, 889, 875 | | 713, 660, 729 |
| CPU s/GB | 2.1, 1.9, 2.1 | | 3.0, 3.4, 3.2 |
| compaction, few keys: MB/s | 103, 105, 104 | | 426, 384, 372 |
| CPU s/GB | 2.1, 2.0, 1.9 | | 8.6, 10, 6.9 |
| compaction, many keys: MB/s | 89, 88, 88 | | 137, 148, 155 |
| CPU s/GB | 7.1, 8.0, 7.7 | | 24, 24, 20 |

*Before* has no `breadth`. The VM had no fio, so the device's own rate is unknown. Each turn ran out of time during `speed dense`, which gave no figures.

### Rebuilding and uploading

    hawser-bench backfill rebuild --device cloud --data /dev/shm/b --calm 20 --seconds 22
    hawser-bench tiering --turns 1 --gigabytes 0

Only *now* ran. **All three turns are disturbed:** the VM waited 567, 658 and 41 s.

| | now |
|---|---|
| rebuilding 1.3 GB, with 348 MB/s to spare | unfinished after 22 s, three times. No ISR shrank |
| p99 before; during | 86, 108, 53; 498, 283, 245 |
| cores untiered; tiered | 5.13, 5.16, 4.79; 5.33, 4.53, 5.10 |
| p99 untiered; tiered | 34, 143, 19; 45, 144, 20 |

`mirror --gigabytes 3 --seconds 3` did not end within the 40 s that it was given, in any turn; the cause is unknown. The bad day ran out of time. The fleet without linger and `scale` were not run.

### Against the targets

- **Missed:** the highest rate at a p99 of 100 ms is 80,000 in every turn, and Kafka's is 80,000, 100,000 and 100,000. CPU at 60,000 is 0.30 of Kafka's. The firehose has 0.38 of its rate, a cold move 1.2 times, and compaction 0.27 and 0.59. The rebuild missed both its targets, in disturbed runs.
- **Met:** uploading costs under a tenth more CPU, and under a tenth more p99 in two turns of three.
