# Comparing replicas with each other

Date: 2027-01-10. Status: current, and [extended since](slow-against-the-background.md). Built in the commits up to 139b9990, and the admission window in 5618934a. It extends [admission.md](admission.md)'s rule for slow or dead.
The raw figures are in [results/slow-replicas](results/slow-replicas/), each under the script and arguments that gave it. The scripts are an outside tester's.
**Each figure is one run of a dev build, on a machine with a load of 30 to 60 on 32 cores.** Those of `ea781db6` are the tester's own, from a release build.

## The problem

A commit waits for every in-sync replica, and the only threshold was `broker.stall_timeout`. One disk of twelve with 100 ms more for each fsync took the p99 from 16 to 733 ms, under "Healthy".
Under large writes it kept its leaders, since a follower's lag is counted from its leader's own fsync. And when all links were narrow, every leader blamed itself, and 46 of 60 partitions were under min ISR.

## The options

Only the last was built. The others were reasoned about, and have no numbers.

| option | why not |
|---|---|
| Commit on two of three | Elections and leader confirmation rest on waiting for every holder |
| A shorter stall timeout | It is absolute, so slowness that all share would empty the ISRs |
| Brokers report fsync times, and the controller compares them | It misses links and pauses, and compares a hot disk with idle ones |
| Each leader evicts its own outlier | A quiet partition has few samples. Nobody could bound the total, name the disk, or start a repair |
| **Leaders time the same write on each replica, and the controller gives the verdict** | |

The signal is the time between the last replica and the last but one, which is just what commits would gain. It needs no model of disks, links or processors.
It is added up as a debt against the stall timeout, on the overload clock. So there is one new setting, the margin, and a test that raises the stall timeout is as quiet as before.

**The debt is a union of intervals, and no sum or share of samples.** A sum grows with the number of partitions. A share weighted by time counts a stall of 50 ms as 165 ms, by arithmetic.

**Whose word counts.** A broker behind a bad link finds all others late, and would so excuse itself. So debts are kept for each witness, and a suspect's word is left out of its own excuse.

**Links slow the clock.** A completed round trip of the replication stream counts like a peer's slow group commit. A dead link completes none, and so excuses nothing.
A leader whose own link is slow now excuses its followers too, and relies on its peers to have it marked. That is why this also waits for level 6.

## What it gives

Six brokers with two disks each, 1,000 writes a second, and a fresh cluster for each row but the third. The figures are from 4 s after the fault began, when the calm p99 was 19 to 29 ms.

| fault | `ea781db6`: p99, over 100 ms | now | marked after |
|---|---|---|---|
| one disk, +20 ms | 90, 0% | 18, 0% | 2 s |
| one disk, +100 ms | 733, 22% | 16, 0% | 2 s |
| both disks, +100 ms | 1,010, 54%, at four times the rate | 12, 0% | 2 s |
| 1% of packets lost | 131, 1% | 28, 0.3%, by luck | never |
| 5% | 512, 12% | 225, **6.1%** | 9 s; 5 s in another run |
| a pause of 300 ms every 3 s | 259, 4% | 254, **2.7%** | not within 12 s; about 20 s by arithmetic |

The last two miss the target of 1%. Two stalls of 300 ms are all the evidence that 4 s hold, and a busy machine makes those too. We did not try a lower limit.

| | `ea781db6` | now |
|---|---|---|
| a slow leader under large writes | 41 s behind at 100 MB/s | longest wait 0.7 s, at 50 MB/s |
| links with a quarter of the bandwidth needed | 46 of 60 under min ISR | no ISR changed |
| a step to a round trip of 600 ms | 25% of 48 MB/s taken | 88% of 24 MB/s in the first 6 s, and then all |
| 8,000 PLAIN logins at once | 3,653 in 34 s | all in 16 s |
| 15,000 | 404, and then none | 14,629 in 52 s, on cores that other programs shared |

A quiet tenant's p99 still rose from 31 to 364 ms during the 8,000 logins.

**Noise.** Three brokers on one real disk marked nobody in two minutes. 378 tests on real processes passed with the default margin; their logs were not searched for marks.

## Wrong guesses

- **That a slow disk leaves its neighbour alone.** With +20 ms on one disk, its broker's other disk was marked 4 s later, and rightly: its writes took 32 ms. Both were folders of one file system, and the pacer took the one's longest commit
  and the other's quickest for a device that lacks operations. With that fixed, the p99 fell from 44 to 18 ms.
- **That a move's source is like any replica.** On modelled disks that were 83% busy, the replica that served the backfill was marked. A moving partition's timings now count only for a disk that is marked already.
- **That a slow link always shows as long round trips.** After a sudden step to 600 ms, 43 of 60 leaders still handed over once. We think that acknowledgements wait behind records for seconds while TCP recovers, but have no trace.
  Acknowledgements on a connection of their own might cure it.
- **That faults can be measured in a row.** A mark outlasts its fault by 15 s or more, so the later faults of one run find the broker out already, and look better than they are.

## Logins

A login's socket is looked at when its turn comes. Its wait is not cancelled, because a guess that has been hashed must still be throttled and logged.
A digest of verified passwords would make a reconnect nearly free. It was left out: a right password would skip the queue, so a guesser could tell without ever being hashed or throttled.

## Not done

Admission was still one window for the whole broker, which [has changed](admission-by-connection.md). Nothing paced replaying readers.
