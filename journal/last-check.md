# The last check of feature level 6

2027-01-10. Current.

A model that wrote none of the code ran [the outside checker and the reproductions](../docs/internals/checks.md#the-outside-checker) twice. The causes and verdicts are model-labelled.

**But for the control, no run lost, doubled, reordered or changed a record. Yet on the last commit the checker did not run whole, two of its scenarios failed, and the upgrade was cut short by a stall.**
All were release builds, on 32 shared cores at a load average of about 40, and at times of over 100. They time nothing. [The verdicts](results/last-check/verdicts.txt) give each run's commit and load. [One script](results/patched-checks.sh) applies the patches.

## What ran

| | first pass: `6abfa754`, and from four fifths on `b6ab5a5a` | second pass: `daeca043` |
|---|---|---|
| The checker's 105 scenarios | All as promised, with seed 9101 | 85 ran, with seed 103496332, and 2 failed |
| The 290 reproductions, one of which needs `f8a60b92` | 286 held, 1 broke, and 3 could not finish until they were patched | 289 held, and 1 broke |
| `torture upgrade` from `ea781db6` | Cut short by a stall, after 138,516 acknowledgements | Cut short by a stall in its last stage, after 347,711. The upgrade, the way back and the raise of the level were done |
| The six fixtures of levels 2 to 5, read by a stock client | All opened whole | All opened whole |
| Java, librdkafka and franz-go under 50 random faults | No finding, in 125,290 acknowledged writes | Not run |
| Eleven staged trials, and seven sweeps of rights and of the store | Not run | 16 passed, and 2 failed |
| New seeds of the simulator | 750 ordinary and 250 reckless passed, on `b6ab5a5a` | None |

Each scenario and script was started by itself from a queue, through `check/all` or `repro/run`. Both upgrades were still read back and judged, and broke no other check.

## Each failure

| run | what happened | cause |
|---|---|---|
| The upgrade, on `daeca043` | With every disk at 100 ms and a broker dead, a group read nothing of a partition for 30 s | [An open bug](bugs/impatient-consumer-starves-at-a-slow-disk.md), with a test that is expected to fail |
| The upgrade, on `6abfa754` | With such disks, and one hung, a producer committed no transaction for 30 s | Its first writes took 12 s, twice, and its transactions time out after 10. Plain writes took 1.2 s. It looks like [this open bug](bugs/first-write-of-a-transaction-outlasts-its-client.md), and was not traced further |
| `heads-rewritten` | After a power cut, every upload counted as a copy's, and `hawser restore` asked which history to take | Probably `9774d26d`: disks that come back under other device numbers [count as rebooted](bugs/clone-owns-the-store-of-a-stopped-cluster.md), and the checker mounts them on any free loop device. The histories part at the power cut, but the numbers were not logged. It passed on `6abfa754`. [The manual](../docs/tiering.md#copies-of-a-cluster) states that cost, and the scenario is unchanged |
| `mix-small-disks` | The ISRs did not stay whole, and 89 writes waited at the end. The longest stall was 14 s | The flood was still on, and filled what retention freed, often within a second. In 100 s a disk filled up 76 times, all ISRs were whole nine times, and over a hundred leaders changed 36 times. `ea781db6` has failed this scenario too. **That flapping is not cured, and has no test** |
| `many_segments_stall_the_disk` | A write took 3.5 s, where 1 is allowed | **Not found.** The load average was over 100. A copy that reports each thread's waits then ran on `daeca043` and `6abfa754` side by side, and the longest writes took 0.14 and 0.15 s |
| `slow_disk_keeps_leading` | 22 of 24 partitions fell behind, also those of the sound disk | Its eight cores had up to 150 runnable threads. The leaders had left the slow disk. It held on other cores, and in the second pass |
| `transactions_after_a_loss`, three times | The script crashed | It took the new table of open transactions for those in doubt. [The patch](results/open-transactions-are-listed-first.patch) had a second reader |
| `changed_topics` | A change of a config got `NOT_CONTROLLER` | [The guard against late requests](../docs/clients.md), and the script does not retry. The third try, or the first on a new connection, got the expected refusal. It passes on `ea781db6` |
| `restore_and_force` | It says that a restore changed an old object | It counts the running source's signs as objects, and one of those had gone. Whether anything else differed is unknown, and its checks of P107 and P108 did not run |

## The promises

The numbers are those of the outside list, which swaps P63 and P80. A promise that [the project's list](../docs/internals/promises.md) marks as not kept is still not kept: no run staged those cases.

| evidence on `daeca043` | promises | verdict |
|---|---|---|
| The checker's findings | P1 to P19, P21 to P24, P26 to P34, P36 to P38, P63, P69, P72, P86, P89, P91, P104, P105, P117 to P119, P122, P137 | No wrong answer. P14's healing was missed in `mix-small-disks` and in the upgrade |
| Those, and scripts that name the promise | P20, P25, P35, P39, P43, P47 to P55, P57, P58, P65 to P67, P70, P74, P79, P81, P83 to P85, P87, P88, P94, P97 to P99, P101 to P103, P106 to P109, P113, P116, P120, P121, P123 to P125, P127, P128, P130, P131, P136 | Held, but for P35 in `mix-small-disks`, P43's slow write, P52 in the upgrade, and P109's question in `heads-rewritten` |
| Scripts that name the promise | P40, P42, P44 to P46, P56, P59 to P62, P68, P77, P78, P80, P82, P92, P96, P100, P110, P111, P114, P115, P132 to P134, P138 | Held |
| Reproductions or scenarios of the same subject | P71, P93, P95, P129, P140 to P142, P144, P145 | Held |
| The upgrade and the fixtures | P41, P90 | Held, as far as those go |
| None here: only the project's own tests | P64, P73, P75, P76, P112, P126, P135, P139, P143 | Unknown |
| None here: [their own judge](share-judge.md) | P146, and [what a share group is promised](../docs/share-groups.md#what-a-group-is-promised) | Unknown |

The nine [guarantees](../docs/guarantees.md) are among the first row's promises, but for late commits, which the reproductions stage too. A script tries a part of a promise, not all of it.

## Not run

- **49,000 of the 50,000 seeds,** and any on `daeca043`. The machine had no idle cores. They need about 760 core-minutes.
- On `daeca043`, these scenarios: `clock-majority`, `cold-history`, `combined-roles`, `compaction-sorted`, `compaction-spilled`, `crowd-power-cuts`, `deleting-under-fire`, `disks-fill-up`, `holes-relay`, `hovering`, `hung-metadata-disks`, `journal-recycled`,
  `large-batches-under-fire`, `lasting-faults`, `lease-runs-out`, `mix-settings`, `network-cuts`, `old-controller-and-old-witness`, `two-restores-quiet` and `two-restores-running`.
- An upgrade that reaches its end, the three `migrate-*` scenarios, the reproductions' controls, and anything on a quiet machine.

For the next time: the scenarios take about 130 minutes of one worker, and two cores each, and the reproductions as long, on far less. Five clusters at once, beside two of torture, gave a load average of 120.
