# One schedule for each device

Date: 2027-01-08. Status: replaced by [one budget](one-budget.md). It replaces the pacers of [log-structured.md](log-structured.md) and [moves.md](moves.md). Links have since been given [a rule of their own](link-pacing.md).

**The problem.** The disk's pacer took stalls for a device's limits, and forgot them over minutes. Two slow seconds cut a lone producer from 940 writes a second
to 30, a device that wrote 450 MB/s kept a ceiling of 66, cached reads were charged, and clients' cold reads were not. The broker's pacer treated all its disks as one.

**The roofline.** A capped volume is a bucket that is refilled every 100 ms, and gives no sign until it is empty. Asking 5% too much stalls every write for 5 ms. So
any rule must touch the limit now and then, and 90 to 95% of what is spare is the most that one can take unfelt. With 300 operations a second, live commits and fsynced
pieces use up the operations long before the bytes.

## Three rules

`hawser-bench speed standard --device cloud --rate 140000 --warm-up 9 --seconds 12 --set storage.sort_delay=1s`, with volumes in memory, four clusters at once on eight cores each.
Live writes take 90 of 131 MB/s, and sorting wants the rest. In the first run the host was short of cores, and all four missed the rate; in the second all missed it by 3 to 7%.

| rule | p50, ms | p99, ms | written, MB/s |
|---|---|---|---|
| no sorting (other runs) | 18, 16, 15 | 44, 40, 41 | 92, 91, 91 |
| the old pacer | 1,638, 35, 28 | 4,391, 958, 57 | 64, 117, 124 |
| one job of 1 MiB in flight, and no rate | 1,245, 148, 140 | 5,079, 713, 245 | 111, 129, 131 |
| cut 5% at every delay, else add 3% | 975, 42, 37 | never, 1,229, 75 | 69, 89, 97 |
| **the governor,** before its last correction | 1,860, 40, 41 | 4,948, 1,073, 116 | 91, 121, 128 |

One job in flight empties the bucket early in every period. The plain cut takes each chance delay for a limit, and leaves five sixths of the spare bandwidth unused.
Both are in the commit aa4732a5.

The governor's trace showed stalls of 35 to 58 ms for half a second, after it had put slight ones down to noise and then grown quickly. On the slow volume
(`speed tidewater-disk --device slow --rate 20000`) it had learnt up to 90 ms of noise: p99 was 281, 223 and 274 ms with 4 to 9 MB/s of sorting, against 167, 176 and 165 for the
old pacer, which sorted nothing. So two long stalls in a row now always bring a cut, noise is at most 30 ms, and growth after it is gentle. **On a cloud volume that correction has been tested in the model only.**

**On a slow volume it is not enough.** At 4,883 events a second, with journal files of 16 MiB, on a busy machine, one run each: p99 was 186 ms, against 83 for the old pacer, which left twice
as much unsorted. Live commits alone took about 160 operations a second there. Charging sorting's operations up to nine times as much while commits are spaced gave 169 ms, so we dropped that. We did not trace these runs.

In the model (`storage/pacer/tests.rs`), on a cloud volume, sorting or a move takes 85 to 90% of what is spare at a p99 of 2 to 3 ms, and so do six disks on one volume. On a slow volume
they get 20 to 40 MB/s of 100, which misses the target of 80%.

## What each part gained

| part | without | with |
|---|---|---|
| no spacing for a lone writer: p50 after a hiccup of 2 s, one run | 33 ms, and 6 ms after 28 s (at 5c5b1b09) | 0.5 ms at once; 0.6 to 0.9 before |
| four delays in a row on a jittery machine: a move in the noisy model of 1,000 MB/s | 319 MB/s | 784 |
| growth by the distance from the last cut, not by the time since, and one disk's turn at a time: p99 of six disks in the model | 63 ms | 2 |
| allowing for a link's jitter, with slight delays counted as noise: a move of 0.7 GB on a busy machine | not done in 10 s | 147 MB/s; the old pacer made 299 |

## Wrong guesses

- That one rule for noise fits links too. A link's queue stands, and passed for noise. Links now learn none, and subtract the pings' jitter.
- That a cut which ends the delays was needed. Chance delays always end, so every cut stayed, and a link fell from 56 to 14 MB/s.
- That spacing should be forgotten within two seconds. A crowd then met the limit on operations again and again. It now takes ten, and a lone writer ends it at once.
- That reads should be spared the first cut, or that cuts should follow each other sooner. Both were worse in the model.

## Patience

A real volume saves up for a moment, and so shows its limit late. With that in the model, the governor overshot every few seconds, as [it did on real ones](bugs/sorting-delays-writes-on-capped-volumes.md).
Now a limit that is met in the same place is tried four times more slowly, up to 64 times, and at once so for sorting. A cut drains the queue first, and spares the reads if writes alone were rising.

| in the model: p99 and p99.8 in ms; MB/s | before | now |
|---|---|---|
| sorting beside 75 MB/s | 12, 26; 50 | 2, 2; 54 |
| a long move beside 60 | 14, 25; 69 | 2, 2; 69 |
| sorting on a slow volume | 26 to 40, 36 to 49; 30 to 34 | 18 to 23, 22 to 28; 21 to 23 |

Patience without the drain gave that move 15 and 35 ms: the queue's tail passed for a second overshoot. A commit is also excused twice its thread's wait for a processor.
**None of this has been timed on a quiet volume.**

## What it costs

The first approach to a limit still overshoots once. During a repair, clients' cold reads may fall to a quarter of a device even if it limits reads and writes apart. Partitions of one device count as separate devices.
