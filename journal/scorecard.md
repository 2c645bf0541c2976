# The scorecard, and exact counts

Speed had been judged on runs of 3 to 5 s on a busy machine, which ended before sorting began. [The manual](../docs/scorecard.md) has the method that replaces them. This entry has the reasons, and the first card.

## The first card

It is a part of one: three of 25 rows, at full length. A run takes three minutes, so a whole card takes about ten hours, and there were 90 minutes.
The machine was a VM of 32 AMD EPYC cores that ran nothing else, with one virtual device and `vm.dirty_expire_centisecs=3000`. Kafka was 4.4.0. `standard` ran on a second such VM.
Each run was a call of its own. No run failed. The first turn of `standard` was spoilt, since the host stole 22% from Hawser, so that row has no verdict. To draw the card again from [the runs](results/first-scorecard.txt):

    hawser-bench card-sum journal/results/first-scorecard.txt --systems ea781db6,34e6130e,kafka

    ea781db6; K=kafka, O=34e6130e
    fleet p50 32,39,45/K 12,10,12=3.3 <.75 MISS
     p99 239,262,545/K 74,40,56=4.7 <.5 MISS
     p999 436,688,1343/K 132,69,84=8.2 <.5 MISS
     cpu 88,102,97/O 137,131,124=.74 <.5 MISS
     bytes 2.4,2.4,2.2 <1.5 MISS
     drift .36,.42,6.6 <1.25 met
     skew 1.28,1.28,1.28 <1.15 MISS
     shrunk 0,0,0 <0 met
    depot p50 17,17,18/K 15,16,15=1.13 <.75 MISS
     p99 48,54,53/K 59,63,61=.87 <.5 MISS
     p999 65,71,66/K 84,94,90=.73 <.5 MISS
     cpu 151,159,159/O - <.5 ?
    standard p50 10*,6.4,6.1/K 2.7*,2.7,2.7=2.3 <.75 ?
     p99 52*,53,42/K 12*,9.8,10=4.8 <.5 ?
     p999 103*,106,133/K 55*,28,25=4.5 <.5 ?
     cpu 360*,331,331/O - <1 ?
    slow-disk late 2.3!,0!,13! <1 ?
     rise 83!,1.16!,85! <2 ?
    not run: keys-lz4 cloud move rebuild dead-disk surge slow-broker replay kill 2-cores 4-cores 3-to-6 join small dense dense-tls groups large cached cold firehose
    stolen <=22%; * spoilt: stolen >5% or lag >20 ms; ! marked; x failed

The first version, `34e6130e`, ran only the fleet. The targets for CPU are meant against `ea781db6`, so on this card that line only compares the two.

## What it shows

- **The fleet is much worse over two minutes than short runs had said.** The p50 of `ea781db6` is 33 to 45 ms, where runs of 40 s gave 15 to 24. Its p99 is 239 to 545, where they gave 80 to 90. So it does not hold 60,000 a second within 100 ms on this machine.
- **The device is the likely limit there.** 184 MB/s of replicas times 2.2 to 2.5 is 410 to 460 MB/s for both versions, and this kind of device has lasted at about 450. That was not traced. Writing less may thus gain more on this row than it would with a device for each broker.
- **The first version has about a fifth of that p50 while it sends the device as much,** with three times the operations and a third more CPU. So the bytes alone do not explain the median.
- **`drift` is too noisy to trust in two minutes.** It was 0.36, 0.42 and 6.6 for one build, and its median "meets" the target, because the first minute was bad too. Read it with `worst`.
- **The depot sends the device 7 bytes for each byte stored,** against Kafka's 1.4, and takes 1,000 operations for each MB, against 9.
- **On `standard`, the p50 is 2.3 times Kafka's and the p99 4.8 times,** in the two sound turns. Runs of 8 s on three brokers had given about 1.3 and 1.2.
- Kafka takes 21 to 23 of the 32 cores on the fleet and the depot, and the host stole more from it (up to 2.3%). It is near this machine's limit, which may raise its waits.

## A slow disk, before and after level 6

`card slow-disk --seconds 36 --scale 0.25`, so these runs are reduced and earn no verdict. `level-6` is `bea69921`, which takes slow replicas out of the ISR.

| three runs each | `ea781db6` | `level-6` |
|---|---|---|
| p99 from 4 s after the fault, ms | 1163, 19, 1376 | 17, 17, 18 |
| writes over 100 ms from then on, % | 2.3, 0, 12.6 | 0, 0, 0 |
| p99 of the whole run | 1417, 1229, 1294 | 19, 20, 19 |
| its p99.9 | 1917, 1786, 1540 | 1032, 983, 1044 |

