# The cluster's own bursts, two old stalls, and large brokers

2027-01-10. Current.

| target | outcome |
|---|---|
| Six cloud volumes carry 190,000 events a second within 100 ms for ten minutes | **Met, in one run:** p50 10.6, p99 17, p99.9 31, and 51 in the worst second. The old code met it too in shorter runs, once the machine's memory had been touched |
| Three brokers of eight cores carry 300,000 within 100 ms | **Missed narrowly:** 100 to 144, from 108 to 258. One run collapsed while its host took seven cores |
| The stalls on cloud volumes and of the fleet | Both were the test machines' |
| An idle disk's tick costs next to nothing | Not changed: 0.15 ms |

**Method.** A VM of 32 cores that ran nothing else. [A patch](results/bursts/trace-and-switches.patch) logs every job of every disk, and switches each change off. A script (`results/bursts/watch.py` in `272acee7`) runs a load beside witnesses that share only the machine with the brokers. Waits are in ms.

## What all disks did at once

| burst | cause | change | gain by itself |
|---|---|---|---|
| 10 to 15 MB of indexes on a cloud volume, every 30 s | Each file that got a hole left its index to the next checkpoint, which wrote them all | The job writes its own index and is charged for it. Files with scattered batches get their holes about three to a tick | The most that maintenance wrote in a second fell to 4 MB. In one old run those seconds had a p99 of 41 to 59 against 19, and in another they did not show. Ten minutes now had five such seconds in their first 31, and one later |
| Sorting, 10 s after a load begins: 1,615 MB on 144 disks, at up to 107 MB/s a broker | The first small files were taken for a trickle | While files fill before they are old, young ones are measured by their own size | 6 MB. With disks in memory and cores to spare, no wait changed |
| Allocating drafts and the reserve | Files grew fourfold, and the reserve by twice a file | From 4 MiB on they double, unless one fills within a tick | The time in drafts and ticks, which grow the reserve, fell from 35 to 26 s in 35 s, and the longest from 132 to 74 ms. That is one pair, whose first run lost more to its host |
| Sealing, with its draft, checkpoint and saves, on all disks under 2 MB/s | One load reached them together, and they had one age | Each disk takes three quarters to all of the age | Sealing spreads over 7 s at once, and further with each file. No wait changed |

**The last three gained no latency that we could measure.** Twelve brokers of twelve disks in memory, at 120,000 a second for 30 s, had a p99 of 16.0, 15.7 and 15.9 without the four changes, and 15.9, 17.0 and 15.6 with them. Each switched off alone gave 15.6 to 15.9.
CPU was 11.3 to 12.0 cores against 11.9 to 12.4. A broker's peak of memory fell from 264 MB to between 235 and 244, mostly by the sorting. They should matter on real devices and short cores, which we did not time.

Files with large runs get their holes at once as before, since their space is promised within about one age, and their indexes are small. A broker's ticks were already 100 ms apart from first to last, and a tick's scrub takes 3, so they were left.

**An idle disk's tick** takes 0.15 ms and eleven system calls. Four notice within a second that the folder is gone or full. Three wake the journal's and the broker's threads for nothing, and are still to be removed. Twelve idle disks take 2 ms a second, beside 10 for their broker's thread.

## The cloud row's stall was untouched memory

The row's volumes are loop devices in `/dev/shm`. Until retention frees files, six of them and their page caches take up to 1.4 GB of new memory a second. A new VM's host supplies each page when it is first touched: 84 GB took 42 s the first time, and 8 s the second.

| `hawser-bench card cloud` | seconds | p99 | commits over 40 ms |
|---|---|---|---|
| old code, the first run on a new VM | 100 | 320 | 3,037, until files were reused. The volumes were under both caps |
| old code, a later run on that VM | 100 | 30 | 3 |
| old behaviour, the first run on another, after touching its memory | 60 | 19 | none |
| new code, after touching | 600 | 17 | 30 |

The recorded run with 10.6 s had the same shape, a backlog in the first minute alone. We infer the same cause. The stall of 7 s on separate machines did not return, and is not explained by this.

## The fleet's stall was the device

The fleet sends its one device 330 MB/s. With balancing off, it stalled about 25 s into the load, for a p99 of 7 s. Maintenance wrote next to nothing, and another process's fsync of one block took 1.9 s.
Then [a plain writer](results/bursts/plain-writer.py) alone, on the same VM at the same rate:

| from second | 0 | 30 | 33 | 36 | 39 | 42 | 45 | 48 |
|---|---|---|---|---|---|---|---|---|
| MB/s | 333 | 272 | 196 | 126 | 25 | 386 | 627 | 697 |
| slowest write and fsync | 14 | 192 | 163 | 1,006 | **1,946** | 1,018 | 427 | 23 |

So the device stalls without Hawser after about 10 GB, as [a host's write cache](deferring.md#the-device-has-two-speeds) would. Another VM did not stall in a minute.

**A wrong guess:** the balancer. Its first plan comes 60 s after the brokers register, which is 42 to 56 s into the load, and one run had its worst seconds (72 to 152) exactly during those moves. But with `controller.balance_delay=30s` the moves came at 33 s, and no second was over 40.

## Large brokers

    hawser-bench speed dense --systems hawser --producers 18000 --broker-cores 8 --rate 300000 --warm-up 8 --seconds 14 --retention 10 --data /dev/shm

| p50 / p99, in turns | 1 | 2 | 3 |
|---|---|---|---|
| three threads settle the shards | 82 / 145 | 106 / 188 | 67 / 108 |
| **four** | 61 / 102 | 71 / 120 | 56 / 100 |
| four, and huge pages from the start | 58 / 97 | 61 / 102 | 53 / 89 |
| eight; with huge pages | 66 / 110 | 75 / 140 | |
| three, for 25 s: without; with huge pages | 76 / 130; 72 / 176 | 84 / 258; 64 / 116 | 129 / 251; 117 / 287 |
| four, for 40 s: without; with huge pages from 2,000 replicas on | collapsed; 84 / 251 | 69 / 118; 55 / 97 | 67 / 144; 100 / 192 |

Three threads took three, three and two of the eight shards. Four cost 0.15 of a core more for each broker.

**Huge pages stay off by default.** From the start they shortened the median by 5 to 24% in all six pairs with three or four threads, and the p99 in four. But they take an idle node's heap from 33 to 70 MB, and a process that starts cannot tell whether its cores are its own. `MIMALLOC_ALLOW_THP=1` turns them on.
`c6f7600d` turns them on once a broker of eight cores hosts 2,000 replicas, at no cost that we could see to other nodes, and `0b138bbd` reverts it. After 50 s they were a sixth to a third of the heap. It won the one calm pair. In the first the host took 7.0 and 2.7 cores, and in the third 0.2 and 1.1. Three calm pairs of some minutes would decide it.

**What stands in the way** is the broker's thread, which is busy for 91% of the time while the broker uses under five cores. With three threads its profile was:

| its share of settling | Produce | prefetching for that | Fetch | peers' messages | answering Produce | waking journals |
|---|---|---|---|---|---|---|
| 32% | 20% | 7% | 11% | 5% | 6% | 2% |

Copies are 15% of it, from eight places, of which none has over 2%. No other function has 3.5%, and the largest wait for memory. So nothing else was cheap to remove. The next step is to let shards own their requests.
