# Past performance

2027-01-08. Superseded by [Speed against the targets](speed-against-the-targets.md). This is `docs/performance.md` as it stood until then, with only its links adjusted.

Six four-core brokers on separate machines, three replicas, and nothing deleted. Hawser has its default settings and fsyncs before it
acknowledges. Apache Kafka 4.4.0 is tuned, and fsyncs nothing. On cloud volumes, in runs of two minutes:

- With 2,400 producers, Hawser carried 200,000 to 220,000 events a second with a p99 of 80 to 121 ms, and Kafka 50,000 to 60,000 with 88 to 120.
  **But none of those rates stayed within 100 ms three times**, and on a second set of machines even 120,000 did not.
  On a third set, where Kafka was not run, `6074437` held 130,000 three times (85, 59, 78), and missed 170,000 (230) and 200,000 (177; `d5e044f` had 369 in the next run).
- With 16 producers, both come close to the volume's bandwidth: Hawser held 230,000 events a second within 100 ms in three runs of four. Kafka held 200,000 every time, and up to 230,000 at times.
- At such rates Hawser's journal stays [unsorted](../docs/internals/storage.md#segments-and-sorting), and **cold history is then slow to read**. That is so even on uncapped disks.

The machines are VMs on shared hosts, and their network is tunnelled through their own cores. Near the limit the same run can give several times the p99, so a rate in the tables is shown with each
of its runs that was read to its end; [some were stopped or left unread](benchmark.md). Waits are in ms. [The raw figures](results/log-structured), in the files named `final-*.csv`, add p99.9, requests, stalls and the generators' lag.
The third set of machines is in `fleet-on-6074437.txt`, where a second run at 200,000 has no result.

**Each group commit has since got [a second fsync](bugs/damage-on-every-holder-reuses-an-offset.md).** No figure on this page includes it.

## Against the targets

A *cloud volume* is capped at 125 MiB/s and 3,000 operations a second, and a *slow disk* at 100 MiB/s and 300. A *fast disk* is not capped. In brackets
is the p99 of each run, which lasted 120 s, or 60 s at 50 MB/s. Hawser is commit `d5e044f`. A † marks `cdaf091` as it was before a rebase (`2c60f4a` in the raw figures), which adds the admission queue and a first correction
of the pacer. **Later commits, with a second correction, are not in this table.** *Before* is `7b495db`, the last commit with the old storage.

| | Hawser | Kafka | before | target |
|---|---|---|---|---|
| fleet, cloud volume | 200,000 (115); 210,000 (108); 220,000 (80, 121). On other machines: 120,000† (143, 111, 184); 160,000† (143); 170,000† (82, 110); 170,000 (819); 180,000† (164) | 49,600 (89, 91); 54,500 (114, 117, 88); 60,000 (104, 120, 103) | 20,000 (101); 60,000 (121) | 2 × Kafka, held three times: **not shown** |
| standard, cloud volume | 230,000 (70, 82, 61, 114) | 200,000 (49, 59, 53); 210,000 (96, 115, 70); 220,000 (151) | 100,000 (106) | Kafka's rate: met |
| the same at 50 MB/s, linger 10 ms | (24, 54, 29) | (25, 73, 31) | (93) | Kafka's p99: met, within the noise |
| the same, linger 1 ms | (37, 44, 76) | (56, 64, 137) | (89) | Kafka's p99: met |
| fleet, fast disks | 200,000 (91, 68, 108); 200,000† (103, 238, 268); 250,000 (99.8). Each left 12 to 18 GB unsorted | 54,500 (65); 60,000 (97, 106, 82); 66,000 (102, 90); 72,600 (117) | 200,000 (94), with 15 GB put off and a failover | 200,000 with nothing put off: **missed** |
| one of Tidewater's disks, slow | (46, 45, 49†, 54†) | (12) | (245) | 100 ms: met |
| the same while a replica of 2 GB is backfilled | (39, 46†, 54†, 60†), after 221, 77, 42 and 65 in the ten seconds before each backfill; but **no move ended within its 60 s** | (8,454); 46 s, with no throttle | (307); 32 s | 100 ms: met |
| cold history, written at Tidewater's rate: share of the volume's bandwidth | 77 to 91%; 76 to 91%† | 42 to 93% | 3 to 5% | 70%: met |
| the same, written by the fleet: the busiest partition; others | 44 to 49%; **4 to 7%**, in three runs at 200,000 | 98%; 13 to 16%, at 60,000 | 34%; 2%, at 60,000 | none |
| space used over live data, after expiry and moves | 1.14 at once; 1.15 after 7 s; 1.21† after 35 s | 1.07 at once | 1.28 after 61 s | 1.25: met |
| ready after `kill -9`, cold, with 1, 3 and 6 GB stored | 0.6, 1.1, 1.2 s | 12, 26, 50 s | 22, 24, 27 s | 3 s: met |
| the broker's memory at those sizes | 131, 150, 153 MB | 7,000 MB, with a 6 GB heap | 144, 162, 163 MB | no growth: met as far as measured |