In two runs `ea781db6` also dropped the disk's replicas from their ISRs, in one of them within 4 s. Since the fault delays every operation, it may look like a hung disk, and so be easier to notice than slow fsyncs alone.

## Decisions

| question | chosen | other options, and why not |
|---|---|---|
| What a card is drawn from | One line of text for each run | JSON alone cannot be carried out of a machine that returns only the end of its output |
| A spoilt turn | Over 5% of the wanted CPU time stolen, or a p99 of generator lag over 20 ms, fixed before the first run | A share of all 32 cores would hide theft from a light load. Dropping only the robbed run would unpair the turns |
| A failed or marked run | No verdict of "met", whatever the other runs say | A median would outvote a run that lost events |
| Retention in a run of minutes | 45 s. Hawser's segments end after 30 s where none would fill | With 15 s, data expires before it is sorted. Segments of 30 s for Kafka would make it roll 80 a second, which no real cluster does, so on the depot it deletes nothing. That favours Kafka |
| Showing maintenance | Files' names and times, and log start offsets | Metrics differ between versions. Sorting is shown but not demanded, since a design that sorts only on demand is wanted |
| A slow disk | `hawser fault slow`, which every version has | It also delays writes and reads, and does not work on Kafka. A preloaded library would need a C compiler and would miss direct system calls |
| The highest rate | Steps of 10 s, then two minutes at the best | Two minutes for each step would take half an hour a run |

The `replay` subcommand became a row. `overload` and `stalls` stay, for their bystander and their stock clients.

## Not yet run at full size

Apart from the four above, rows have run only for 3 s, at 2 to 15% of their size. `2-cores`, `4-cores`, `small` and `dense` have not run at all, though `3-to-6` and `dense-tls` use their code. `surge` formed no backlog at that size.
The memory and space that the manual gives for them are computed. Expect to mend some at their first full run.

## Exact counts

The simulator counts around the real code's calls, so the product has no new counter: visits come through the `Workers` trait that a broker already has.
The file is written in the dev profile. At `bea69921`, a release build on another machine gave the same 30 counts, allocations included. The test still lets a release build allocate less, since a later optimiser may remove an allocation.

- The counts follow the simulator's delays. The change to how clusters are founded moved them by up to 6% (the readers' group commits), mostly by under 2%, although the dice are reset before each load. So a difference of that size says nothing by itself.
- A wrong guess: values made from the simulated time were thought unique enough. The checks know a record by its value across partitions, and took four batches of one request for duplicates.

## The fleet after the work on waiting and cost

`hawser-bench card fleet` at full length, in turns, on a quiet VM of 32 EPYC cores. No run was marked, and no ISR shrank.

| | `96250ee2` | `ea781db6` | Kafka | target | |
|---|---|---|---|---|---|
| p50 | 11.8, 12.9, 13.8 | 26.9, 33.3, 43.8 | 10.1, 9.5, 10.6 | 0.75 of Kafka's | **missed:** 1.28 |
| p99 | 26, 52, 37 | 163, 165, 255 | 57, 27, 45 | 0.5 of Kafka's | **missed:** 0.83, and the ranges overlap |
| p99.9 | 41, 191, 65 | 237, 328, 465 | 122, 47, 144 | 0.5 of Kafka's | **missed:** 0.54, likewise |
| the worst broker's worst minute | 29, 119, 43 | 184, 183, 319 | 94, 31, 75 | | |
| µs for an event, of the processes | 107, 109, 114 | 91, 87, 96 | 365, 374, 369 | 0.5 of the old | **missed:** 1.19 |
| of the machine | 128, 126, 130 | 93, 89, 97 | 360 to 369 | | 1.38 of the old |
| device bytes for a byte | 1.97, 1.87, 1.82 | 2.52, 2.52, 2.47 | 1.06, 1.07, 1.05 | 1.5 | **missed** |
| operations for a MB | 264, 229, 212 | 127, 102, 59 | 5.5, 5.6, 5.5 | | |
| memory, MB | 286, 316, 314 | 222, 236, 279 | about 7,100 | no more than the old | **missed** |

**CPU rose, although requests became cheaper.** Our reading: a device that is no longer full of sorting takes twice as many group commits, and each has its price. The doubled operations fit that.

Runs of 60 s came before these:

