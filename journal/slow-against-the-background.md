# A slow replica, against what the others show

Date: 2027-01-10. Status: current. It extends [the comparison of replicas](slow-replicas.md). Built in 4bf12be3.
The raw figures are in [results/slow-replicas](results/slow-replicas/). **Each is one run of a release build, on a machine with a load of 40 to 180 on 32 cores.**

## The problem

One threshold was wrong in three places.

| where | what happened |
|---|---|
| A calm cluster | A broker that paused for 300 ms every 3 s was not marked within 12 s, and one that lost 5% of its packets only after 5 to 9 s |
| Brokers that share cores or a saturated device | One was marked without any fault, in every run of the scorecard's fleet and in three scripts |
| 50 busy machines, with one disk 100 ms slower for each operation | It was never marked. It went from stalled to well about 20 times in three minutes, and rejoined each time |

For the last we have the logs, but no record of the debts. By reasoning, a debt is a share of the time, and where peers are late for a quarter of it none can be four times theirs.

## The rules

| rule | why | its test fails without it |
|---|---|---|
| A lap is weighed against the longest that its leader has lately seen of other brokers, from an eighth to 1. A mark needs the weighed debt too | Lateness that others show now and then is no evidence | a unit test; the story of a crowded machine passes either way |
| Two stalls, 1 to 5 s apart, are enough if all else has been calm | Against ten seconds in which no write took a sixth as long, they are no chance | a unit test and a story |
| A lasting debt is excused only by peers whose own waits are over a third as long | Size can be compared where share cannot | a story |
| A second stall within 30 s earns the mark | The mark has the doubling probation and counts toward the repair grace | a story |

A longer `STALL_CLEARS_AFTER` would have been simpler than the last rule. But a stalled disk may not rejoin even when min ISR needs it, and a marked one may.

The debt also had two faults. Laps that ended together counted as whichever came first, and a disk that took seconds over every write counted 400 ms of each.

## What it gives

Six brokers with two disks each, 1,000 writes a second, and a fresh cluster for each row. The figures are from 4 s after the fault began. The calm p99 was 16 to 21 ms.

| fault | before: over 100 ms | now: p99, over 100 ms | marked after |
|---|---|---|---|
| a pause of 300 ms every 3 s | 2.7% | 16, 0% | the second pause |
| 5% of packets lost | 6.1% | 17, 0% | 2 s |
| one disk, +20 ms | 0% | 16, 0% | 2 s |
| one disk, +100 ms | 0% | 15, 0% | 2 s |
| both disks, +100 ms | 0% | 0% | 2 s |

Thirty simulated minutes of even load, and of equally slow disks, removed no replica. The 58 outside checks of stalls, waits, overload and slowness held.
A slow leader under 50 MB/s had a longest wait of 0.8 s. A cluster of `ea781db6` that was upgraded and left at level 5 took the faults as that release does: 23% and 2.7%, with no mark, no change of an ISR and no wrong record.

Run again on the code of `51d32b00`, once each, at a load of 35 to 40. From 4 s after the fault began:

| fault | p99 calm, then | over 100 ms |
|---|---|---|
| one disk, +200 ms | 21, 26 | 0% |
| 1% of packets lost, which marks nobody | 31, 40 | 0.7% |
| 5% lost | 29, 30 | 0.9% |
| 16 busy loops on its core | 21, 29 | 0% |

A slow leader under 100 MB/s had a longest wait of 1.5 s. With 300 ms added to every link, all the load was taken from the second third on, but one broker of three was out of every ISR by then.

## What still removes a replica without a fault

- **Overload on a shared core.** Three brokers on one core marked nobody at 40,000 and 80,000 events a second. At 160,000, with a load of 178 on the machine, one took 476 ms against its peers' 59, and was marked.
  It really was that much slower. A first stage that only moves leaders [has been built since](leaders-by-capacity.md), and not tried on that case.
- **Chance.** In the simulator, brokers that are stopped at random marked one of them in 96 minutes, before the least weight fell from a quarter to an eighth.
- **A sudden step in the network.** A step to a round trip of 600 ms moved leaders and marked a broker. All the load was taken from the second third on.
- **A link with a quarter of the bandwidth needed.** In the first 2 s leaders hand over and ISRs shrink, as on `b40d1411`. In one run of two, 166 writes were refused under min ISR. The window narrows as it should.
  We think that TCP delivers nothing on some connections for over a second, which no leader can tell from a cut, but have no trace. [Since then](leaders-by-capacity.md#narrow-links-and-min-isr), the last follower stays.

A broker whose host steals its CPU took 1.5 times as long as its peers on those 50 machines. It is not marked, and should not be: the mark costs a replica.

## Wrong guesses

- **That weighed debts can excuse each other.** The weights shrink the peers' debts more than the worst broker's, so a crowded simulation marked one at its first seed. The controller compares plain debts, and the weighed one is only a further condition.
- **That a lower cap on each stall is the way to calm.** A link of 700 ms was then not found in time.
- **That the story of the busy cluster tested its rule.** Its disk counted as stalled throughout. Only taking the rule out showed that.

## Logins

A right password is now hashed once. [The objection to that](slow-replicas.md#logins) was that a guesser could tell a miss by its wait. So the look-up and the hash happen within the client's turn at the throttle, and a turn that is given up counts as a wrong password.
Clients that share a user then wait for one hash. A fleet in which each client has its own password still costs one for each after a broker's restart.

15,000 producers with TLS reconnect to three brokers on two cores, and give a login 10 s. The script looks every 4 s.

| | served again after | a quiet tenant's p99, before and during |
|---|---|---|
| PLAIN, before | 14,629 in 52 s | |
| PLAIN | 4 s | 270, 1,051 |
| SCRAM, two runs | 8 s | 81, 1,209; 112, 1,116 |
| SCRAM, handshakes at niceness 10 | 8 s | 53, 577 |
| SCRAM, four connections accepted in each round | 4 s | 97, 896 |

**The aim that the quiet tenant's p99 at most doubles is missed.** The brokers use 1.5 to 1.7 of their two cores before the stampede, and all during it.
Neither [attempt](results/slow-replicas/paced-handshakes.patch) changed the factor of ten, so both were left out. On a machine of its own, at `16ec5995`, it went from 55 to 1,116 ms with PLAIN, and from 23 to 794 with SCRAM, as the brokers went from 1.5 or 1.8 cores to 1.9. Four replaying readers took it from 18 to 78 there, at 1.85 cores. Those are single runs, and the host stole time in bursts.
[A later attempt](stampedes-and-replays.md) found the queue. To stay within the spare cores, logins would have to be spread over longer than the clients wait.

## Slowness that all share, on real processes

On `daeca043`, six brokers took 1,500 events a second with fsyncs of 1 ms, and another six with 50 ms on every disk. No replica left an ISR. **Both runs were stopped after eight minutes of the thirty,** for want of cores. Overload was not run.
