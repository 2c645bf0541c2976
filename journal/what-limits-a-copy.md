# What limits a copy

2027-01-08. Its governor has been replaced by [one budget](one-budget.md). It amends [the handling of noise](usual-delay.md). **The targets for a copy's rate, and for the others' p99, are still missed.**

## The problem

Copies took 30 to 40% of what cloud volumes had to spare, and [a move on a fast device](bugs/copies-are-slow-on-a-shared-fast-device.md) did not end.
We [traced](results/copy-limits/trace.patch) every commit, job and decision of the governor, on an undisturbed VM of 32 cores. It took three things for a device's limit:

- **A copy's own slight delays.** A rebuild delayed commits by 4 to 8 ms even at its least rate. Each brought a cut, and no noise was learnt between cuts, by a rule of `210c1660`. A target with 70 MB/s to spare stored 13.
  On the fast device, one cut for 18 ms held a move near 260 MB/s for four seconds. Without it the move ran at 750.
- **A stall that passed.** Three delays of 26 ms, as a rebuild's sources began to read, left a target at 14 MB/s for five seconds. Its commits were then on time, and its device wrote 1,400.
- **A new replica's live writes,** which used up the first budget.

The links' rates were never the limit in those traces.

## Each change by itself

These are MB/s in the first ten seconds of a copy, in the deterministic model of `storage/pacer/tests.rs`. Each row leaves out one change, and its test then fails. **They were not timed apart on real devices.**

| change | to spare | without | its test demands |
|---|---|---|---|
| `6656b2ba`: slight delays bring a cut only near a known limit | 71 | 36 | 57 |
| `17ed0359`: noise is learnt between cuts too | 71 | 21 | 36 |
| `415d024c`: a stall is let pass if such stalls have lately ended by themselves | 1,440 | 270 | 500 |
| `924b1fbd`: no limit is set below a repair's least rate | 1,460 | 249 | 300 |
| `60f1ec11`: only a confirmed limit earns patience, as before `210c1660` | 1,460 | 45 | 200 |
| `2cff08a6`: live writes do not use up the first budget | 101 | 44 | 76 |

Together they took a repair on the model's cloud volume from 24 to 67 MB/s, and a move beside bursts of stalls from 11 to 548.
**The cost:** after passing stalls, a real limit is answered up to half a second later. Each limit is also met twice before it earns patience: a short move's p99 in the model went from 12 to 17 ms.

Real processes gained little where the machine was so busy that its noise already hid slight delays. These had three cores at a load average of 75 to 130, cloud volumes, 70 partitions and events of 64 KB, in turns:

| MB/s | `09256f72` | all six |
|---|---|---|
| drain of 0.8 GB, 348 to spare | 237, 229, 192 | 248, 254, 235 |
| fill of 1 GB, about 105 to spare on the new broker; some replicas went to others | 79, 74, 88 | 91, 88, 84 |

## What failed, and wrong guesses

- **That the niceness slowed the move.** On the undisturbed VM one run made 413 MB/s with it, and one 261 without, by that one cut. Beside nine spinning processes on three cores, a rebuild took 4.6, 4.1 and 3.8 s with it, and 1.9, 1.9 and 1.6 without.
  But p99 was 295, 194 and 162 ms with it, and 237, 416 and 262 without, so [it stays](bugs/copy-takes-scarce-cores.md). Writes that wait for a repair pay for that on an overloaded machine.
- **That a job should make up for its pauses.** A credit of 10 to 100 ms gained under 4% on the model's fast device, and raised a cloud volume's p99 from 17 to between 23 and 37 ms.
- Growing twice as fast after an unconfirmed cut failed a test of p99. So did calling a delay slight when it was over 33 ms.

## The runs

[rows.sh](results/copy-limits/rows.sh) has the commands, for one cluster at a time on a VM of 32 cores. **All are smaller than the targets ask:** a move of 2.4 GB, 12 s of history, 70 or 200 partitions, and events of 8 KiB.
Kafka 4.4 was given reassignments, and does not fsync, so its copies go to the page cache. Each run is MB/s, then p99 before and during in ms. A dash did not end in its time.

Two of the VMs had busy hosts, which withheld up to eleven of their cores. **Only the bold runs are valid:** the host withheld next to nothing.

| | now | `5c5b1b09` | Kafka |
|---|---|---|---|
| move that takes 50 MB/s; `dd` wrote 1,000 to 1,200 | – 51/129; **219 13/26** | – 47/145; **305 49/48** | no result in 70 s, twice |
| rebuild, cloud, 348 to spare | 86 91/514; **138 14/48** | 51 130/518; 57 159/94; 53 155/118; 57 178/31; 66 126/30 | no result; – 897/1221; – 481/4948; 271 717/1688 |
| drain of 0.1 GB, slow, 463 | | 17 260/291; 16 243/272; 16 227/244 | 82 158/2687; 82 133/3539 |

No row has three valid turns. A returned broker, a dead disk and the bad day were not run on these VMs. The traced builds ran once each:

| changes | runs |
|---|---|
| none | **move 413 40/44, and 261 22/42; rebuild, fast, 54 13/46; rebuild, cloud, – 28/57** (Kafka beside it: – 28/1778, with 3 s to copy in) |
| no pacing at all | **move 472 30/111** |
| the third and the sixth | **move – 18/104; rebuild, fast, 60 14/48; fill, cloud, 59 of 101, 14/28** |
| all six | rebuild, cloud, 56 2736/never; move – 65/127; fill, fast, 159 60/150; drain, slow, 50 197/477 |

## What limits each row

- **The move.** The budget takes two seconds to grow. Then the target's maintenance thread, which encodes, writes and fsyncs in turn, is 84% busy at 750 MB/s. At that rate commits on the shared device wait 10 to 20 ms.
  In the run that did not end, the device itself slowed: that thread was half busy at 100 MB/s, and commits still waited 20 to 50 ms.
- **Cloud volumes.** The traced fill stored 70 to 86 MB/s of 101 once it had found the limit, and lost the rest in its first two seconds. A rebuild also waits for its slowest target, and for sources that read a whole unsorted journal at their cap.
- **Slow volumes:** operations. In a trace on the busy machine, commits stalled for 80 to 100 ms with 20 of them a second, and the repair at its least rate.
- **The others' p99.** A calm p99 of 14 ms allows 3.5 more. A copy's fsyncs cost that at any rate, and finding a cap costs a stall of 40 ms.