| | p99 | |
|---|---|---|
| `4bf12be3` | 393, 34, 338 | Not traced. It had the balancer, and still the old pacer |
| `94242771` | 1,925, 28, 999 | Each large figure is one stall of all writers, of 1.5 to 3 s, 42 to 56 s after the load began |
| the same, without balancing | 33, 27, 1,090 | So balancing is not their cause |
| `f9ac6bff`, on another VM | 32, 36, 27 | No stall |

The stalls were all on one VM, and no older build ran there, so its device may be the cause, or our writing fewer zeros ahead. One full run above had a stall of 0.25 s at about the same age. Two tries to catch the kernel's stacks caught only the pauses of the warm-up.

## The second card, again a part of one

The machines were VMs of 32 EPYC cores that ran nothing else. **Their hosts stole 20 to 78% of the wanted CPU time in bursts of minutes, on four VMs of the first six,** which spoilt about half of the runs. [The lines](results/second-scorecard.txt) have every figure of the runs below, but for `groups`, `dense` and the two runs of the build between.

### The fleet at full length

Three turns on one VM, each in another order. No run was marked or spoilt, and no ISR shrank. Two later fixes in storage, one of them to the reuse of journal files, were not timed.

| | `535723fe` | `7c60230f` | Kafka | target | |
|---|---|---|---|---|---|
| p50 | 14.0, 12.5, 12.4 | 13.9, 13.5, 12.4 | 11.3, 9.9, 9.2 | 0.75 of Kafka's | **missed:** 1.26 |
| p99 | 28, 23, 22 | 28, 28, 44 | 70, 32, 24 | 0.5 of Kafka's | **missed:** 0.72, and the ranges overlap |
| p99.9 | 38, 30, 31 | 45, 50, 112 | 130, 57, 43 | 0.5 of Kafka's | **missed:** 0.55 |
| the worst broker's worst minute | 30, 24, 23 | 29, 30, 57 | 83, 45, 29 | | |
| µs for an event, of the processes | 140, 113, 110 | 126, 124, 112 | 347, 366, 372 | 0.5 of `ea781db6`'s | **missed:** that took 87 to 102 on other VMs |
| device bytes for a byte | 1.73, 1.75, 1.76 | 1.94, 1.92, 1.91 | 1.06, 1.01, 1.02 | 1.5 | **missed** |
| operations for a MB | 180, 185, 187 | 251, 246, 244 | 5.5, 5.5, 5.4 | | |
| memory, MB | 242, 249, 243 | 300, 323, 307 | about 7,050 | | |
| drift | 1.08, 1.06, 1.01 | 1.01, 1.03, 1.95 | 0.96, 1.38, 0.97 | 1.25 | met |
| skew | 1.10 | 1.10 | 1.30 to 1.37 | 1.15 | met |
| stolen, % | 0.8, 0.2, 0.3 | 0.1, 0.3, 3.8 | 3.2, 1.4, 0.5 | | |

- **Outside the older build's range** are the bytes, the operations, the memory and the p99.9. The median and the CPU are not. The p99 is lower in two turns, and level in one.
- **The worst tails belong to the runs that lost most to the host,** Kafka's too. In its calmest run Kafka's p99 was 24, beside our 22. So a limit of 5% lets through enough theft to favour us.
- **`all` cannot be trusted.** It should include the processes' CPU, yet was 100, 70 and 75 beside their 140, 113 and 110, and once 87 beside 112 for `7c60230f`. Our guess is that the kernel samples the machine's time at its ticks, which brokers that wake by a timetable can miss or meet. The 38% rise of the last section is then in doubt too.

`535723fe` then ran two more rows at full length, once each and alone:

| | p50 | p99 | p99.9 | µs | bytes | `ea781db6` on the first card |
|---|---|---|---|---|---|---|
| `depot` | 13.4 | 25 | 64 | 133 | 5.4 | 17, 53, 66, 159 µs, 7 bytes |
| `standard` | 5.6 | 11.6 | 31 | 355 | 4.7 | 6.1 to 6.4, 42 to 53, 106 to 133, 331 µs |

### Short runs

Each is a single run, so none supports a claim. The warm-up shrinks with the run.