- The rows of the standard load ran on the same machines for both systems, but up to 90 minutes apart. So did Kafka's fleet on cloud volumes and Hawser's at 200,000 and above.
  The other rows compare different VMs of one type.
- **We do not know why the fleet did worse on the second set of machines.** Its runs came in the order 180,000 to 160,000, 120,000, and last `d5e044f` at 170,000. That
  last run was the worst, with the commit that had done well on the first set, which points to the hosts. But † was also worse on fast disks, where both commits
  ran on the same machines one after the other, so **a regression is not ruled out**. The two were never run in turns.
- We also gave Kafka TCP's CUBIC instead of the machines' BBR, and a page cache that was already full, on other VMs. The fleet then held 45,100 (76, 94) and missed 49,600 (109, 104).
  The standard load gave 230,000 (92, 311) and 220,000 (77, 266), and at 50 MB/s 81 with a linger of 10 ms and 49 with 1 ms. [Four other tunings](benchmark.md#on-separate-machines) did no better.
- The old storage was falling behind with its second write in every run on a cloud volume or a fast disk, so none of those rates would have lasted.
- Kafka's figures from the slow disk down, and all of the old storage's, are single runs. So is Hawser's restart, and its history at Tidewater's rate was run twice.
- Five minutes at Tidewater's rate give a partition only 21 MB. Five partitions were read in each run, and each is charged what the device could sustain, not its burst.

## What it costs

| | Hawser | Kafka |
|---|---|---|
| fleet at 60,000 a second on fast disks: p50 | 15, 14, 14 | 14, 15, 14 |
| the same: p99 | 44, 28, 22 | 97, 106, 82 |
| the same: the brokers' CPU for an event | 57 to 59 µs | 145 to 146 µs |
| the same: bytes written to the device for each byte stored | 2.1 to 2.2, since it sorts | 1.1 |
| the same: a device's operations a second | 1,500 | 470 |
| standard at the highest rate on a cloud volume: CPU for an event | 20 µs | 36 to 40 µs |
| the same: bytes for each byte stored | 1.10 | 1.05 |
| a broker's memory in those runs | at most 200 MB | 7,000 MB |

- **Sorting falls behind when it need not.** At 50 MB/s on a cloud volume, the unsorted journal was growing in four runs of six, and at 60,000 a second on fast disks in all three, though two of those ended with little.
- **Depot**, in one run each at 100,000 a second, had a p99 of 85 on cloud volumes and 255 on fast disks, where the first 12 s were slow. It wrote 3.1 to 3.4 bytes for each stored. Kafka was not run.
- **Firehose** on six cloud volumes took 256 MB/s in one run of 30 s, at 1.02 bytes for each stored, which is all of their bandwidth.
- The machines' file system is ext4 without a journal, and their caps on reads and writes are separate. Both flatter either system. With a journalled ext4 on a slow disk,
  on one overloaded machine, Tidewater's disk had a p50 of 44 and a p99 of 218, in a single run whose output was not kept.

## Measured elsewhere

- [journal/ceiling.md](ceiling.md): what these machines allow a broker that stores nothing, and where an event's time goes.
- [journal/admission.md](admission.md): overload.
- [journal/moves-nobody-feels.md](moves-nobody-feels.md): moves, drains, rebuilds and the bad day.
- [scale.md](../docs/scale.md): 150 brokers, and the whole of Tidewater's load.

## Stalls and groups

These were measured on one 32-core machine, **with the old storage**. Each table is from one run, whose output was not kept.

The longest wait of any write by Kafka's Java producer, under the fleet load at 60,000 a second (`6e069c3`):

| kill -9 | SIGTERM | disk error | disk hangs | broker paused | broker cut off |
|---|---|---|---|---|---|
| 174 | 110 | 55 | 1,331 | 1,193 | 2,102 |

The producer had `request.timeout.ms`, `socket.connection.setup.timeout.ms` and its `.max.ms` at 1,000. A client cannot tell a silent broker from a slow one until
its request times out, so with the default of 30 s a pause or a cut costs that long. **Set the three timeouts to about a second** if that matters.

Seconds until a group of 200 Java members on 5,000 partitions has settled. One run, on `22ae12f`.

| protocol | all start | one joins | one leaves |
|---|---|---|---|
| eager | 1.3 | 2.5 | 2.0 |
| cooperative | 0.7 | 5.0 | 2.0 |
| KIP-848 | 1.7 | 1.4 | 0.9 |

A cooperative join takes two of the client's 3 s heartbeats. On a busy machine it took 5.8 to 7.3 s.

When a coordinator with few offsets is killed, Java and librdkafka consumers commit again within 0.3 s. With 660,000 offsets to load it takes
1 to 3 s. A consumer that waits for a commit from a *silent* coordinator waits for its own request timeout
([the measurements](coordinator-failover.md)).

## How it is measured

| load | cluster | partitions | producers | events |
|---|---|---|---|---|
| fleet | 6 brokers, 4 disks each | 800 | 2,400, one partition each, Zipf 0.8 rates, linger 5 ms | 1 KiB |
| bad day | the same | | the fleet, while a killed broker's 400 replicas are rebuilt, a busy replica moves and history is replayed | |
| depot | the same | 800 | 1,000, each writing everywhere; 1% replaced a second | 250 B |
| standard | 6 brokers | 100 | 16, each writing everywhere, linger 10 ms unless `--linger-ms` says otherwise | 1 KiB |
| tidewater-disk | 6 brokers, 1 disk each | 70 | 210. At 4,883 events a second each disk has the 35 replicas and 2.5 MB/s of one of Tidewater's | 1 KiB |
| firehose | 3 brokers, 2 disks each | 48 | 16, with 1 MB batches, as fast as they are taken | 1 KiB |

- Arrivals are Poisson and open loop. Waits count from when an event was due, linger included, and one
  that is never answered is infinitely late. Producers are idempotent, each with its own id and
  connections, five requests in flight and `acks=all`. They share one view of the metadata.
- Every event is read back and checked: each byte, its order, and that it is at the offset that was
  acknowledged. A run that fails this gives no figures.
- The readers are members of a consumer group, and use fetch sessions and the classic protocol. They heartbeat and commit
  every second, and each run checks the offsets that the coordinator holds.
- A rate is held if the p99 wait is within 100 ms for the acknowledgement and within 1 s for the read, and no broker's dirty pages are growing.
  Hawser's unsorted journal is shown beside that, and fails no rate, since no write waits for it. Without `--rate`, a search climbs by tenths until the first miss.
- On separate machines each broker has one disk, whatever the table says, and the controllers run beside the generators. Hawser is warmed up for 10 s and Kafka for 40 s.
- Kafka had a pre-touched heap of 6 GB, `num.io.threads=4`, one replica fetcher, socket buffers of -1 and `vm.dirty_background_bytes=100000000`.
  Both had `vm.dirty_expire_centisecs=3000`. [journal/benchmark.md](benchmark.md) has the cross-check against Kafka's own perf test.

### On one machine

`bench` stands for `cargo run --release -p hawser-bench --`. Tables, JSON and plots go to `target/bench`. Kafka needs a JDK and Maven.
As root and with control groups v1, `--device` gives each broker an ext4 on a capped loop device of 16 GiB, and nothing is deleted:

    bench speed fleet --device cloud --systems hawser,kafka --rate 60000 --seconds 120
    bench speed standard --device cloud --rate 48828 --linger-ms 1 --seconds 60
    bench speed tidewater-disk --device slow --rate 4883 --seconds 120
    bench move --load tidewater-disk --device slow --rate 4883 --megabytes-per-second 0.07 --gigabytes 2 --seconds 60 --cold
    bench history --device cloud                # also: fleet --rate 200000 --seconds 60
    bench space --device cloud                  # two topics of three expire, and a third of the replicas move
    bench restart --device cloud --cold
    bench stalls --systems hawser

The brokers still share the cores, the dirty pages and the device under the images, so take rates from separate machines. Here Kafka has a heap of 2 GB
and none of the tuning above, which `--set` can add for its own settings. Without `--device` the disks are plain folders, no root is needed, and topics keep 15 s.

### On separate machines

Start the cluster, run the exporter beside each broker, and run one generator for each 50,000 events a second or so:

    hawser-bench export /mnt/disk-0 broker.pid --metrics localhost:9094
    hawser-bench speed fleet --rate 120000 --seconds 120 --bootstrap a:9092,b:9092,... --hosts a:9100,b:9100,... \
        --generators 4 --meet load-0:9200 --place 0          # and --place 1, 2 and 3 on the others

The generators share one topic and one audit. Each has a share of the producers, and its own group for a share of the partitions.
`history` takes the same options, and `move` and `space` take them with one generator. For cold reads, drop the brokers' page
caches every five seconds yourself. For the restart, we killed one broker by hand during `speed fleet --rate 50000`, dropped its page cache, and timed `/ready`.
