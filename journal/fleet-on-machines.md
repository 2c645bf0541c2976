# The fleet and Tidewater on separate machines

2027-01-08. Its six brokers are superseded by [the-number.md](the-number.md).

## The questions

On one machine all brokers share one device. The highest fleet rate within 100 ms is [80,000 there, and Kafka's 80,000 to 100,000](speed-against-the-targets.md), which measures that device.
Tidewater's 4.5 GB/s of replicas are ten times what it takes. So only separate machines can answer these:

1. With a machine and a device for each of six brokers, what is the highest rate of each system, on fast disks and on cloud volumes?
2. Do 50 brokers of four cores carry Tidewater whole, through moves and faults? Six of them rehearse their share first.

**Within 100 ms Hawser took several times Kafka's rate, but its unsorted journal grew. Tidewater whole missed 100 ms by far.** Every acknowledged event of every run was checked.
Waits are in ms. [All runs of `speed`](results/fleet-on-machines.txt) are kept, with requests, p99.9, reads, stalls and the generators' lag.

## The machines

Brokers had four cores and 16 GiB, generators three cores, and each of three controllers one. They are VMs on shared hosts, and their network is tunnelled through their own cores:
about 1.4 of a busy broker's four, as much as Hawser takes. Page caches were filled before each run, but for the first three.

| | first set, Zen 3 | the 50 brokers, Zen 5 |
|---|---|---|
| one connection, MB/s | 67 to 323 | 57 to 249 |
| each to five others at once | 228 to 422 | 147 to 547 |
| an idle echo | 1.2 to 2.2 | 0.9 to 2.6 |
| the disk, MB/s | 1,300 to 3,000 for 5 GiB, then 270 to 630 | 1,900 to 5,100, for 4 GiB |
| [the stub's](ceiling.md) p99, on six | 107 at 200,000 a second | 45 at 300,000; 193 at 400,000 |

We gave the first set up, since even the stub missed there. Hawser had a p99 of 153 at 100,000 on it.

## Six brokers

    hawser-bench speed fleet --rate 170000 --seconds 120 --warm-up 5 --bootstrap ... --hosts ... --generators 6 --meet ... --place 0

The two kinds of disk ran side by side, on **the twelve of the 50 machines whose hosts had stolen least.** A broker had one disk, and nothing was deleted. Runs lasted two minutes: Hawser's would not fit
the 24 GB of disk for five. The systems took turns, but for the last two runs at 140,000 and 160,000. *Now* is `7c89e398` with its defaults, and *before* is `5c5b1b09`. Kafka 4.4.0 was [tuned as usual](speed-against-the-targets.md#method),
with `vm.dirty_background_bytes=100000000`, 40 s of warm-up, and its metadata in memory.

| fast disks | events a second | p50 | p99 | cores | most unsorted, GB |
|---|---|---|---|---|---|
| now | 140,000 | 27, 26, 30 | 63, 55, 87 | 7.9, 7.8, 7.8 | 1.5, 1.5, 1.1 |
| | 170,000 | 36, 32, 38 | 87, 87, 127 | 8.5, 8.2, 8.5 | 2.5, 3.0, 3.5 |
| | 200,000 | 44 | 122 | 8.9 | 4.5 |
| before | 170,000 | 42, 36, 39 | 104, 79, 92 | 7.4, 7.7, 7.3 | 12.1, 2.0, 11.8 |
| Kafka | 25,000 | 15, 16, 15 | 89, 96, 138 | 8.4, 8.6, 8.5 | |
| | 40,000 | 24, 22, 24 | 144, 158, 175 | 9.1, 8.9, 9.0 | |

| cloud volumes | events a second | p50 | p99 | cores | most unsorted, GB |
|---|---|---|---|---|---|
| now | 160,000 | 30, 28, 29 | 72, 88, 122 | 7.2, 6.6, 6.9 | 9.4, 9.8, 9.8 |
| | 180,000 | 25, 42, 34 | 70, 313, 99.8 | 6.9, 7.2, 7.2 | 12.6, 11.9, 12.2 |
| | 200,000 | 36 | 97 | 7.2 | 14.0 |
| before | 180,000 | 32, 49, 34 | 98, 324, 139 | 6.6, 6.3, 6.2 | 12.4, 12.6, 12.4 |
| Kafka | 20,000 | 16, 12, 19 | 141, 69, 126 | 7.7, 7.9, 7.6 | |
| | 30,000 | 16, 19, 21 | 107, 191, 155 | 8.4, 8.2, 8.2 | |

- **The unsorted journal was growing** in nearly all of Hawser's runs. If that counts as work put off, none of these rates is proven.
- **The ratio to Kafka is fragile.** Its p99 lies near the limit over a wide range: in steps of 10 s it carried 130,000 at a p99 of 481. [Earlier machines](past-performance.md) gave it 50,000 to 60,000, and we do not know why these did not.
  CUBIC, or huge pages with larger replica fetches, left its p99 at 40,000 between 164 and 279.
- Today's code is no faster than `5c5b1b09` beyond the noise, and takes about a tenth more CPU.
- Only 140,000 on fast disks passed three times. Its third run had a stall of 1.7 s, which we did not trace.
- In the runs with 313 and 324, one machine lost 0.7 and 0.6 of a core to its host. In the run with 70 none lost over 0.1.

### What limits a broker

Cores do. Under either system a machine levels off at three busy cores of four. At 200,000 a second, the thread with the sockets runs for 53 to 70% of the time and waits for a core for 19 to 36%.
The journal's thread takes 0.3 of a core, and sorting about as much. The profile is flat. We guess that Linux stops looking for an idle core at that load (`SIS_UTIL`), but these kernels do not permit switching that off.

Nothing that we tried was kept. These are single short runs, or turns of 6 s within one, and noisy.

| p99 | without | with |
|---|---|---|
| no sorting, at 200,000 | 131 | 94 |
| replication links on the broker's thread, with one network thread; at 200,000 and 300,000 | 131; 326 | 285; 248 |
| the maintenance thread at `SCHED_IDLE`; also pinned threads; or also `SCHED_BATCH`. The median second at 170,000 | 153 | 124; 133; 175 |
| sorting yields while group commits wait for a core a sixth of the time. The same | 119 | 114 |
| it yields at a twelfth, on 50 brokers at 0.5, 1 and 1.5 million | 126; 606; 5,734 | 130; 729; 4,686 |

`SCHED_IDLE` deserves a proper trial, but the same thread writes checkpoints and backfill.

## Tidewater

    hawser-bench scale-part ... 3 --retention-seconds 60 --request-timeout-seconds 30 < orders.jsonl

Each of 50 generators had 1,200 producers, 400 partitions and a group. Brokers had two disks on one device, in ten racks. Five replicas a second were moved, to brokers drawn at random.
A broker was killed after 60 s, and another's disk failed after 480 s, or 220 in the shorter run. These are single runs. In the first, some generators began up to 43 s late.

| | commit | for | acknowledged a second | p50 | p99 | longest | longest stall | a bare echo's median |
|---|---|---|---|---|---|---|---|---|
| **defaults** | `e0fa1ff4` | 600 s | 1,473,346 | 231 | **178,258** | 457,179 | 7,378 | 19 |
| `clients.write_queue_time=1s`, no faults | `e0fa1ff4` | 60 s | 1,498,913 | 204 | 1,098 | 4,882 | 3,152 | 20 |
| **the same, with the faults** | `5f65081e` | 600 s | 1,499,895 | 233 | **1,335** | 5,603 | 3,434 | 34 |
| a fifth, `controller.repair_grace=60s` | `e0fa1ff4` | 300 s | 300,013 | 46 | 156 | 1,122 | 717 | 3 |

In calm steps of 5 to 15 s, p99 was 88 at 150,000 a second, 126 at 500,000, 223 at 750,000 and 606 at a million. So only a tenth of the rate met the limit.

At the whole rate a broker took 1.3 to 1.4 cores and at most 450 MB, and the controllers a quarter of a core together. It sent 100 MB/s and wrote 140 to 170, so neither links nor disks lacked bandwidth.
With the defaults the failover took 0.2 s, no other replica fell out of sync, and the dead broker's 6 GB were rebuilt in 23 s.

### The waits over a second

They were too many to trace one by one. The generators keep the longest of each second at each broker, which we matched with samples of the brokers' metrics.

- **Defaults:** of 12,243, 9,442 came while their broker's admission queue was delaying requests, 1,952 included a retry, 837 had no sample, and 12 were none of these. 97% were of the busiest tenth of the producers.
  **This was [our bug](bugs/slow-commits-starve-busy-producers.md).** These runs were not repeated after its fix.
- **With the wider window:** of 14,668, 400 met the admission queue and 880 included a retry. The rest we put down to queues on machines without a core to spare: from the six brokers with the most, a bare echo took 71 to 185 ms.
  Followers fell out of sync hundreds of times, mostly on two of those, and some writes were refused for too few replicas. The eight longest waits all included such a refusal, or a timeout.
- **At a fifth** there was one, at no fault and without a retry. We did not find its cause.

At a fifth, the median also rose from 34 to 51 during the run, although an echo took 3. We suspect that random moves give each broker more peers, and so [longer rounds](rounds.md). That was not tested.

### The rehearsal

Six brokers at `ec1b8f63`, with sorting that yields, took 175,000 of 180,000 a second for 130 s, through 78 moves and both faults. Their producers gave up on a request after a second.
Once five brokers were rebuilding the sixth, the busiest waited up to 64 s, with 285 unanswered batches. We blamed that timeout, and gave the later runs the stock 30 s. That was a wrong guess, or half of the cause.
