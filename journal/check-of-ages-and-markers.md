# Ages, markers and pacing, checked from outside

2027-01-08. Current.

After `09256f72` came fixes to ages under restored controllers, salvages and mirrors' transactions, and changes to the pacing of copies and the admission window.
A model that wrote none of that code ran [the outside checker](../docs/internals/checks.md#the-outside-checker), added faults, and read the changed tests. The causes and verdicts are model-labelled.

**But for the control, none of these runs found a record lost, doubled, reordered or changed, and no node panicked. Yet none had the last code:**
no build later than `bb41effe` was at hand in time. So the admission window's floor (`7d8e2456`, `31e24cc4`) and the revert `50bd3baa` are unchecked from outside.

The binaries were release builds, and the disks' images were in memory. Three to five scenarios shared 16 of 32 cores with the other runs. [The verdicts](results/check-of-ages-and-markers/verdicts.txt) give the load.

## Results

| commit | seed | the checker's 50 scenarios | added ones |
|---|---|---|---|
| `17629d2b` | 174161675 | All 50 passed | 4 passed, 1 was invalid |
| `17629d2b` | The three below | | The mirror's 3 passed |
| `bb41effe` | 174161675 | The 1 that ran passed | All 3 passed |
| `bb41effe` | 4137227 | The 28 that ran passed | All 6 passed |
| `bb41effe` | 966102087 | The 26 that ran passed | All 6 passed |
| `bb41effe` | 559754237 | The 26 that ran passed | All 6 passed |

The control counts as passed, since it failed as it must. Each of the last three seeds ran the 11 scenarios nearest to transactions, copying and storage.

Of the 140 unpatched reproductions, 138 held on `17629d2b`, and two could not finish. On `bb41effe`, the 55 of `right-answers`, `exactly-once`, `stalls` and `metadata` all held, with the earlier patches.
On `17629d2b`, `aborts` held in 13 of its 14 runs: seven clients, two client ids, 20,000 transactions each.

## What failed

| run | what was found | the cause |
|---|---|---|
| `aborts`, Java under its default id | Two of six producers died of `InvalidTxnStateException`, at a load average of 117. The records went unchecked, and it was not run again | The logs match [the client's own race](bugs/java-commits-before-its-last-records.md). There is no trace of the requests |
| `moving_replicas_between_disks_hangs_controllers` | Its topic was refused | The script asks for 30,000 partitions at once, where the limit is 10,000 |
| `one_broken_link_stops_a_coordinator` | Broker 1 never led again | Its partition had passed to the broker that it cannot reach |
| The new `salvages-race` | **Invalid** | Its own fault: two backups had one name. Corrected, it passed on `bb41effe` |

Both reproductions stop at the same step on `09256f72`. The earlier patches correct them, and with those both held on `17629d2b`.

## What these runs missed

Separate trials by another model found three regressions of the mirror. Their outputs were read, and they were not repeated here. None was fixed or had a test at `27644e8e`.

- **A user gains a right.** It may read every topic but one. After a promotion, the source removes both ACLs. A later mirror keeps the right, and removes the denial.
- **A copy shows a deleted key,** and then halts. A transaction with its tombstone is open in the copy. During a pause the source commits it and purges the tombstone, so the copy aborts it.
- **A ban stays for good.** A later mirror copies a ban on all topics to a granted prefix, where its promotion does not lift it.

After this check, `3fff45ad` reverted the cause of the first and the last, and `6f64a8ce` made the second [halt first](bugs/copy-aborts-a-purged-tombstone.md).

## The changed tests and checks

These were read as far as `27644e8e`, but for new tests, golden files and benchmarks. No guard was taken out to try them. **No check of a record was loosened.**

| change | verdict |
|---|---|
| Three tests that had been expected to fail: two restores, an overtaken salvage, slow commits | Stricter |
| Two mirrors that halted at a lost marker now go on | As strict. They demand the exact committed records, `verify` and a promotion |
| A stale listing halts a copy only if it is repeated | As strict. The halt is still demanded |
| `1dbc1606`, a hole too small for the substitutes | The test is as strict. **The product traded a needless halt for a possible wrong answer.** `6f64a8ce` undid that |
| `284451e9`, torture's librdkafka consumers keep their brokers | **Looser, with good cause.** See below |
| `bd542998`, torture's Java reader subscribes again | Looser by one exception of the new consumer, and rightly. What it reads is checked as before |
| `47567d18`, a change that never counted | **Looser.** The simulator now accepts a second history, and empties disks, if under half of the brokers had stored what is lost. P83 allows that. The story that wanted such a broker taken back now wants it refused: a stated limit, and no fix |
| `1b01f5a3`, the simulated operator looks every 5 s | The deadline is the same. The operator helps sooner |
| The pacer's model has two new fields | As strict. The old scenes are unchanged |
| `50bd3baa` deleted two tests of the network threads | They went with the mechanism that it reverted |

**The evidence for `284451e9`** shows a real fault of the client: it strikes Kafka as often, the stacks show two locks taken in both orders, and the setting ends it.
That torture's failures were this deadlock is likely, but not shown, since no stack was taken in them.
Torture no longer catches a fault of Hawser's that shows only when a librdkafka consumer bootstraps again, as it does by default after a blackout. No test will tell when the client is cured.

## The added faults

Apply [additions.patch](results/check-of-ages-and-markers/additions.patch) after [the earlier patches](check-of-salvages-and-hand-overs.md#the-added-faults).

| aimed at | faults, all under recorded load |
|---|---|
| Ages | Records are dated yesterday and kept for 25 s. The controllers are restored from an older backup and then a newer, in blackouts or under running brokers |
| Salvages | Restored controllers start at different moments. One pauses and another dies while they recover |
| Mirrors | Up to 12 producers abort 45% of their transactions, in a plain topic and one that keeps markers for 1 s. The mirror pauses, and nodes of both sites die. There are no tombstones |
| Admission and pacing | Syncs keep stalling under a flood, or during moves and a repair. Then the power fails |

**The mirror's script finds the old bug:** on `09256f72`, all three runs showed aborted records, 13, 25 and 5 of them.
**The three scenarios of ages do not:** they pass on `09256f72` too, and why was not traced. So only the simulator shows that fix. No run proves that a salvage was overtaken.

**Not run:** 70 of the 150 runs of the last three seeds, the earlier checks' additions, and the reproductions' controls.
