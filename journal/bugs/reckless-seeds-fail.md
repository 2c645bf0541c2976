# Reckless seeds of the simulator still fail now and then

Open. Found by campaigns of new seeds, in which most controllers lose their disks beside other faults.

    cargo run --release -p hawser-sim -- run --seeds 50000 --from 1000001600000000

Each class of failure so far that could be replayed is fixed. But no campaign has come near 50,000 clean seeds, and each has still found a new class.

| code | first seed | passed | failed |
|---|---|---|---|
| `3b39e540` | 1000001000000000 | 12,147 | 14 |
| with most of the fixes below | 1000001100000000 | 7,864 | 8 |
| with all but the last two faults of the product, and the last of the simulator | 1000001300000000, 1000001400000000 | 4,908 | 2 |

Each was stopped early, and a run ends at its first failure. A seed replays only on the code that it was found with.

| fault of the product | how it showed |
|---|---|
| [A cut-off leader forgot its commit bound](cut-off-leader-forgets-its-commit-bound.md) | No write, or no end of a transaction, in a siege |
| [A salvage forgot who had kept running](leader-is-lost-just-after-a-salvage.md) | A partition stayed offline |
| [A suspension outlived a time that was set back](suspension-outlives-a-set-back-time.md) | Retention was late |
| [Lost failovers passed for a second history](lost-failovers-pass-for-a-second-history.md) | No broker served again |
| [A disk was told late that the time had gone back](disk-is-told-late-of-a-set-back-time.md) | A record was compacted early |

| fault of the simulator | now |
|---|---|
| [It took a second cluster for a fork](simulator-takes-a-second-cluster-for-a-fork.md) | It goes by the log's id |
| It failed a broker that exited on opening a disk of another cluster than its process had joined | Only that exit is allowed, since a new process must offer the disk's metadata |
| Its operator did not give up a second cluster, or held it to what it had acknowledged | The operator follows the runbook |
| It took a controller whose disk had just died for recovered, and so missed a disaster | A dead disk is never recovered |
| Its operator overlooked a disk with an older one in its place, a replaced one that never opens, and an emptied holder that had only just joined | Each gets the command that the status names |
| Clients held on to a topic that was lost before its creation had counted, or that an operator had given up | Such a client is done, and the topic is created again |
| Retention was demanded on time although the cluster time had leapt after a salvage | The leap that brokers report is allowed, up to the length of the run |
| Its operator added a removed founder that had begun a log of its own | It is emptied first |

Not traced, since they do not replay on `3b39e540`: seeds 1000000990006256, in which a move did not end, 1000000770005330, in which a transactional producer did not finish in a siege of full disks,
and 1000000880006506, in which the check found a fork: a change without records, which two controllers lost 1 ms after it was published.

**Test.** None fails today.

**On `f2528b53`,** 3 of 3,500 reckless seeds failed, and 2 of 3,000 ordinary ones. One of those was [a hung consumer](oversized-batches-hang-a-lagging-consumer.md), which is fixed. The others, each of which passes with its cure:

| seed | how it showed | cause and cure |
|---|---|---|
| 770001902 | A topic was said to be created, and the check did not have it | The check's fault. The controller and two brokers had it, in the branch on which restored controllers go on if they have lost only failovers. The check now looks there |
| 1000003300000318 | A broker never served again | It had seen lost decisions, and one of its disks hung while opening, so it was refused in silence. The status and the log now say so, and the simulated operator pulls the disk |
| 1000003300002401 | A partition stayed offline after a salvage | A right wait: a dead holder and two absent replicas might have been the ISR of a lost decision. The simulated operator counted only holders, and did not declare the disk gone |
| 1000003300003154 | No write in a siege | [A refused join held up the others](refused-join-holds-up-the-others.md) |

**On `93e64449`,** 5,000 reckless seeds from 1000004400000000 passed. Ordinary seed 4620030 later failed with "a stand-in has ended a move". The controller had called a repair off, since a complete replica had rejoined,
and had dropped only the newcomer, which was never a holder. Seed 1572 then showed the same for an operator's cancellation. That rule is there to keep holders, so the check now allows a move to be called off if every holder and every original replica stays.
