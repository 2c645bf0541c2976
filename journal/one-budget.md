# One budget for each device, and one for the cores

2027-01-10. Current. It replaces the governor of [device-schedule.md](device-schedule.md), [usual-delay.md](usual-delay.md) and [what-limits-a-copy.md](what-limits-a-copy.md). [storage.md](../docs/internals/storage.md#sharing-the-device) has the rules.

## The problem

The governor had 44 constants, and four ways to tell its own delays from a machine's: noise, stalls, innocence and easing. Each had been added for one trace. It knew nothing of cores or of admission,
so sorting took two thirds of the goodput after a surge, and four replaying readers raised a quiet tenant's p99 tenfold.

## The design

A delay cannot say what caused it, so the new back-off asks: it pauses the work. A delay that ends was the work's, and the rate is cut. One that outlasts a second is usual, and the cut is undone.
The rate follows one curve, CUBIC's. The same two parts run once for each device, and once for the broker's cores.

It is not told the device's limits. A setting would be wrong on most machines, and a control group's caps are not there on a real volume.

## In the model

This section and the next are of the first version.

`storage/pacer/tests.rs`, over twelve seeds. A cloud volume has 131 MB/s, and saves up one refill. The p99 is in ms, as mean and worst, and is 4 without background work (25 on the slow volume).

| the first minute of | to spare, MB/s | gets | p99 |
|---|---|---|---|
| a move beside 30 MB/s | 101 | 93 | 4, 4 |
| beside 60 | 71 | 67 | 4, 4 |
| beside 95 | 36 | 35 | 8, 10 |
| beside 120 | 11 | 10 | **39, 53** |
| beside 60, its first ten seconds | 71 | 66 | **30, 39** |
| six disks of one volume | 101 | 98 | **20, 33** |
| six brokers on one volume, beside 60, begun 3 s apart | 71 | 64 | **76, 128** |
| the same on a fast device, beside 600 | 900 | 731 | 20, 26 |
| a replay | 101 | 94 | 5, 8 |
| a move on the slow volume | 38, by its operations | 37 | 31, 40 |
| a move on a fast device, its first ten seconds | 1,440 | 1,250 | 11, 11 |
| the same, two seconds after ten slow ones | 1,440 | 1,221 | 10, 11 |
| the same, with pauses of 4 to 25 ms four times a second, for a minute | 1,440 | 1,108 | 26, 28 |

The governor held the move after ten slow seconds near 25 MB/s for up to 30 s. **It was better at six disks,** where its test demanded a p99 of 6, and at a copy's first seconds (17). Its tests began at the 20th second, and its writes came evenly.
A volume that saves up shows its limit only when the rate is well past it, so the first approach always stalls writes for two or three intervals.

## What each part gained

Each row is the model just before and after that change. They were not timed apart on real devices.

| part | scene | without | with |
|---|---|---|---|
| a rate that may fall to nothing, and a pause that lasts until the queue has drained | p99 beside 120 MB/s | 4,700 | 12 to 31 |
| full group commits without a rest count as a limit | sorting's MB/s beside 140 | 21 | 2 |
| a cut in vain doubles the slack | a move whose fsyncs stall a fast device for up to 15 ms, MB/s | 15 | 355 to 475 |
| a grave delay stands after two intervals; more patience; the last interval's rate | p99 of the first ten seconds | 33 to 46 | 24 to 32 |
| an early delay halves the patience | the noisy fast device, MB/s | 200 to 280 | 590 to 1,000 |
| the usual delay rises faster than it falls | the same, mean of twelve | 736 | 1,071 |

## On real devices

**No move, rebuild, replay or surge has had a sound run on a quiet machine with this design.** Before [chance was told from a limit](#telling-chance-from-a-limit), one run of each of two rows lost a third of its time to the host.
The move got 58% of the spare bandwidth and raised the p99 by 8%. The rebuild got 42%, and tripled it, to 86 ms.

A new broker was filled beside the fleet, on capped loop devices and four busy cores, one run each (`backfill fill --device cloud --event-bytes 8192 --partitions 100`). Copies this small are mostly ramp.

| | GB | MB/s of spare | p99 before, during |
|---|---|---|---|
| the governor | 0.4 | 41 of 117 | 28, 33 |
| the first version | 0.3; 0.4 | 31; 49 of 117 | 31, 29; 35, 36 |
| with the three cures below | 0.8 | 68 of 107 | 40, 59 |

The last run's trace has the rate at 80 to 115 once it had met the limit. The first version's showed three faults that the model lacked:

- The scrub's burst of each second counted as a class that waits, and took the move's share of the next interval.
- The rate grew while half of it was used, and was at three times the limit when that showed.
- A cut for busy cores stayed after the pause had shown that other programs were to blame.

## Telling chance from a limit

The former scenes, once [restored](bugs/budget-misses-the-old-pacers-bounds.md), showed 27 missed bounds. Traces gave five causes:

| cause | cure |
|---|---|
| Three delayed intervals by chance brought a cut, and two such cuts "confirmed" each other | A delay stands only once it outlasts those that have lately ended by themselves. Limits confirm each other within a tenth, and no longer a fifth |
| A pause acquitted the work only after a whole second | Or after 300 ms in which the device was given under 80% of what it had just carried |
| The cadence and the budget answered the same stall, and the work's stalls failed the cadence's trial | A wider spacing undoes the budget's last cut. While the work is busy, spacing is neither judged nor shrunk |
| A volume that saves up was approached in steps of 25 to 40 MB/s | Steps of 8 MB/s up to 100, and of half beyond |
| Reads and writes were cut apart, so their weights hardly counted | They share what was carried by their weights. Reads that went on without a delay are spared the first cut |

The score is over all 87 checks of both files, each counted by the share of its runs that miss. With three times the tests' seeds it fell from 18.4 to about 3.3, and at the tests' own seeds four checks miss.
**The constants were chosen on those same seeds,** and on others a further seven checks miss in one run of eight or twelve. The back-off and the rate grew by 110 lines.

| step | score |
|---|---|
| as it was | 18.4 |
| chance, small steps, and no shrinking of the spacing beside busy work | 12.4 |
| a wider spacing undoes the cut, and acquittal comes later | 7.7 to 11.4, by its constants |
| a search over 23 constants, one at a time | 7.9 from 11.4 |
| one cut for both lanes | 5.2 |
| no trial beside busy work; faint delays near a limit are not chance | 3.3 |

These gained nothing and were left out: a cut after one grave interval, less patience on a noisy machine or after an acquittal, and a usual delay that falls while the work is busy.
We had hoped to tell a limit by the work's falling short of its rate. But above 50 MB/s a pause of the machine shortens it just as much.

## The last four bounds

The score here is the same sum, over twelve seeds of each scene, or six at two cadences.

| bound | what its trace showed | change | before | after | score |
|---|---|---|---|---|---|
| as it was | | | | | 4.1 |
| a p99 of 50 ms, when live writes grow to 120 of 131 MB/s | [The spacing's trial failed while its queue drained](bugs/spacing-is-dropped-while-its-queue-drains.md) | The trial goes on | 121 | kept | 3.75 |
| a replay gets over four times what a move does | Their weights were just four to one | Eight to one | 3.3 | kept | about 2.9, by that check's share |
| 500 MB/s in ten seconds, beside bursts of stalls | Each burst was a limit, two confirmed each other, and each took 8% more | A *sudden* delay is acquitted after one interval of the pause, and an acquittal hurries the rate past a limit that is not confirmed | 35 | kept | 1.8, over eight seeds |
| the same beside flushes of 15 ms | [No fault](bugs/budget-misses-the-old-pacers-bounds.md) | None | 438 | 438 | |

A delay is sudden if it is grave from its first interval, after a second at much the same rate. **Our first version took such a delay for chance at once,** and checks of a replay and of a slow volume then missed: a volume that saves up shows its real limit just as suddenly.
But that delay ends with the pause, and chance goes on. Each condition is needed: without that on the rate the score was 2.2, without the second as well 3.6, and without gravity too 6.6. None of this ran on a real device's move.

## Cores and admission

The first measure of the cores was the share of the time that the broker's thread waited for one. It was 20 to 45% before a replay and 60% during it, so it said little, and cuts of a tenth took five seconds to halve the replay.
Now it is the wait for each turn on a core, and a cut leaves 60%. **Its target is not shown:** compilers shared the cores of every run, and the quiet tenant's p99 was 48 to 129 ms before the replay began.
During it, that p99 was 145 to 225. With the governor, in a calmer minute, it went from 28 to 317. After a surge on one core, maintenance took 3% of it, where it had taken 35 to 38%. That run's disks then filled, so its goodput says nothing.

## What is left

- A least rate of 16 MB/s is more than a device that has been throttled to 10 can give, so a repair delays its writes.
- Brokers that share a device have a budget each, and one's pause does not end another's delays. Give each broker a volume of its own.
- On a slow volume a move gets what operations are left, which is 37% of the bandwidth. Larger pieces would take more, and stall writes for longer.
- The other rate controls stay. The brake frees space, the links' pacing and the backfill window protect a network, and the backfill thread's niceness may now be needless, but that was not measured.