| row | build | measured | result | stolen |
|---|---|---|---|---|
| `2-cores` | `7c60230f` | 40 s | 92,700 requests a second (142,700 events), p99 98 | none |
| | `ea781db6` | 40 s | 42,700 (50,000), p99 61. The ratio is 2.2, against a target of 2 | none |
| `cloud` | `7c60230f` | 2 of 10 minutes | 190,000 a second, p50 15, **p99 142**, 1.18 bytes a byte | none |
| | between it and `535723fe`, with turns on a device | the same | p50 14, **p99 142**, 1.17 | none |
| `cold` | `7c60230f` | 10 s | 1.34 µs a KiB, 1,733 MB/s | none |
| | `762b09a5`, with direct reads | 10 s | 0.71 µs, 1,909 MB/s. Kafka was not run | none |
| `move` | `6c8e04a9` | 50 s | 58% of the spare bandwidth; p99 rose 1.08 times | 37% |
| `rebuild` | `6c8e04a9` | 50 s | 42%; p99 rose 3.1 times, to 86 | 31% |
| `small` | `6c8e04a9` | 60 s | 271 MB, and 39 idle | 48% |
| | `ea781db6` | 45 s | 258 MB, and 36 idle | 9% |
| `groups` | `7c60230f`, `ea781db6` | 60 s | p99 of 9 and 6 s, which say nothing | 37%, 76% |
| `dense` | the same two | 40 s | Both failed, for want of file descriptors in the generator | |

- **On `cloud` the tail is in the first minute:** the p99 of the second was 0.37 and 0.28 of it. These runs had only 8 s of warm-up. The cause was not traced.
- **`dense` cannot run under a hard limit of 20,000 open files.** The generator stops at that many connections, and the run fails with "no answer", which reads as if the brokers were at fault. The card should refuse it at once, and does not yet. [With 18,000 producers](hand-offs.md), in steps of 5 to 7 s, no variant held 300,000 a second within 100 ms.
- **The stall did not come back.** The system calls of the fleet, made for 70 s without a broker, had none. Nor had a full run of the fleet beside a probe that reads and fsyncs each 10 ms (p50 13.2, p99 39, p99.9 94). It remains untraced.

Still never run at full size: `keys-lz4`, `dead-disk`, `slow-broker`, `4-cores`, `3-to-6`, `join`, `dense`, `dense-tls`, `large`, `cached` and `firehose`. The rows of the table above, `slow-disk`, `kill`, `surge` and `replay` have had only short runs.

### How long a whole card takes

A row of two minutes takes 3.1. A search for the highest rate took 2.6 and 3.8 minutes at a third of its length. From those, one turn should take about 110 minutes for the judged build, 30 for the older one and 20 for Kafka. **Three turns are thus about eight hours, or 250 core-hours, if no host steals.** That is computed, and nobody has run one.

## The third card

It is again a part of a card: there were 135 minutes, of which builds took 18 and experiments for other entries about 30. [The lines](results/scorecard.txt) have every run, the spoilt ones too.

    hawser-bench card-sum journal/results/scorecard.txt --systems today,ea781db6,kafka

    today; K=kafka, O=ea781db6
    fleet p50 13,13,13/K 10,11,12=1.21 <.75 MISS
     p99 28,27,26/K 66,40,48=.56 <.5 MISS
     p999 49,41,42/K 140,68,73=.58 <.5 MISS
     cpu 124,119,118/O 92,105,81=1.30 <.5 MISS
     bytes 1.76,1.75,1.74 <1.5 MISS
     drift 1.25,.97,.89 <1.25 met
     skew 1.10,1.10,1.10 <1.15 met
     shrunk 0,0,0 <0 met
    standard p50 6.3!/K 2.9!=2.2 <.75 ?
     p99 16!/K 22!=.73 <.5 ?
     p999 49!/K 62!=.80 <.5 ?
     cpu 332!/O - <1 ?
    cloud p99 36*!,11k*! <100 ?
    kill after 31*! <100 ?
    2-cores requests 108k!/O - >2 ?
    3-to-6 rate 278k!/2-cores 173k!=1.61 >1.8 ?
    join share 99* >85 ?
     rise .91* <1.25 ?
    dense p99 1040*! <100 ?
    dense-tls p99 never*! <100 ?
    groups cpu 157*!/fleet 124,119,118=1.32 <2 ?
    large cpu 6.5*!/K 20*!=.33 <.4 ?
    cold cpu .75!/K .74!=1.01 <1 ?
    not run: depot keys-lz4 move rebuild dead-disk surge slow-disk slow-broker replay 4-cores small cached firehose
    stolen <=62%; * spoilt: stolen >5% or lag >20 ms; ! marked; x failed

### The fleet

Three sound turns of `daeca043`, `ea781db6` and Kafka on one VM, at full length. [The manual](../docs/performance.md#many-producers) has the table.

- Against `ea781db6`, the p50 is a third and the p99 under a fifth, **for 30% more CPU.** No ranges overlap. In 4 s of the third run the broker threads took 2.6 cores, the journals' 2.3 and the network's 2.0.
- Against Kafka the p99 is lower in all three turns, and the p50 higher in all three. Kafka's p99 was as low as 24 on the second card's VM, so that lead depends on the machine.
- The waits are no better than the second card's, of `535723fe` on another VM.
- `34e6130e` ran once, after the turns: p50 10.9, p99 340, 133 µs. **Its median is still lower than today's.**

### The other rows

One run each. A star marks a spoilt run, whose waits say little. `daeca043` ran on the fleet's VM, and the others on four more.

| row | build | seconds | result | stolen, % |
|---|---|---|---|---|
| `standard` | `daeca043` | 60 | p50 6.3, p99 16, 332 µs, 5.0 bytes a byte. Kafka: 2.9, 22, 924 µs, 1.4 | 0.1, 0.8 |
| `share_rows` | `daeca043` | one turn | 300 consumers: 42,700 records a second against Kafka's 4,400. No work, six rounds: 556,000 to 943,000 against 292,000 to 420,000, or 2.1 to 2.4 times once warm. A leader's death: 215 ms against 9.3 s | 0 to 1 |
| `cloud`* | `daeca043` | 120 | p50 13, p99 36. No second's p99 was over 60 | 11 |
| `cloud`* | `5881dab0` | 120 | p50 73, **p99 10,617.** The second minute's p99 was a hundredth of the first's, and no ISR shrank. Not traced | 6.7 |
| `2-cores` | `6abfa754` | 60 | 172,500 events and 107,700 requests a second, p99 91 | 0.2 |
| `3-to-6` | `6abfa754` | 60 | 278,000, p99 62. **1.61 times, against 1.8.** An event took 37 µs in place of 31 | 3.9 |
| `join`* | `6abfa754` | 480, in full | The newcomer had 99% of a mean share. p99 123 after it joined, 0.91 of that before | 46 |
| `kill`* | `6abfa754` | 60 | At 141,800 a second, p99 31 from 2 s after the death | 33 |
| `cold` | `6abfa754` | 10 | 0.75 µs a KiB at **1,557 MB/s.** `ea781db6` 1.11 at 1,914, and Kafka 0.74 at 3,059 | 0.1 |
| `large` | `6abfa754` | 45 | **Fell behind:** 227,000 of 244,000 a second, p50 700, and over 1% unanswered at the end, at 6.5 µs | 1.7 |
| `large`* | Kafka | 45 | Kept up, with p99 532, at 19.7 µs | 62 |
| `groups`* | `6abfa754` | 45 | p50 18, p99 152, 157 µs | 30 |
| `groups` | Kafka | 45 | p50 155, p99 379, 340 µs, after only 15 s of warm-up | 1.0 |
| `dense`* | `6abfa754` | 36 | At 0.72 of its size, to fit 20,000 open files: 216,000 a second, p99 1,040 | 15 |
| `dense-tls`* | `6abfa754` | 36 | The same: 152,000 of 184,000 a second, and fell behind | 51 |

- **`large` asks more of this device than it lasts at:** 750 MB/s, against about 450. That is our reading of why Hawser fell behind, and it was not traced. Kafka does not wait for the device.
- **Cold reads do not take half the CPU,** as one earlier pair of runs had said, but 0.68 of it in this pair, and they were a fifth slower. The changelog no longer claims a gain.
- A dead disk among twelve of 20 MB/s was rebuilt in 8 s by `6abfa754`, and in 33 s by `ea781db6`, in a script outside the card. They had at most 168 and 472 MB to copy, so the times do not compare. Meanwhile 16% and 0.6% of writes took over 100 ms.

**Not run:** `depot`, `keys-lz4`, `4-cores`, `small`, `cached`, `firehose`, `surge`, `replay`, `slow-disk`, `slow-broker`, `move`, `rebuild`, `dead-disk`, and `hawser-bench breadth`. No row but the fleet had three turns, and most had no rival beside them.

### What went wrong

- Three sound turns of `share_rows` were lost: the filter that shortened their output kept Java's warnings and dropped the figures. Only Kafka's pauses at a leader's death survive: 7.6, 8.6 and 8.4 s.
- A trial of cloud volumes kept their images on the shared device, and measured that device's collapse. They belong in memory.
- The figure `all` is deleted, also from the earlier cards' lines.
- `docs/performance.md` now has only these builds' figures. Those that it dropped are in [the number](the-number.md), [speed against the targets](speed-against-the-targets.md), [tiered objects](tiered-objects.md) and [the mirror](mirror.md).
