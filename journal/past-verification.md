# Past runs of the checks

2027-01-08. A record of what was run on commits up to `5c5b1b09`, and of what it found. [docs/verification.md](../docs/verification.md) has the method and the latest result.

## The promises, checked from outside

The outside review of `ab53891` came with a black-box checker for [the list of promises](../docs/internals/promises.md). It is not in this repository. In each of its 50 scenarios every node is a
process of its own, and every disk a loop-mounted ext4. It records what clients send and get back under faults, then undoes the faults, reads every replica, and compares.
A seed fixes the faults and the workload, but not the timing.

### `ab53891`, seed 696429515

This is the build from before the fixes of that review's bugs. All 50 scenarios were run once, by someone who wrote none of the code or the fixes, with 5,688,600 acknowledged records and 802 faults.
They ran five at a time with the disks' images in memory, on 32 cores that other work shared: the load average was between 10 and 64.

**37 passed and 13 failed.** Eleven failures are bugs in Hawser, one is a fault of the checker, and one is a control that must fail. No node panicked.
Each of the eleven fits a bug that the review had reproduced. That was judged from the findings and the logs; none was traced again through the code.

| failed | what was found | breaks | the known bug |
|---|---|---|---|
| `old-copy-beside-dead-disks` | 444 acknowledged records were lost, and 436 offsets held other records. Readers were told "out of range", and correct batches were refused | P3, P5, P6, P8, P15, P26 | After a power cut, a disk restored from an older image leads alone while the two intact ones cannot be opened yet |
| `two-old-copies` | 655 records were lost, and their offsets held others. Readers and producers were refused as above. The intact replicas never rejoined the ISR | The same, and P14 | Two restored disks are believed after 30 s without the intact third |
| `old-controller-and-old-witness` | Six deleted topics came back, and one partition stayed offline, with its acknowledged record unreadable. The intact controller dropped its later entries | P3, P14, P15, P16, P38, P55 | A restored controller and a broker that had been down outvote the controller that has every decision |
| `clock-leap-at-failover` | 28,602 records were deleted when they were seconds old, under a retention of three minutes | P3, P26, P28 | A new active controller takes a jump of all clocks, of under five minutes, for an outage |
| `bad-sectors` | All 12 partitions stayed offline, although every record was intact on two disks | P3, P14, P20 | One zeroed stretch of a journal costs all that follows it |
| `late-requests` | Five records of aborted transactions were read, and one committed record was never shown | P16, P21 | Under transactions v1, a request that the network delayed is applied to the producer's next transaction |
| `retry-after-expiry` | 72 retries were stored twice, 176 correct requests were refused, and 3 writes were never answered. The producer expiry was 10 s | P7, P8 | An expired producer's retries are not recognised |
| `late-retry-in-a-crowd` | 15,109 writes of stock producers were never answered | P1, P8 | A retry is not recognised after several changes of leader among thousands of producers |
| `leader-loses-its-links` | Four partitions took no write for 60 s, although two sound replicas could reach each other and the controllers | P14 | A leader that loses its links to both followers evicts them, instead of resigning |
| `broken-link` | 7 of 16 transactional producers committed nothing for 60 s | P14, P23 | A transaction's messages go only over the direct link between its coordinator and a partition's leader |
| `no-controllers` | With two controllers down, a consumer got nothing from 8 of 12 partitions for 40 s | P36, P52 | Without a quorum of controllers, consumers with `client.rack` read nothing |
| `mix-groups` | `hawser disk open` got no answer for 30 s. The scenario ended there, after about 105 of its 150 s of faults, and its final reads found nothing wrong | None | **The checker's own fault.** It had cut that broker off from all clients, its own command line included. With only a failed disk and that cut, the command times out in the same way. With a failed disk and the other fault then in force, a paused broker, it succeeds |
| `control-no-idempotence` | 214 records were doubled | None | The control: its producers are not idempotent, so the checker must find doubles |

**Passed:** `billing-exactly-once`, `bit-rot`, `broker-death`, `clock-ahead`, `clock-majority`, `clock-runs-ahead`, `cold-history`, `compaction-sorted`,
`controllers-lose-disks`, `deleting-under-fire`, `disk-death`, `disk-moves-under-fire`, `disks-fill-up`, `hung-sync`, `journal-recycled`,
`large-batches-under-fire`, `last-copy`, `lasting-faults`, `lasting-faults-writes`, `mix-billing`, `mix-defaults`, `mix-deleting`, `mix-relay`,
`moves-under-fire`, `network-cuts`, `power-cut`, `relay-sorting`, `retention-restarts`, `retention-under-fire`, `retention-unsynced`, `retry-storm`,
`sick-disks`, `sorting-power-cut`, `too-few`, `unsorted-disk-death`, `voters-under-fire`, `zombies`.

A pass on one seed proves little: `lasting-faults`, `lasting-faults-writes`, `disks-fill-up` and `cold-history` have failed on this same commit with other seeds.
The checker tries little or nothing of the promises about security, limits, upgrades, settings and monitoring.

### While the fixes were made

Someone who wrote none of the code or the fixes ran the checker on three builds, on 32 cores that other work overloaded. All three have only the first set of fixes.
**Outside the control, no run that ended lost, doubled, reordered or changed a record, and no node panicked.** The causes were judged from the findings and the logs.

| commit | seed | run | load average | result |
|---|---|---|---|---|
| `f60cc9d` | 757625577 | The six scenarios of random faults and repeated wipes | 22 to 230 | 5 passed and 1 failed |
| `d88c5fd` | 430687519 | All 50, with 6,272,328 acknowledged records and 695 faults | 19 to 186 | 45 passed and 5 failed |
| `a401122` | 87429872 | All 50. The 49 that ended had 6,623,562 records and 563 faults | 43 to 281 | 42 passed and 8 failed |

| failed | on | what was found | breaks | the cause |
|---|---|---|---|---|
| `leader-loses-its-links` | `d88c5fd`, `a401122` | Four partitions took no write for 60 s or more | P14 | [A cut-off leader evicted its followers](bugs/cut-off-leader-evicts-its-followers.md) |
| `broken-link` | `d88c5fd`, `a401122` | Seven transactional producers committed nothing for 60 s | P14, P23 | [A broken link left transactions open](bugs/broken-link-leaves-transactions-open.md) |
| `lasting-faults` | `d88c5fd`, `a401122` | Four such producers, and then one, committed nothing for 60 s while links were down | P14, P23 | The same, or [a coordinator that kept loading](bugs/broken-link-keeps-coordinator-loading.md) |
| `mix-relay` | All three | Wiped brokers took over 50 s to refill, and writes stalled for up to 57 s. A second run on `d88c5fd` passed, but its refills grew from 3 s to 42 s. On `ab53891` none took over 7 s | P14 | [Skips slowed later backfills](bugs/skips-slow-later-backfills.md), which was new with the fixes |
| `mix-relay`, run again | `f60cc9d` | Corruption was reported on a sound, full disk | | [A missing twin was called corruption](bugs/missing-twin-called-corruption.md) |
| `relay-sorting` | `a401122` | **No verdict:** it reached its limit of 500 s in round 12 of 14. The time to heal after a wipe had grown from 5 s to 75 s | P14, probably | The skips again |
| `unsorted-disk-death` | `a401122`, twice | One partition lacked its third replica 50 s after a disk was replaced. The second time, its move between disks did not end within 60 s | P14 | Not known. It may have been the load, or a starved repair |
| `sorting-power-cut` | `a401122`, twice, and `ff2b582` | **Invalid:** disks were not sorting within 30 s, so no fault was injected | None | The load: a disk whose group commits stall puts sorting off. With that seed it passed three times each on `d1e9052` and `ab53891`. With the nodes stopped for 14 ms of every 18, it passed on the first and was invalid on the second |
| `control-no-idempotence` | `d88c5fd`, `a401122` | 413 and 255 records were doubled | None | The control, which must fail |

On `ff2b582`, which has fixes for broken links and starved repairs, the first three of these and `unsorted-disk-death` passed with `a401122`'s seed.

**The review's reproductions** are scripts, of which each stages one bug of `ab53891`. On `d88c5fd`, 76 held and 1 was broken: [good records were called invalid](bugs/good-records-called-invalid.md) (P47).
The 50 about stalls and overload were not run.

Further scenarios were written for what the fixes had changed. Four passed on both `f60cc9d` and `d88c5fd`: a lone survivor that skips offsets and crashes again, controllers that are all wiped or restored, zeroed sectors
with a power cut during the repair, and power cuts that leave brokers empty or old. Ten power cuts with two of three brokers wiped passed on `d88c5fd`, but the refill grew from 3.5 s to 11 s. On `ab53891` it stayed under 4 s.
Two variants **failed by the checker's fault** on `f60cc9d`. Under retention and `DeleteRecords` it called 30 reads truncated, all at skipped offsets below the log start offset.
With groups as well, which it cannot judge when records are deleted, it reported 21 such reads, skipped records, and invented and lost offsets, the first before any fault.

### `6b8602c`, seeds 566592239 and 21323376

This build has nearly all of the fixes. Someone who wrote none of the code or the fixes ran the checker, four scenarios at a time, with the disks' images in memory. Other work overloaded the 32 cores: the load average was between 34 and 130.
**Outside the control, no run lost, doubled, reordered or changed a record, and no node panicked.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 5,888,762 acknowledged records and 747 faults | 48 passed, 1 was invalid, and the control failed as it must, with 233 doubles |
| The 13 that depend most on chance or had failed before, with the second seed | 8 passed, 4 failed and 1 was invalid |
| Six new scenarios, with both seeds: a relay that dies, groups across broken links, moves between full disks and between hung ones, small budgets under 5,000 producers, and nodes with both roles | 11 runs passed and 1 failed |
| Three more, with the second seed: random faults on small disks and with small budgets, and lasting faults under groups | 2 passed, and 1 failed by the checker's fault |
| The review's 127 reproductions, and their 125 controls | All held. One of each had to be started again, because it was first run from the wrong folder |

| failed | seed | what was found | breaks | the cause |
|---|---|---|---|---|
| `mix-billing`, `mix-deleting`, `mix-groups` | Second | A wiped disk was filled just as its broker started. It went offline, and was still so 90 s after it had space again | P35 | **A new bug:** an empty disk that is too full to be labelled [was failed for good](bugs/full-new-disk-stays-offline.md). It was reproduced without load. That also showed that `hawser status` [said "Healthy"](bugs/status-omits-a-disk-that-never-opened.md) beside a failed disk that had never been opened (P48). Both have since been fixed |
| `cold-history` | Second | The busiest partition's lost replica, of about 450 MB, was rebuilt in 65 s, where 50 s are allowed. No write waited over 1.1 s | P14 | Not established. With the first seed it took 10 s, and in a second run at a higher priority 48 s. That is below the 16 MB/s that a repair is meant to get. Probably the disks took the overloaded machine for a slow device, and [small journal files lowered that floor](bugs/small-journal-files-slow-a-repair.md) |
| Moves between hung disks | Second | The same, with about 150 MB in chunks of 128 KiB: 68 s | P14 | Probably the load. A second run at a higher priority passed |
| `sorting-power-cut` | Both | **Invalid:** one disk of eight was not sorting within 30 s, so no fault was injected | None | Probably the load, as before. At a higher priority it was invalid again with the first seed, and passed with the second |
| Lasting faults under groups | Second | A controller was called crashed, and the run invalid | None | **The checker's own fault.** It had killed that controller, and never started it again because the process id seemed to be in use. The machine's ids had just wrapped around |

After that last failure four runs were stopped without a verdict, and started again with process ids of their own. That scenario and `lasting-faults` were also run again in this way, and passed.

**Not run:** the other 37 scenarios with the second seed, a third seed, and any later commit.

### `38154d2`, seeds 783328175, 495224301 and 223469745

Someone who wrote none of the code or the fixes ran the checker, with the disks' images in memory. CI shared the 32 cores, and the load average was between 9 and 174.
**Outside the control, no run lost, doubled, reordered or changed a record, except a batch whose only copy had been destroyed. No node panicked. One bug was found, which a fix had widened.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 5,791,590 acknowledged records and 846 faults | 49 passed, and the control failed as it must, with 255 doubles |
| 21 of them, about old disks, damage, retries, transactions, clocks and retention, with the other two seeds | All 42 runs passed |
| `late-requests` with ten more seeds, and `mix-billing` with the seed that failed on `6b8602c` | All passed |
| The review's 127 reproductions | All held |
| Three new scenarios: late requests across failovers, crashes during a salvage, and a damaged journal beside a wiped one | All passed |
| A damaged batch among 40 that were just acknowledged, and then more crashes | Three runs with the other replicas wiped lost only that batch, after an unclean election. Two in which an intact replica came back late lost nothing |
| A user is denied a topic while a broker is cut off from all nodes, paused as well, or cut off from the controllers | The answer took 12 s, and no broker served the user afterwards. The first try of each ended before its fault, by a mistake in the script |
| Twelve transactional producers of librdkafka 2.16 commit and abort, with timeouts of 1 s, while brokers are killed and requests are held up | **All three runs failed.** Readers got exactly the committed records, but five or six producers ended with a fatal error |

**The failure.** If librdkafka aborts a transaction whose AddPartitionsToTxn has not reached the coordinator, it sends EndTxn all the same. The answer is `INVALID_TXN_STATE`, which is fatal, so the application needs a new producer (P14).
A script with one such abort shows it at once. If the previous transaction was committed, `6b8602c` fails too; Kafka was not tried. If it was aborted, **`6b8602c` passes and `38154d2` fails**:
the abort used to pass for a repeat, and the new epoch that librdkafka now takes after each abort makes the coordinator forget that outcome.
On `6b8602c` the twelve producers had no fatal error, but ended only 399 transactions, against over 11,000, and one had not committed 40 s after the last fault. That was not looked into.

`d107bab` [fixed the case after an abort](bugs/empty-abort-kills-librdkafka.md). There, 4 of the 12 producers still died, each after a commit. `late-requests`, `billing-exactly-once`, `zombies` and `broken-link` passed on it with seed 2141902,
and the 15 reproductions about exactly-once delivery held.

**Not run:** the reproductions' controls, the other 28 scenarios with a second seed, and anything else on a later commit.

### `dbc09ee`, seeds 783064405 and 271909349

One of the developers ran all 50 scenarios with the first seed: 49 passed, and the control failed as it must, with 167 doubles. That run was not independent.

Someone who wrote none of the code or the fixes ran the rest, with the disks' images in memory. Other work overloaded the 32 cores: the load average was mostly between 50 and 120, and reached 400.
**Outside the control, Hawser lost, doubled, reordered and changed no record, and no node panicked. New scenarios found stalls that no test had shown, and stock producers died.**

| run | result |
|---|---|
| All 50 scenarios with the second seed: 5,836,504 acknowledged records and 787 faults | 48 passed, and the control failed as it must, with 279 doubles. `sorting-power-cut` was **invalid**, because two disks were not sorting, as before under load. A second run passed |
| `no-controllers`, `broken-link`, `leader-loses-its-links` and `cold-history`, with the seeds 837037231, 460829608 and 275762097 | All 12 passed. But `cold-history` twice took 48 to 50 s to refill its ISRs, where 50 s are allowed |
| `lasting-faults`, `lasting-faults-writes` and `disks-fill-up`, with those seeds and 61946604, 252586676, 313430190, 518638058, 555337563, 946638231 and 920613762 | All 30 passed. One stall lasted over 15 s: 32 s after a blackout, with a `controller.comparison_wait` of 30 s |
| The review's 127 reproductions | All held |
| 24 new scenarios with seed 455128278, in which links stay broken, and disks hung or full | 17 passed and 7 failed |
| 19 runs of stock transactional producers that write, send offsets, commit and abort, while brokers are stopped, killed, paused and cut off. They were librdkafka 2.0.2, 2.3, 2.6 and 2.16, KafkaJS and aiokafka. In three runs the epochs ran out | 8 passed and 11 failed. No aborted record was read |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| Of five brokers, two lose their links to the active controller. Or one does, and another dies | Three partitions of 12 took no write until the links were mended. One of the scenarios that passed had such a stall of 52 s | P14 | [The active controller gave way only if it had lost most brokers](bugs/active-controller-misses-a-needed-broker.md) |
| Three controllers in turn lose two brokers of three | No partition took a write for over 30 s | P14 | The same entry |
| Each broker loses its link to another controller, two controllers lose theirs, and a broker restarts | It did not start again | P14 | [A broker can work only with the active controller](bugs/no-controller-reaches-every-needed-broker.md), and none reached all brokers |
| A link between brokers is down, and then all controllers die | Writes went on, but four transactional producers of eight stopped | P36 | [Only the active controller passed on a broken link's transaction messages](bugs/broken-link-without-controllers.md) |
| Each of three brokers can open connections to only one other | No partition took a write. `hawser status` named the links | P14, if such brokers count as reaching each other | [A link works only if each end can connect to the other](bugs/ring-of-one-way-links.md) |
| Moves while a link is down | All moves ended, but five partitions stayed under-replicated | None | **The scenario's own fault:** it asked for full ISRs, which [a broken link may prevent](broken-links.md#what-is-left) |
| librdkafka, three runs | Five producers died of `INVALID_TXN_STATE`, three of them in plain rolling restarts | P1 | [An empty abort after a commit](bugs/empty-abort-kills-librdkafka.md). Against Kafka 4.4, 18 died |
| aiokafka 0.15, two runs | Nine producers died in 23 restarts | P1 | It does not repeat a FindCoordinator whose connection is closed. Five times the broker was stopping. **Four times a running broker closed it**, probably [against late requests](late-requests.md). Against Kafka, one died in eight restarts |
| KafkaJS, two runs | Eleven committed transactions lacked records, and one record was doubled | None | **The client's fault.** When it retries a `send`, it skips each broker that has answered, even if that now leads another of the partitions. In the run that noted it, no missing record had been acknowledged. Against Kafka, 18 were missing |
| KafkaJS, two runs | Its calls failed after a timeout of 1 s, and once because a coordinator was loading | None | The client does not repeat those calls. It failed against Kafka too |
| librdkafka 2.16 with `socket.max.fails=0`, two runs | Four producers hung | None | Probably the client's fault. In the one that was traced, it never repeated a TxnOffsetCommit that had timed out |

**The fixes were checked too.** On a first version of the one for the active controller, 8 runs of 11 passed, the three scenarios of the first two rows among them. One failed because a broker had been restarted behind its broken link, which the final version cures.
One took two controllers of three away, by the scenario's own fault. The third was the scenario of the third row, now with a dead broker as well: no partition took a write.

On `c6c39b5`, that restart passed, and so did `late-requests`, `billing-exactly-once`, `zombies`, `broken-link`, `power-cut` and `bad-sectors` with the second seed. No librdkafka producer died in four runs, and a run of KafkaJS with one partition in each `send` passed.
**Ten of aiokafka's producers still died:** six in 14 restarts, and four before any fault, when their coordinators had just loaded. [The closures by a running broker](bugs/closure-kills-aiokafka.md) have since been cured for its default client id, and [the deaths in restarts](bugs/aiokafka-dies-on-a-stopped-broker.md) made rare.

**Not run:** the reproductions' controls, and anything else on a later commit.

### `1390f8a`, seeds 798155672, 768675363 and 248095566

Someone who wrote none of the code or the fixes ran the checker, with the disks' images in memory. CI shared the 32 cores, and the load average was mostly between 100 and 200, and reached 320.
**Outside the control, no run lost, doubled, reordered or changed a record, and no node panicked. No new bug was found, but three scenarios were invalid at first.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 6,127,350 acknowledged records and 737 faults | 46 passed, 3 were invalid, and the control failed as it must, with 281 doubles |
| The nine of `clock-*`, `retention-*`, `compaction-sorted` and `deleting-under-fire`, with the other two seeds | All 18 runs passed |
| The review's 127 reproductions | All held |
| Nine new scenarios with seed 493552268: zeroed sectors and power cuts while they are mended, restarts of everything with late or dead brokers, restored controllers, hand-overs between controllers, closed connections, and power cuts on full disks | All passed |
| The earlier check's scenarios of lasting faults, now 29, with seed 632017604 | 27 passed and 2 failed |
| Six runs of stock transactional producers under faults: librdkafka 2.0.2, 2.6 and 2.16, KafkaJS and aiokafka | 4 passed and 2 failed. No aborted record was read |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| `cold-history`, `sorting-power-cut`, `journal-recycled` | **Invalid:** one disk did not sort within 30 s, or reuse a journal file within 90 s, so the later faults were not injected | None | Probably the load, as before; see below |
| Each of three brokers can open connections to only one other | No partition took a write for 30 s, which ended the scenario | P14 | [The open bug](bugs/ring-of-one-way-links.md) |
| Random lasting faults of nodes with both roles | Ten partitions of 12 took no write for 60 s | None | **The scenario's own fault:** it killed one controller of three, and blocked one of the others' connections to the third |
| aiokafka 0.15 | Two producers of 16 died in 14 controlled restarts, each as a broker stopped | P1 | [What is left of an earlier bug](bugs/aiokafka-dies-on-a-stopped-broker.md): each had sent FindCoordinator to that broker. The next check traced it |
| librdkafka 2.6, seed 544260330 | One producer died of `INVALID_TXN_STATE`. Its last transaction had been committed | P1 | [The open bug](bugs/empty-abort-kills-librdkafka.md): it aborted a transaction that began 22 ms after its coordinator was told to stop. The next check traced it |

**The invalid scenarios were run again to find the cause.** At a higher priority, `cold-history` and `sorting-power-cut` passed with the same seed. Beside `dbc09ee`, at the usual priority, `journal-recycled` passed on both builds.
`cold-history` was invalid again with that seed, and passed with 159291120. On `dbc09ee` it found its disks sorting both times, but then failed, because an ISR did not refill in time.
An author of fixes then ran all three once more with the first seed, at a load average of about 50, and they passed.
These runs do not show whether the outline's second fsync makes a disk put sorting off sooner on an overloaded machine.
Two runs that passed stalled for longer than on `dbc09ee`, which was not traced: `large-batches-under-fire` for 24 s (3 s there), and `mix-relay` for 21 s (12 s there).

**On `d277c3d`,** four commits earlier, the check was stopped when `1390f8a` was ready. With seed 159291120, 25 scenarios had passed, the control had failed with 266 doubles, and `cold-history` and `journal-recycled` were invalid as above. The other 22 got no verdict.
The 87 reproductions that had ended held. Seven of the nine new scenarios passed with seed 928131053. Two **were wrongly written,** and were corrected for the run above. One found too few bytes to damage.
The other ended retention with a flood still queued, so the disks stayed full and writes stopped. Its last read did not reach the end of two partitions, probably because of transactions that could not end.

**Not run:** the reproductions' controls, the other 41 scenarios with a second seed, the removal of a broker under these faults, and any later commit.

### `23448de`, seed 560405514

Its production code is that of `1390f8a`. Someone who wrote none of the code or the fixes ran the checker, with the disks' images in memory. The load average was about 30 at first, and then between 70 and 175.
**Outside the control, no run found a record lost, doubled, reordered or changed, and no node panicked. One run ended with its cluster unavailable, and could not read everything. One new bug was found, which hangs librdkafka.**

| run | result |
|---|---|
| All 50 scenarios: 5,612,844 acknowledged records and 768 faults. The three that had been invalid ran first | 49 passed, and the control failed as it must, with 189 doubles |
| 23 of them, about old disks, controllers, damage, retries and stalls, with the seeds 884031091 and 770672686 | All 46 runs passed |
| `late-requests`, `lasting-faults`, `lasting-faults-writes` and `disks-fill-up`, also with 668311674, 616289151, 608733973, 322610252, 552920774, 628838693 and 569437363 | All 28 runs passed |
| 14 new scenarios with the seeds 51081404 and 870998233: damaged journals beside wiped, old or moving replicas, one salvage after another, no memory for producers, full disks with uncommitted batches, hung fsyncs, and random faults on three brokers and on nodes with both roles | All 28 runs passed |
| 16 runs of an operator's commands among crashes, under librdkafka 2.6 or 2.16: removals of brokers, also with restored controllers and an accepted loss, upgrades with rollbacks, and 700 topics in a request | 4 passed and 12 failed |
| 12 runs that narrowed down the new bug, and 3 of controlled restarts with the clients' debug logs | 10 passed and 5 failed |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| A broker is removed after a blackout: seeds 100549220 (twice) and 544013922, and three of the narrower runs | Producers of librdkafka 2.16 hung | P1, P14 | **A new bug:** [the removed broker left the metadata at once](bugs/removed-broker-hangs-librdkafka.md) |
| The same, seed 471175388 | A producer of librdkafka 2.6 stayed in `send_offsets_to_transaction` for 40 s, and kept connecting to the removed broker | P1 | **Not known.** Three narrower runs with that version passed |
| Removals and upgrades from `ab53891`: seeds 939461089, 910940588, 901900857, 906688230, 43784921 and 103214708 | Producers of librdkafka died of `INVALID_TXN_STATE`: 14 in these runs and two of those above | P1 | Probably [the open bug](bugs/empty-abort-kills-librdkafka.md). These runs had no debug logs |
| 20 controlled restarts, seed 623252915 | 16 producers of librdkafka 2.6 died 7 times in that way | P1, P57 | That bug, each time: the stopping broker refused an AddPartitionsToTxn, and its successor got only the abort |
| 55 controlled restarts, seed 984071602 | 32 producers of aiokafka died 20 times. With 16 producers and seed 2568956, none died in 30 restarts | P1, P57 | Each had sent [a FindCoordinator that crossed the closure](bugs/aiokafka-dies-on-a-stopped-broker.md), and aiokafka does not repeat it. In 20 stops, a broker closed an idle connection within 8 ms of its last answer |
| Rolling upgrades from `dbc09ee`: seeds 987156142 and 877758751 | A new broker could not register. With the controllers first, all partitions went offline, and the last record of ten could not be read in that state, which was not traced | None | Feature level 3 has gained fields, which [it may until a release](../docs/runbooks/upgrade.md). A run that went on with the upgrade regardless lost nothing, and nor did one that stopped all nodes for it |

**Not run:** the review's reproductions, which held on the same binary above, the other 27 scenarios with a second seed, and any later commit.

### `1804908`, seeds 479675993 and 709676960

Someone who wrote none of the code or the fixes ran the checker on 10 of 32 cores, with the disks' images in memory. The machine's load average was between 38 and 235.
**One scenario, written for a known bug, lost acknowledged records. Outside it and the control, no run lost, doubled, reordered or changed a record, and no node panicked. No new bug was found.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 6,117,159 acknowledged records and 695 faults | 48 passed, 1 was invalid, and the control failed as it must, with 269 doubles |
| The review's 127 reproductions | All held |
| 28 new scenarios with the first seed: archived producers among jumps and late writes, restored controllers with late disks and brokers, removals and skips after blackouts, a new broker beside full disks, moves of damaged replicas, brokers left behind, and the faults of open bugs | 24 passed, 3 failed and 1 was invalid |
| `late-requests`, `lasting-faults`, `lasting-faults-writes`, `disks-fill-up`, `mix-billing` and seven of the new ones, with the second seed | All 12 passed |
| Seven runs of transactional producers, beside writers with `acks` 0 and 1: librdkafka 2.16 and aiokafka 0.15 through controlled restarts, and with TLS through crashes and pauses; kafka-python 2.3.0 with and without restarts | 5 passed and 2 failed. Readers got exactly the committed records |
| The script for a lossy link | It failed, as expected: [a running broker was fenced](bugs/lossy-link-fences-a-broker.md) within 5 s |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| The controllers are restored to before a move. Its new follower is emptied, and its leader starts 18 s late | **2,366 acknowledged records were lost, and their offsets held others.** The leader's intact disks were refused, so two other partitions stayed offline. With seed 272854221, 2,377 were lost, and a control in which the follower kept its disks passed | P3, P5, P6, P8, P14, P15, P26 | [Empty disks passed for a heard broker](bugs/empty-disk-passes-for-a-heard-broker.md), and then [the histories had parted](bugs/diverged-metadata.md) |
| One controller and one broker stay dead, while another of each crashes and the third broker is stopped | All 12 partitions were offline for 30 s, which ended the scenario | P13, P14 | [They waited for the dead holder](bugs/restarted-quorum-waits-for-a-dead-holder.md) |
| Each of three brokers can open connections to only one other | Writes stopped for 20 s, which ended the scenario | P14 | [The ring of one-way links](bugs/ring-of-one-way-links.md) |
| kafka-python 2.3.0 under its default client id, two runs | All 8 producers hung in 12 controlled restarts, and 3 of 8 in 5 | P1, P57 | [What is left under any client id](bugs/kafka-python-2-hangs-at-a-new-coordinator.md). In the second run's debug logs, each had lost an idle connection to a coordinator whose broker stopped |
| `sorting-power-cut` | **Invalid:** two disks of eight were not sorting within 30 s, so no fault was injected | None | Probably the load of over 100, as before. One more run with that seed, at a load of about 40, passed |
| A skip beside an idle broker | **Invalid:** too few writes of an old epoch were tried | None | **The scenario's own fault:** it had only one partition. With 12 it passed, and is counted again above |

**On `693e89d`,** which has the fix for those empty disks, nine of the new scenarios about restores and skips passed with the first seed. **The one that lost records still failed.** No offset was used again, but 2,371 acknowledged records
lay in [a skip](../docs/runbooks/data-loss.md#skipped-offsets) and were not served, although their leader was back with intact disks (P3, P5). Those disks were refused as before, and the two other partitions stayed offline (P14).
The partition [now waits for that leader](bugs/skip-gives-up-a-late-holders-records.md).

**Not run:** the reproductions' controls, the other 45 scenarios with a second seed, upgrades, unclean elections under load, P63 to P79 beyond what these runs touch, and anything else on a later commit.

### `f1f3370`, seed 715305632

Someone who wrote none of the code or the fixes ran the checker on 24 of 32 cores, up to twelve runs at a time, with the disks' images in memory. With CI beside them, that overloaded the machine: the load average was mostly over 100, and reached 360.
**Outside the control, no run lost, doubled, reordered or changed a record, and no node panicked. The scenario that lost records on `1804908` passed. Two known stalls remain, and `hawser verify` once came to no conclusion.**

| run | result |
|---|---|
| All 50 scenarios: 6,921,571 acknowledged records and 556 faults | 47 passed, 1 failed, 1 was invalid, and the control failed as it must, with 588 doubles |
| The review's 127 reproductions | All held |
| 27 scenarios of the previous check, about restores, skips, removals, archived producers and open bugs: 1,222,189 records and 305 faults | 24 passed and 3 failed |
| Two new scenarios, in which a compacted topic is on full disks through power cuts and moves | Both passed |
| Transactional producers of librdkafka 2.16 with TLS through crashes and pauses, and of aiokafka 0.15 through controlled restarts | Both runs passed |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| `mix-deleting` | For 80 s, no run of `hawser verify` compared every partition. The last one called two partitions of a table with 20 s of retention "not compared", and none different. The checker's own final reads found nothing wrong | P48 | **New, and [since fixed](bugs/verify-loses-a-race-with-retention.md).** Probably a race with retention: each of the command's five tries begins at the earliest offset, and fails if that is deleted before it is read. That was judged from the errors and the code, and not reproduced |
| One controller and one broker stay dead, while another of each crashes and the third broker is stopped | All 12 partitions took no write for 30 s, which ended the scenario | P13, P14 | As before, [they waited for the dead holder](bugs/restarted-quorum-waits-for-a-dead-holder.md) |
| Each of three brokers can open connections to only one other | Writes stopped for 20 s, which ended the scenario | P14 | [The ring of one-way links](bugs/ring-of-one-way-links.md) |
| Groups through controlled restarts | One Java 4.4 consumer of the broker-assigned protocol died of "Cannot set a new position without a valid current position" | P1 | By its stack trace, [a race between the client's own threads](bugs-torture.md#in-the-harness-or-in-a-client), which Kafka does not prevent either |
| `journal-recycled` | **Invalid:** one disk of three reused no journal file within 90 s, so the power cuts were not injected | None | Probably the load, as on `1390f8a` |

To see whether they repeat, `mix-deleting`, `journal-recycled` and the scenario of groups were each run once more with the same seed, at a lower load. All three passed, and `hawser verify` took under 3 s. That does not cancel the failures.

**Not run:** a second seed, the reproductions' controls, kafka-python, the lossy link, upgrades, unclean elections under load, P63 to P79 beyond what these runs touch, and any later commit. Every run that was started ended.

Three small changes followed that check: to unclean elections, `remove-broker` and `verify`. On `2aa8c4d`, which lacks only the last narrowing of `verify`, a tester saw the 11 reproductions about elections hold, and `mix-deleting` pass with the same seed.
The author of those changes ran the nine scenarios about clocks, retention, compaction and deletion there, with the seeds 811204377 and 352660918. All 18 runs passed.

### `0d0cff8`, seeds 563731683 and 563731684

Someone who wrote none of the code or the fixes ran the checker on 8 of 32 cores, up to eight runs at a time, with the disks' images in memory. The machine's load average was mostly about 140.
**Outside the control and the unclean elections, no run lost a record. None but the control doubled, reordered or changed one, and no node panicked. No new bug was found. Three known stalls and the lossy link's fencing remain.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 6,429,540 acknowledged records and 709 faults | 46 passed, 3 were invalid, and the control failed as it must, with 567 doubles |
| The review's 127 reproductions | All held |
| 20 runs of 18 new scenarios with that seed: restored controllers, blackouts with old disks and late brokers, damage beside emptied disks, full disks and moves, `hawser verify` under retention, and the faults of open bugs | 15 passed, 3 failed and 2 were invalid |
| `late-requests`, `disks-fill-up`, `lasting-faults`, `lasting-faults-writes`, `mix-billing`, `mix-groups`, `mix-deleting` and five of the new ones, with the second seed | All 12 passed |
| `bad-sectors`, a new scenario of controlled restarts and eight reproductions, with seed 232778213 | All passed |
| A second checker, with logins on, with all three seeds. It records users, ACLs, quotas, settings, deleted offsets, producer ids and epochs, pipelined writes with each `acks`, `hawser produce`, and librdkafka's transactions. In 131 faults, nodes were killed, stopped, paused, emptied and drained, six brokers were removed, and the node secret was changed twice | All three runs passed. It reported each of ten errors that were planted in a record |
| Unclean elections under librdkafka's transactions, with the first two seeds and 563731685 | All three passed: only what the command named was lost, no offset was used again, and no aborted record was shown |
| The script for a lossy link | It failed, as expected: [a running broker was fenced](bugs/lossy-link-fences-a-broker.md) (P59) |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| Two controllers and two brokers crash at once, and the third broker is stopped. One controller and one broker stay dead | All 12 partitions took no write for 30 s, which ended the scenario. Two scenarios in which those two had died earlier passed | P13, P14 | [They waited for the dead holder](bugs/restarted-quorum-waits-for-a-dead-holder.md) |
| Each of three brokers can open connections to only one other | Writes stopped for 20 s, which ended the scenario | P14 | [The ring of one-way links](bugs/ring-of-one-way-links.md) |
| One broker of four is dead, and each of the others loses its link to another controller | Three partitions took no write for 30 s, which ended the scenario | P13, P14 | [No controller reaches every needed broker](bugs/no-controller-reaches-every-needed-broker.md) |
| `cold-history`, `sorting-power-cut`, `journal-recycled` | **Invalid:** some disks did not sort, or reuse a journal file, in time, so the later faults were not injected | None | Slow fsyncs under the load; see below |
| Two scenarios of restored controllers | **Invalid:** they started a broker that was already running | None | **The scenarios' own fault.** Once corrected, they passed |

**The invalid scenarios were run again to find the cause,** with the same seed, while the brokers' metrics were sampled. Under the same load `journal-recycled` was invalid again: 98% of the waits for an fsync took over 10 ms, and sorting stopped, [as it is meant to on a device that stalls](../docs/internals/storage.md#sharing-the-device).
With the cores to themselves, between 1% and 40% took that long, and all three passed.

**Not run:** the reproductions' controls, the other 42 scenarios with a second seed, upgrades, TLS, clients other than Java's and librdkafka outside the reproductions, P63 to P79 beyond what these runs touch, and any later commit.

### `87b2c6e`, seeds 978910081 and 978910082

Someone who wrote none of the code or the fixes ran the checker on 24 of 32 cores, up to about 15 runs at a time, with the disks' images in memory. The machine's load average was between 43 and 232.
**Outside the control and the unclean elections, no run lost a record. None but the control doubled, reordered or changed one, and no node panicked. One scenario that passes on `0d0cff8` now fails, by the cost of a fix. Three known stalls remain.**

| run | result |
|---|---|
| All 50 scenarios with the first seed: 6,056,920 acknowledged records and 648 faults | 49 passed, and the control failed as it must, with 267 doubles |
| The review's 127 reproductions | All held |
| The previous check's 18 scenarios, with the first seed | 15 passed and 3 failed |
| 25 of the 50 and three of those 18, with the second seed | 27 passed and 1 failed |
| The second checker with both seeds, and unclean elections with both and 978910083 | All five passed |
| Four scenarios with long stalls, again with the first seed, side by side with `0d0cff8` | On each build 3 passed and `journal-recycled` failed. The three's longest stalls were within 1 s of the other build's |

| failed | what was found | breaks | the cause |
|---|---|---|---|
| `mix-relay`, with the second seed, and again when repeated | A broker's disks were wiped, and later restored from images older than the wipe. 73 replicas were still out of sync after 100 s, while writes went on. With that seed `0d0cff8` passed | P14, within the checker's 50 s | **New:** [the cost of a fix](bugs/replaced-disk-makes-its-successor-gone.md). The disks that were in use count as absent, so their repair waits five minutes, for `controller.repair_grace`. A scenario of just those steps passed on `0d0cff8`, failed here, and passed here with a grace of 15 s. It [has been fixed since](bugs/recovered-metadata-awaits-a-replaced-disk.md). A first draft of that fix still failed `mix-relay`, since the status stayed degraded until the emptied disks were forgotten |
| The same three as on `0d0cff8` | Writes to some or all partitions stopped for 20 or 30 s, which ended the scenarios | P13, P14 | [The dead holder](bugs/restarted-quorum-waits-for-a-dead-holder.md), [the ring](bugs/ring-of-one-way-links.md), and [no controller that reaches every needed broker](bugs/no-controller-reaches-every-needed-broker.md) |
| `journal-recycled`, side by side, on both builds | After two of three brokers were wiped, the busiest partition was not rebuilt in time. Here it still refused writes after 55 s, so 13,610 were never answered. On `0d0cff8` it took writes after 30 s, but lacked its third replica | P14 | Probably the load. The runs took twice as long as the one that passed, so the flood had written 1.5 GB or more, and the copies were advancing at 7 and 16 MB/s. Why this build's stall was longer was not established |

No run was invalid, and every run that was started ended.

**Not run:** the reproductions' controls, the other 25 scenarios with a second seed, the lossy link's script, upgrades, TLS, clients other than Java's and librdkafka outside the reproductions, P63 to P79 beyond what these runs touch, and any later commit.

## An attack from outside

Someone who wrote none of the code attacked three brokers and three controllers on loopback, with passwords and a node secret. TLS and floods were not tried.
The victim had a topic, an idempotent producer, an open transaction, a fetch session and a committed offset.

| as | tried | result |
|---|---|---|
| a stranger, and a deleted user on its old connections | 42 kinds of request at each broker: reading by name, by id and as a replica, writing, fencing, ending transactions, committing, deleting, and changing configs, users and ACLs. Also HTTP | Every connection was closed, and HTTP answered only `/ready` |
| a user without rights, and a user of one other topic | The same, with the victim's producer ids and fetch session | No record or name was shown, and nothing of the victim's changed |
| a user who may write the victim's topic | Batches under each of the victim's producer ids, also after a blackout and a change of leader | **It wrote into the open transaction**, which is [fixed](bugs/one-user-harms-anothers-producer.md). A producer from before feature level 3 can still be fenced |
| a deleted user, at a broker that was cut off | Deleting a topic | **The topic was deleted** when the links healed, which is [fixed](bugs/deleted-user-acts-through-a-cut-off-broker.md) |
| a node without the secret (P45) | Skipping the proof. Made-up, reflected, replayed and relayed proofs. Listening at a dead controller's address. Running as a broker and as a controller, with a wrong secret and with none | Every link was closed. It got only nonces, and callers' proofs that no node accepted from it. It did not register, and no record or topic name reached its disk |

### The second attack, on `a401122`

Someone else who wrote none of the code attacked the same kind of cluster, and one with certificates only. The victim also had a static member in a group. The rows about passwords were run again on `6655456`, with the same results.
As a control, the admin sent the same Kafka requests: it was shown the victim's records and names, and changed them.

| as | tried | result |
|---|---|---|
| a stranger, and a deleted user on its old connections | 73 requests at each broker, which cover every kind that is served but ApiVersions and SASL's two. 41 HTTP requests at a broker and at a controller, with paths such as `/admin/../disks` | Every connection was closed. HTTP served only `/health` and `/ready` |
| a user without rights, and a user of one other topic | The same. Also the victim's producer id under its own transactional id, the victim's topic by id, the internal topics, and a subscription to `.*` | No record or name was shown, and nothing of the victim's changed |
| any of them, logging in | The admin as SASL's authorization id, two names in one SCRAM message, empty passwords, a second login on one connection, a login across a change of password, requests from another web page, and guesses on 12 connections | None gained a right. 59 guesses were answered in 5 s. Unknown users' salts looked like real ones. No log held the node secret or an unknown user's name |
| a user who may write the victim's topic | Forged markers, and batches under the victim's ids with later epochs, also racing the start of 60 transactions | None entered a transaction or fenced the victim |
| the same | One request with thousands of batches under the victim's transactional producer id | **The victim's writes waited until its transaction timed out, and it was fenced.** Since fixed: see [the bug](bugs/fellow-writer-holds-up-a-transaction.md) |
| a node without the secret (P45) | Random bytes. Proofs that were zero, reflected, or keyed with nothing or the admin's password. Running as a new broker and in a dead controller's place, with a wrong secret and with none, and in a dead broker's place with a wrong one | It got only a nonce. It did not register or vote, and no record or topic name reached its disk. A proof with the real secret was accepted |
| a holder of the wrong certificate | On all three ports: no TLS, no certificate, an expired one, one from an authority of the same name, one signed by a client, a client's on the peer port, a node's on the others, and subjects that resemble a user's | Each was refused, or had no rights |
| a node with the wrong certificate (P45) | Running in a dead broker's place with a client's certificate, a forged one, and a node's for another host | None registered. With the right certificate it did |

The first attack's cut-off broker was not tried again. Nor were floods, a change of the node secret or of certificates, or altering packets on the way. Of [security.md](../docs/security.md), the commands under "Passwords" were run as written,
and nothing that these attacks touched was found false. Its figures of cost were not checked.

### The third attack, on `5e8d1297`

A third person who wrote none of the code attacked the same kind of cluster, with passwords, aiming at what had changed since. The victim had an idempotent producer, an idle transactional one, a fetch session,
and an open transaction under an id that had used up its epochs and so retired a producer id. **Nothing of the victim's was read, changed or fenced, and no node died.** The 11 reproductions about trust held too.

| as | tried | result |
|---|---|---|
| a stranger, a deleted user on its old connections, a user without rights, and a user of one topic | Starting, adding to, writing under, ending, describing and listing the id that keeps the retired producer. Using and closing the victim's fetch session | Each was refused, or its connection closed. Not even the admin could use that id |
| the last two, and a user who may write the victim's topic | Batches and markers under each of the victim's four producer ids. The fellow writer also claimed them at the coordinator, and did it all again once its 45,000 producers had pushed the archive's hashes to disk, and at a new leader | Only its own plain records were stored. The victim's retry was recognised, and its transaction committed |
| a stranger, a user without rights, and a fellow writer | In turn: 300 connections that trickle large requests; those, and taking all the memory for fetch sessions that it can get; a flood of new producer ids | The victim got a session. Each of its new producers wrote 500 kB within 0.8 s, against 0.5 s in calm |
| a node without the secret (P45) | Replaying all 51 links, recorded from the cluster's start into an outage of the controllers, with their proofs, with none and with zeros. Also at a broker whose peers were frozen | It got at most a nonce. That broker stopped serving users after 8.6 s |
| a node with a former secret (P45) | Running in a dead broker's place, after the secret was changed as [security.md](../docs/security.md#nodes) says, with a write after each restart | It did not register, and no record reached its disk. Neither secret was logged |

Nothing that this touched in security.md was found false. Not tried: TLS and a change of certificates, HTTP beyond those reproductions, altering packets on the way, and forging single messages such as pleas, none of which is read before the proof.

### The fourth attack, with TLS

A fourth person who wrote none of the code attacked `23448dec`: three brokers and three controllers, with TLS on all ports, one authority for nodes and one for clients, passwords too, and no node secret.
The victim had a topic, an open transaction and a committed offset. As a control, a super user sent the same requests, was shown the victim's records and names, and changed them. It was all run again after the fixes.

| as | tried | result |
|---|---|---|
| a stranger, with TLS and without; a deleted user, on its old connections and new ones | 46 Kafka requests at each broker, and 22 HTTP requests at a broker and a controller | Every Kafka connection was closed. HTTP served only `/health` and `/ready` |
| a user without rights and a user of one topic, each by certificate and by password; a certificate that is denied everything, also on its old connections | The same. Also the admin's password over HTTPS beside such a certificate | No record or name was shown, and nothing of the victim's changed |
| a holder of the wrong certificate | On all three ports, with TLS 1.2 and 1.3: expired, not yet valid, self-signed, signed by a client, from an authority of the same name, for servers only, without a subject, a node's as a client's and the reverse, and 22 subjects that resemble a super user's | Each was refused, or had no rights |
| a holder of a certificate that has just expired | Resuming its TLS session | **It was served on all three ports,** which is [fixed](bugs/expired-certificate-resumes-its-session.md) |
| a client whose authority was taken out of the file | A new connection, a resumed session, and its open connection | Only the open connection was served, as after an expiry. [security.md](../docs/security.md#limits) did not say so, and now does |
| a stranger | Sending a ClientHello over and over to the peer port | **A partition lost its leader,** which is [fixed](bugs/handshakes-on-the-peer-port-hold-up-heartbeats.md) |

A node refused to reload files in which clients and nodes shared an authority. No log held a key or a password. Not tried: callers that are not on loopback, altering packets on the way, intermediate authorities, and floods of the other two ports.

## A reading of replication, elections and recovery

Someone who had seen neither the fixes nor the bug reports read the code of `23448dec` for lost data, offsets given out twice, wrong answers and panics.

- **Read:** nearly all of `replication`; the controller's `rules`, with its handling of disks, candidates, removals and unclean elections; storage's recovery, journal replay, outlines, catalog, checkpoints,
  group commits, fills, reads, sorter and compaction; and the parts of the broker that assign, backfill and mend replicas. Mostly whole files, not only what had changed.
- **Not read:** the coordinators, the request path, the controllers' quorum and salvage, cluster time, and storage's retention, scrub, frames and salvage. No suspicion was tried on real processes.
- **Found:** six bugs, each shown by a story in the simulator, none of them a known issue, and all fixed.
  [A lower replication factor](bugs/lower-replication-factor-drops-a-repairs-source.md) and [an unclean election](bugs/unclean-election-prefers-a-cut-log.md) each deleted the last intact copy of a record.
  [A rebuilt producer state](bugs/repair-behind-the-scan-exposes-aborted-records.md) exposed an aborted record, and [an archived producer's retry](bugs/given-up-retry-sets-back-an-archived-sequence.md) was stored twice. A replica that a skip had passed over
  [crashed its broker](bugs/passed-over-follower-crashes-after-a-deletion.md), or [could not be copied](bugs/passed-over-leader-serves-no-backfill.md). Nothing was found in storage's recovery, and no offset that is given out twice.

## A reading of the coordinators, producers and requests

A second such reader read the code as it was shortly after `23448dec`, for lost records or offsets, doubled records, torn transactions, wrong answers and panics.

- **Read:** the transaction coordinator; the group coordinator's offsets, expiry, deletion, joins, heartbeats and records; the broker's coordinator shards and markers; Produce, Fetch, ListOffsets, DeleteRecords and the requests
  that commit or fetch offsets and that begin or end transactions; producer state with its archive and transfer; retention and compaction. Whole files, not only what had changed.
- **Not read:** the assignors, subscriptions by pattern, the classic protocol's rebalance and sync, a consumer-protocol member's reconciliation, the coordinators' memory budget, the other admin requests, admission and cluster time.
  The recovery of markers after several skips was read, but not followed through every order of events. No suspicion was tried on real processes.
- **Found:** three bugs, each shown by a story, none of them a known issue, and all fixed. [A follower that jumped](bugs/jump-overwrites-an-unarchived-producer.md) forgot a producer's last batches and marker.
  [A transactional write](bugs/write-is-appended-after-a-search-and-its-marker.md) was appended after its abort marker. [An offset expired early](bugs/postponed-epoch-expires-offsets-early.md) after a busy coordinator's failover.
  Nothing was found in Fetch, retention or compaction, and no panic.

## The README and the runbooks, followed by a new user

This was done on `a401122`, by someone who wrote none of it. The machines were network and mount namespaces with loop disks, installed as [deploying.md](../docs/deploying.md) says. A stand-in for systemd ran the unit's command as its user.
Names, ids and devices were filled in, and long waits shortened. An idempotent librdkafka producer wrote 100 records a second, and was paused for the recipes that give records up. After each recipe, all that it had been acknowledged was read back.
**None of its records was lost, moved or doubled, and no node panicked.** The load average was between 44 and 317.

A second such person did what is marked †, on `022c761c` and the fixes that came of it. Each node was a process with its own user, loopback address and folders, in one network namespace, and signals stood in for `systemctl`.
Records were written before each recipe, and during those that keep serving. Each was read back at its offset, or for two histories from one of the two clusters.

| [controller.md](../docs/runbooks/controller.md) | separate controllers | nodes with both roles |
|---|---|---|
| Replace one. Grow from three to five. Make a running broker a controller. Remove one, the active one too | Done | Done |
| Grow from one to three | Done, on loopback, with 200 records | Done† |
| Cancel an addition | Done† | Done |
| Two are lost | Done | Done, with both machines' disks |
| Three are lost while the brokers run | Done, at levels 2 and 3 | Done†, at levels 2 and 3, with three more brokers. At level 3 also with all of the three machines' disks |
| All lose their stores in a blackout. All are restored from backups | Done | Done |
| "May have seen more": start the broker, or open its disks | Done; opening† | Done† |
| "May have seen more": accept the loss | Done | Done |
| "Were changed": accept the loss | Done | Done†, at level 2. The later topic was set aside, and its dump had every record |
| "Were changed": bring a backup, at level 2. "They have made others since" | Done† | Done† |
| No metadata at level 2: restore a backup | Done | Done† |
| Waiting for witnesses: start the third, start the brokers, accept the loss | Done | Done†, with four more brokers |
| Refused: a second cluster | Done | Done† |
| Two histories, keeping each in turn | The first recipe [lost a topic](bugs/runbook-loses-one-of-two-histories.md). Its replacement: done† | Done† |
| Refused: a disk of another cluster. A controller's address changes | Done† | Done† |

| document | done | not done |
|---|---|---|
| [README](../README.md) | `demo`, `cluster up` and its four commands, with a binary that was already built. Each figure of "Beside Kafka" was held against `journal/results/log-structured` | `cargo xtask test`, and the benchmark's command |
| [broker.md](../docs/runbooks/broker.md) | Replacing a dead one with empty disks, removing a dead one, draining and removing, adding. Waiting for the repair and the balancer to begin by themselves†; `--undo`†; draining one end of a broken link† | |
| [disk.md](../docs/runbooks/disk.md) | Replacing a failed disk that held a controller's store, a late mount, a corrupt last replica, retiring a disk with and without the store, adding one, and `disk dump`. A copy of a disk in use†, a mount point that was used while empty†, and `.aside` files† | |
| [blackout.md](../docs/runbooks/blackout.md) | Bringing a broker back, `remove-broker`, `remove-disk`, and a replica whose records its leader lacks. In that last one two disks were restored from snapshots, and the later records were lost as the runbook says. `controller.comparison_wait`†, a `*.log.aside` file†, and waiting for brokers after a restart of the controllers† | |
| [upgrade.md](../docs/runbooks/upgrade.md) | From `ab53891`, back, forward again, and raising the level. The refusals while a controller is down, and of the old build on a new disk. Those of an old broker†, running or down, and of the old build on a broker's disk†, a controller's† and an emptied controller† | Releases that are too far apart, since there are none |
| [migration.md](../docs/runbooks/migration.md) | `hawser consume --from -5`. "Without copying"†, from a real Kafka 4.4: each of 1,000 records was read once | "With MirrorMaker 2", which could not be had |

These were false or missing, and have been corrected:

- The README said that Kafka had held 54,500 events a second three times. Two of those runs missed 100 ms. It also gave 2.1 bytes written for each one stored, where two runs of three had 2.2.
- `controller.md` said that the active controller logs the refusal of a first cluster's broker by a second cluster. Only the broker says why, and in other words. Two other messages were paraphrased, so a search did not find them.
- It did not say how to remove the controller of a node with both roles, nor that a retired disk returns as absent after a salvage, and leaves the cluster degraded until it is drained again.
- `blackout.md` did not say that a returning replica is kept only if it had heard of the commit. One that had not was cut, with an acknowledged record that the two restored disks lacked. [The guarantees](../docs/internals/edge-cases.md#when-no-running-process-can-vouch-for-a-partition) do say so.
- † `controller.md` had a loss accepted by a node that root starts by hand. On a node with both roles the service could then not read its disks. It gave no working way through a change of address, since the wait between restarts never ended.
  It lacked one of the messages of a refusal, and said that nothing on a refused disk is changed, although opening it writes to it.
- † `disk.md` did not say how to get at replicas under a mount, and `blackout.md` still said that a returning replica's records had to be dumped first.
- † Two bugs: [a node refused its own disk](bugs/node-refuses-its-own-disk.md), and [`hawser node --check` passed more that could not start](bugs/check-passed-a-node-that-could-not-start.md).

A third person then followed the recipes that were rewritten for †, on `28bbb4cc`, with the second's scripts for starting nodes and reading records back. No acknowledged record was lost.

| recipe | how | outcome |
|---|---|---|
| Two histories | Keeping each in turn, with separate controllers and with both roles: five runs. The spare machine was other folders and loopback addresses | Step 5 lacked a step, and the copying had limits that it did not name. [Corrected](bugs/runbook-loses-one-of-two-histories.md) |
| Accepting a loss in `node.toml`, and removing the lines again. Accepting it on two controllers that wait for witnesses | With both roles | True |
| A controller's address changes | With separate controllers and with both roles | It works. With separate controllers the status was healthy after one other controller's restart, and not only at the end. Corrected |
| Refused: a second cluster, and a disk of another cluster | On a later commit. The first with both roles; the second once with the same name and once with another | True |
| Replicas under a mount | With the paths that the recipe gives | True. It did not say how to clear up |
| The check as the service's user, and the upgrade's four lines | With both roles, and the same build before and after | True |

That person did not try putting a backup back, which needs level 2, or `kafka-dump-log.sh`.

The log sizes in `hawser status` lag: just after a change of active controller they were all 0 B, and 2 s later they were right.
A first try on nodes with both roles was void, since a leftover producer had created the topic with too few partitions.

### Again, on `aff495ec`

A fourth person who wrote none of it followed the recipes in 103 runs, each on a new cluster, with the second's scripts and more of the same kind. Most had run on `a34081d3` first, with the same outcome.
Nodes were processes with their own users and loopback addresses, and signals stood in for `systemctl`. Disks were folders, or ext4 on loop devices where a recipe unmounts one. Level 2 came from a build of `ab53891`.
An idempotent librdkafka producer wrote before each recipe, and during most that keep serving. Each record was read back at its offset, or from the annex or a dump where the recipe says so.
**None was lost, moved or doubled, beyond what a recipe says it gives up or copies twice. No node panicked.**

| document | done | not done |
|---|---|---|
| [controller.md](../docs/runbooks/controller.md), each with separate controllers and with both roles | Replacing the active one and a standby. Growing from one to three and from three to five, making a broker a controller, cancelling an addition. Removing the active one, a standby and a dead one, and both refusals. Two lost. Three lost or restored, while brokers run and in a blackout, with a user and an ACL that survived; also while one joins, and after one was removed. Three lost at level 2. Each remedy for each of the four messages. Replicas set aside: their count, their dump, and retiring their disk. The three ends of a wait for witnesses. Each cause of a refusal. Two histories, keeping each, and the copying. A changed address. A dump when no metadata is left | Controllers lost while one is leaving. Reading a second cluster's records out. Names, as opposed to addresses |
| [broker.md](../docs/runbooks/broker.md) | Every recipe, with the five minutes of the repair and the minute of the balancer waited out | A new address that waits out `controller.repair_grace` |
| [disk.md](../docs/runbooks/disk.md) | Every recipe. The failed disk was a file system that had been shut down, with and without a controller's store | Corrupt producer state. `/etc/fstab`. Waiting for a new disk to fill unasked |
| [blackout.md](../docs/runbooks/blackout.md) | Every recipe, with Kafka's own tool on the `*.log.aside` file | |
| [upgrade.md](../docs/runbooks/upgrade.md) | From `ab53891`, back, forward, and raising the level, in both layouts. Both refusals to raise it, and the old build refused as a broker and as a controller | Releases too far apart. Ages after going back |
| [migration.md](../docs/runbooks/migration.md) | "Without copying", from Kafka 4.4: each of 1,000 records was read once. Both of its warnings | **"With MirrorMaker 2", which nobody has tried** |
| [README](../README.md) | `demo`, `cluster up` and its four commands, with a binary that was already built. The benchmark's command, shortened to 2 s and 2 s of warm-up: it ran to its end and gave figures | `cargo xtask test` |

Every figure of the README's table and of [performance.md](past-performance.md) was held against `journal/results`. All agree but one, below. These have no raw result there, and so could not be checked: the tables of stalls and of groups, the run on a
journalled ext4, Depot's slow first 12 s, and the order of the runs on the second set of machines. These were false or missing, and have been corrected:

- `performance.md` paired two backfills with each other's p99 from before they began. It said that it shows every run, and it does not. It said that the coordinator's failover was measured once.
- The README said that the benchmark's command runs for 15 s.
- `blackout.md` said that a returning replica is kept if its leader lacks records. That holds after `remove-broker`. After `elect-unclean` it was cut, and the 100 records that had been given up were gone, as `disk.md` and the guarantees say.
- `controller.md` said that the number for `accept_loss` fits no other loss. It is only an index of the metadata log: a cluster and its annex logged the same one for different losses. [That is fixed](bugs/consent-fits-another-loss.md).
- `hawser disk dump --help` said that exit code 2 means missing or corrupt data. `--salvage` gives it for an intact disk too.
- A new broker that waits for the id of a silent one logs that it waits for an active controller, although there is one. The message now says where the reason is logged.

## Runs on the last code

An outside check of `1129887` found sixteen defects that our own checks had taken on trust, four of which lost acknowledged records. Since then
the simulator and the torture checker work out for themselves [what may be gone](what-may-be-gone.md), and draw topic configs, wrong clocks,
shortages and oversized inputs. Each area was then searched for more by someone who had not written its fixes; the journal's `bugs-hunt-*.md` has what they found.

| commit | run | found |
|---|---|---|
| `c4956c3` | 97,660 fresh simulator seeds | 2 failed: an earliest offset that went back. 12 others did not end: compaction made files faster than they were removed |
| `3bbcace` | 246,420 fresh seeds | 2 failed: early expiry after all clocks jumped, and a producer that was refused for two minutes |
| `70b6c49` | The whole suite, from a clean clone, with no test skipped | Nothing |
| `2c70f58` | 204,000 fresh seeds | 4 failed: a sound follower refused by its leader (twice), a new partition placed on failed disks only, and a transactional id that expired early |
| `ca08f87` | 204,000 fresh seeds | 1 failed: early expiry after most clocks jumped, while a new controller had yet to hear a majority |
| `25fdd52` | 204,000 fresh seeds | 1 failed: a replaced record was compacted under a second before `min.compaction.lag.ms` allowed, after every clock had been ten years behind |
| `6e7b099` | 204,000 fresh seeds, between 60,000,000 and 63,905,099 | 1 failed: early expiry after all clocks jumped while a controller tried in vain to hand over |
| `4289c68` | 204,000 fresh seeds, between 65,000,000 and 68,905,099 | 1 failed: a transaction timed out early after all clocks fell behind, before a new controller had heard a majority |
| `cbdc981` | 204,000 fresh seeds, between 70,000,000 and 73,905,099 | 1 failed: early expiry after all clocks fell behind while the only controller was paused |
| `dd495af` | 204,000 fresh seeds, between 75,000,000 and 78,905,099 | 2 failed: controllers that never elected a leader, and a partition left offline although it had a sound replica |
| `b7b3f48` | 204,000 fresh seeds, between 80,000,000 and 83,905,099 | 4 failed: corruption reported on a sound disk after two restarts (three times), and a running broker displaced by a dead process's delayed registration |
| `f70faf0` | 4,000 fresh seeds | 1 failed: a replaced record was compacted a second early, after a new controller with a wrong clock had heard a delayed clock reading |
| `424617e` | 204,000 fresh seeds, between 85,000,000 and 88,905,099 | 1 failed: a move did not end in time, because the disk held back each tiny chunk of its backfill. `6074437` stops that, and the seed passes there |
| `6074437` | 204,000 fresh seeds, between 90,000,000 and 93,905,099 | 2 failed. A disk was taken for full for good, which `0dfafec` cures. Seed 92702898, [since fixed](bugs/damaged-end-passes-for-a-torn-write.md): a disk whose journal had been blanked did not report the loss |

[The journal](bugs-simulator.md) has the causes, and the cures. Each of these campaigns found something, so expect
rarer faults to remain.

Since the fixes of the outside review of `ab53891`, no campaign has come near 200,000 seeds. These ran each seed once, between 1,000,000 and 1,050,999 unless the row says otherwise:

| commit | seeds | found |
|---|---|---|
| `c2f43ef` | 10,000 | 2 failed, both stops after a restore of the controllers: [an uncommitted change in a backup](bugs/uncommitted-change-in-a-backup.md), of which a part is still open, and [a forgotten registration](bugs/salvage-forgets-a-registration.md) |
| `690e2e5` | 2,000, and 5,051 that were chosen because they may set the controllers back | Nothing |
| Two drafts of the fixes that followed | 10,000 | Nothing |
| `e2e1d30` | 3,000 | Nothing |
| `e1aa635` | 5,000 | Nothing |
| `dbbc17c` | 2,000 | Nothing |
| `d277c3d` | 12,000 from 426,348,511 | 1 failed, by [a fault of the check](bugs/final-tombstone-counted-as-overdue.md) |
| `b1c30bb` | 8,000 from 122,444,256 | Nothing |
| `0d0cff8` | About 2,400 from 7,310,000,000. It was to be 40,000, but the machine was overloaded | Nothing |
| `0d0cff8` | About 1,010 [reckless](#runs-that-spare-no-controller) ones, from 10^15 + 100,000 | 2 failed, both by a refused broker, as the logs show. In 100070 [the histories had parted](bugs/diverged-metadata.md): the controllers ended a change of voters 0.1 s before a disk opened that had seen more. In 100189 an emptied node had [founded a second cluster](bugs/empty-broker-founds-a-second-cluster.md). Both bugs are open |
| A draft whose operator removed a dead disk only if the status named that command | About 1,690 from 0 | 1 failed. In 1406 two crashed holders [waited for a third](../docs/internals/edge-cases.md#controllers) on a dead disk, after a blackout and the loss of another disk. The status never named `hawser remove-disk`. A story then showed [a bug](bugs/status-calls-a-waiting-election-due.md) that fits, which is fixed. Where another holder has crashed, the operator still acts without that advice |

### Fresh seeds of torture

| commit | seeds | found |
|---|---|---|
| `0d0cff8` | 7310000 to 7310013, on an overloaded machine | 8 passed. In five, a retry got no answer for 30 s while every disk was slow: see [the open bug](bugs/retry-waits-behind-slow-reads.md) and the fixes that it names. In 7310013 (`secure`) a librdkafka reader read nothing after its first 200 records of each partition, about when the power failed twice. **That has no known cause.** The harness had kept the files of five failures already, and kept none of this one. The seed passed once on `d11f4a7`, which says little |
| `c1b7d8a` | Those five, 7310020 (`careless`) and 7310021 (`heavy`) | 7310002 and 7310020 failed by that stall |
| `87b2c6e` | Those two | Both failed by that stall |

### Failed runs of CI

| commit | test | cause |
|---|---|---|
| `23448de` | `a_broker_loses_only_the_controllers` | [A bug](bugs/left-behind-broker-keeps-its-clients.md), which is fixed. Five earlier runs had passed by chance |
| `1164268` | `a_broker_can_speak_but_not_hear` | A Java group read nothing for 30 s, because its commits to a sound broker took longer than its timeout of 2 s. The load average was over 250 on 32 cores, and the first writes had taken 18 s before any fault. That is probably the cause, but nothing proves it |
| `61b1546` | `careless_clients_have_each_record_land_once_and_each_transaction_whole` | One of the harness's writers committed nothing for 30 s. It ended twelve transactions in that time, and aborted each by its own choice: it does so at random, and more often after a timeout. The other two writers committed. The load average was about 300. The test is unchanged |
| `d11f4a7` | Seeds 1224 and 1288 of the simulator | [A regression](bugs/kafkajs-loses-records-after-idling.md), which is fixed |

### Runs that spare no controller

The simulator's [reckless seeds](../testing/sim/README.md#a-run), from 10^15 on, wipe or restore any number of controllers at any moment. CI runs the first 500.

## Torture on the log-structured store

These runs were made by someone who wrote none of the code. Every run ends with the checks of [the table of promises](#promises).
No check found an acknowledged record lost, doubled or reordered. Two seeds failed to finish in time, and **one of those failures is unexplained**.

On separate VMs, a power cut drops what was not fsynced, as a file written beside the broker's showed. Three of the brokers were controllers too.
A *blackout* cuts the power of every node at once.

| commit | cluster | amount | found |
|---|---|---|---|
| `7ff4ed6` | Three brokers on the defaults. Their disks were capped at 16 MiB/s, so that up to 2.4 GB stayed unsorted | 7 minutes: 7 blackouts, 3 power cuts of one node, 10 partitions (5 one-way); 838,000 acknowledgements | Nothing |
| `424617e` | The same, with up to 2.6 GB unsorted | 8 minutes: 4 blackouts, 9 power cuts, 8 partitions; 1,020,000 | Nothing |
| `7ff4ed6` | Five brokers that seal a journal file at 1 MiB or 500 ms and sort it 200 ms later, with moves, compaction and passing topics | 7 minutes: 14 blackouts, 11 power cuts, 10 partitions (5 one-way); 833,000 | Nothing |
| `424617e` | The same | 8 minutes: 13 blackouts, 11 power cuts, 8 partitions; 1,018,000 | Nothing |

After each of these, a separate script read the two topics that are kept whole with librdkafka, and compared them with the history. All 2,745,921 records that had been
acknowledged there were read once, at their offsets, unaltered and in their writers' order. The script did fail when a record was dropped from its reading, or doubled.

The seeds ran on 8-core VMs with three or more clusters each, which overloaded the processors.

| commit | amount | found |
|---|---|---|
| `7ff4ed6` | 42 fresh seeds of all nine varieties. In the 41 that passed, 18 of them `sorting` or `unsorted`: 130 minutes of load, 4,279 faults, 10.2 million acknowledgements | **One failed: slow backfill** |
| `424617e` | 13 fresh seeds of all varieties but `secure`. In the 12 that passed: 35 minutes, 1,143 faults, 2.6 million. Others were cut off unjudged when time ran out | **One failed: a reader that did not finish** |

- **Slow backfill** (`changing` seed 7100005). Two minutes after the last fault, nine backfills to one broker were still running, most at 65 kB/s, or two of the harness's 32 KiB chunks a second.
  The run ended there, so its log was not compared with its acknowledgements. The likely cause is that the pacer charged each small chunk for an fsync, and since `6074437` it does not hold those back.
  On that commit the seed twice got past the wait that had failed, but was cut off before its checks. It also passed once on `424617e`, which lacks that change, so running it again proves little.
- **A reader that did not finish** (`heavy` seed 7202005). One librdkafka consumer outside any group got only about the first fifth of its partitions, and had not reached the end two minutes after the load.
  The served log held every acknowledged record, and the report names no other reader. The run's logs were not kept, so **it is not known whether the client or a broker was at fault**. The seed has not been run again.

None of these runs was completed on `6074437` or later. The hour-long runs, and those with slow links or wrong clocks on separate machines, have not been repeated on this store.

## The last long runs

These are from before the present store, and before changes to the controllers' Raft library, the log start offset and the recognition of retries. `bb88fe7` differs from `6e069c3` in two lines, which mend
one of the failures below.

On `bb88fe7`:

| run | amount | found |
|---|---|---|
| Fresh seeds of seven varieties, for twelve minutes | 27 seeds: 67 minutes of load, 2,791 faults, 4.7 million acknowledgements | Nothing |
| Seed 41049 again, once. A seed does not fix the timing, so that says little | 142 seconds | Nothing |
| The simulator, on fresh seeds | 204,000 seeds, 1,264 simulated hours | **[Three failed](#what-failed)** |

On `6e069c3`, where the whole suite also passed from a clean clone. In its storage design a busy disk could
*defer* the copying of batches from its journal to segments. The variety that tested this has become `unsorted`, and its stories are now in `testing/torture/tests/faults/sorting.rs`.

| run | amount | found |
|---|---|---|
| **The soak**: fresh seeds of seven varieties, for an hour on one 32-core machine | 130 seeds. In the 129 that passed: 5 hours of load, 12,444 faults, 24,474 moves, 23.7 million acknowledgements | One failed: [a Java consumer threw](#what-failed) |
| One `compacting` cluster, cramped | 43 minutes, 2,036 faults, 3.9 million acknowledgements | Nothing |
| One `changing` cluster, on the defaults but for deferring | 41 minutes, 1,754 faults, 54 brokers removed, 61 salvages, 3.8 million acknowledgements | Nothing |
| One cluster whose processes never restart, with pauses, failed disks, moves and passing topics | 60 minutes, 311 faults, 6.6 million acknowledgements | Nothing |
| Five VMs, set to defer, three of them controllers too: power and cables | 14 minutes: 14 blackouts, 17 power cuts of one or three, 34 partitions (17 one-way); 1.5 million acknowledgements | Nothing |
| The same on the defaults, with 60 ms and lost packets between two sites: slowness | 7 minutes: 10 spells of slow disks, 6 of narrow or lossy links, 6 pauses, 10 power cuts, 3 one-way partitions; 0.7 million | Nothing |
| The same, set to defer: clocks up to 10 hours wrong | 4 minutes: 111 jumps, 14 power cuts, 6 partitions; 0.5 million | Nothing |
| The same: clocks 2 days ahead, or a month or a year behind | 83 seconds, 50 jumps | **[Records lost and doubled](#what-failed)** |
| The simulator, on fresh seeds | 204,000 seeds, 1,262 simulated hours | Nothing |

The three long-lived clusters, and 73 of the soak's seeds, kept their files in memory.

### What failed

- **A clock that was wrong by more than a retention or an expiry.** Acknowledged records were deleted seconds after they were
  written, under a retention of seven days. Producers were forgotten, so that some retries were stored twice and others refused. Ages are now judged by the
  [cluster time](cluster-time.md).
- **An earliest offset that went back**, in simulator seed 70107385, [since mended](log-start-offset.md). The other two seeds that failed are faults of the
  simulator's own, also since mended. [The journal](bugs-simulator.md#in-408000-after-those-cures) has all three.
- **Java's broker-assigned consumer threw `StaleMemberEpochException`** (`secure` seed 41049). It left its group while a request
  for its offsets was being refused for an old epoch, and so could not retry. No record was wrong. Since `bb88fe7` an earlier epoch is accepted.

## Promises

The amounts and findings are those of torture on `6e069c3`, and the amounts the soak's alone. Each check is shown to fail on a doctored history (`tests/doctored`).

| [promise](../docs/guarantees.md) | check | what it demands | amount | found |
|---|---|---|---|---|
| Durable; `acks=1` too | `AcknowledgedWritesSurvive` | Each acknowledged record is at its offset in the served log, and in every replica as read from the stopped brokers' disks. Retention and compaction drop only what is theirs to drop | 23.7 million acknowledgements | Only the clocks |
| Stable | `ReadersSeeTheFinalLogInOrder` | Each consumer was given exactly the committed records of the final log, in order, to the end. A group skips nothing | 81 million reads | Only that the consumer that threw read no further |
| Once | `EachWriteLandsOnceAndInOrder` | No record is doubled or overtaken. A repeat of any of the last five batches gets its first offset | 432,000 repeats | Only the clocks |
| | `FencedWritersAreRefused` | Nothing sent by a fenced epoch can be read | 51,000 fences | Nothing |
| | `NoCorrectRequestIsRejected` | No write fails, no producer is driven to a new epoch, no reader is told that it is out of range, and no client throws | All clients | Both failures |
| Honest | `TooFewReplicasMeansNoAcknowledgement` | Nothing is acknowledged while two of three brokers are dead, paused, cut off or unable to sync | Only the stories stage this | Nothing |
| | `NothingAppearsThatWasNotWritten` | A batch that was answered "not written" never appears, nor does an altered or unknown record | 554,000 refusals | Nothing |
| Unchanged | `EveryReplicaIsWholeAndAlike` | Each partition lies on three or more brokers, on just those that metadata names, undamaged and alike. A deleted topic lies on none | 8,956 replicas, 1,210 deleted topics | Nothing |
| | `CompactionKeepsTheTable` | A reader from the start gets each key's last committed value, and no aborted one. No marker goes before its records | 5,540 readings, in every codec | Nothing |
| Safe to stop | `EndOffsetsAreNeverStale` | Every broker is asked all the time. No answer is behind what any client had been told before | 2.4 million answers | Nothing |
| | `OneLeaderAnEpoch` | No two answers name different leaders for one epoch | 890,000 answers | Nothing |
| Whole | `TransactionsAreAtomic` | Records and offsets appear together or not at all, as the writer was told | 172,000 commits | Nothing |
| Remembered | `GroupOffsetsNeverGoBack` | As for end offsets | 1.1 million answers | Nothing |
| Nothing goes early | `NothingIsDeletedEarly` | No log start, in any answer or on any disk, passes a record before retention, DeleteRecords or compaction may remove it. That moment is [worked out](torture-lifetimes.md) from what clients sent and the true time | Added since | |
| | `StartOffsetsNeverGoBack` | As for end offsets, and on every disk at the end | Added since | |
| It heals | `TheClusterHealsByItself` | Within 30 s writes resume. Within two minutes replicas are rebuilt, corruption is repaired, moves end, no transaction hangs, and `hawser verify` passes | After every seed, and many of its rounds | Nothing |
| | `NoNodeCrashes` | No node panics or exits by itself | | Nothing |

The documents promise more. These were checked under the same faults, and nothing was found:

| promise | check | amount |
|---|---|---|
| A new coordinator forces no rebalance | Lone members of both protocols, which fail the run if they are told to join again | 6,751 changes of coordinator |
| A transaction ends by its own timeout | Both stock clients walk away from transactions, which must end aborted | 5,698 |
| | Timed by hand on the VMs: 12 with a timeout of 30 s, while each broker was killed in turn | All ended at 30.0 s, and none could commit |
| A failed disk costs only that one | By hand on the VMs, with the balancer off: the 18 partitions on the broker's other disk kept their leaders and in-sync sets, and no write took over 0.1 s. A story in `disks` needs that other disk for every write | Once |
| Topics can be created, grown and deleted at any time | `changing`: nothing of one life shows in the next under the same name | 1,210 lives |
| A broker can be removed and replaced | `changing`: it returns with empty disks, or with its old ones | 62 removals |
| Two or three controllers may lose their disks while the brokers run | `changing` | 73 salvages |
| Only those who log in are served, as ACLs allow; links use TLS | `secure`: a user with no rights asks every broker all the time | 19 seeds |
| Sorting the journal at once, or never, changes none of this; the scrub finds corruption unasked | `sorting`, `unsorted` and `changing`, each of which first checks every broker's files for signs of it | 28 seeds that passed on [the present store](#torture-on-the-log-structured-store), where one more was too slow to heal |
| Limits and quotas cost a correct client only time | `crowded` | 18 seeds |
| Overload is not taken for failure, and does not hide one | Rounds in which every disk is slow, and then one hangs or a broker stops | All varieties but the usual |
| Groups may mix protocols | The Java groups | The same |

## Fuzzing

These runs were on `c279e05`, each on one core for three minutes, from the corpus of shorter runs before. *Edges* are the branches that libFuzzer
saw taken, in Hawser and in its Rust libraries. None of these runs failed. The earlier ones [found two defects](fuzzing.md#what-it-found).

| target | input | executions | edges |
|---|---|---|---|
| `kafka-request` | A request of any API and version | 2,434,114 | 7,042 |
| `consumer-protocol` | A classic member's subscription or assignment | 2,556,439 | 374 |
| `record-batch` | A batch in any codec, which is validated, read and compacted | 3,372,015 | 2,130 |
| | The same with `--address-sanitizer` | 747,864 | 3,845 |
| `sasl` | PLAIN and SCRAM messages, also in HTTP headers | 5,098,372 | 559 |
| `http-body` | The JSON body of any POST | 3,024,098 | 4,167 |
| `peer-message` | A greeting, or a frame between nodes | 3,798,454 | 7,628 |
| `quorum-message` | A message between controllers | 2,552,199 | 1,707 |
| `controller-log` | The frames of the metadata log, with their hard state | 168,734 | 1,402 |
| `controller-metadata` | An entry or a snapshot in that log | 2,487,454 | 4,199 |
| `producer-state` | A saved state and its deltas | 3,958,506 | 1,176 |
| `coordinator-records` | The records from which a coordinator takes over | 2,169,671 | 4,535 |
| `served-admin` | Up to 8 admin requests, served by three brokers and a controller | 497,046 | 18,573 |
| `served-requests` | Up to 12 Kafka requests, served by a broker. It ran for 12 minutes | 91,418 | 35,970 |

`broker-disk` came later. It alters the frames and the checkpoint of a small disk, which is then opened, read, sorted and scrubbed. It ran 269,579 inputs
in two minutes on five cores, and took 7,216 edges without a failure, after [the fixes that it led to](bugs-log-structured.md#the-fuzz-target).

There is no target for HTTP itself, TLS and certificates, which libraries parse, or the header of Basic authentication.
Messages between nodes are decoded but not acted on, so a node that lies is not covered. zstd is C, so it runs without coverage feedback. Inputs have at most
4 KiB. `served-requests` was still finding new edges when it stopped, and most inputs of `served-admin` are not valid JSON.

## Earlier runs

All that these found is mended, or is a stated limit. The journal tells of each bug, from
[torture](bugs-torture.md) and from [the simulator](bugs-simulator.md).

| commits | amount | found |
|---|---|---|
| `da13c21` to `23eff39` | 43 seeds, most of the three newest varieties; five clusters of 6 to 48 minutes; unclean elections by hand | An unclean election that hid nearly all that it lost. Reads of many small segments that stopped writes on slow disks. A topic called unknown by a broker that was cut off. A failed disk that could not be reopened at once |
| `b8bd587` to `d9ad399` | 988 fresh seeds, 20 hours of load; about 1,500 trials of the stories; 11 minutes on five VMs; six seeds of `heavy` | A member fenced needlessly, a SyncGroup answer that killed a Java consumer, and librdkafka driven to a new epoch |
| `16ede6f` to `d9ad399` | 644,500 simulator seeds | A move that never ended, an earliest offset that went back, and a sound replica let go |
| `43bcda7` to `5b94c1e` | About 20 seeds, the first with disks that defer | Corruption that was never found, and two ways for slow disks to stop writes |

With five of the simulator's planted bugs built into the real binary, the harness caught each, though two only after it
had been sharpened. That was before the three newest varieties.

## What these checks do not show

- **Speed.** A stall of writes passes unless it lasts 30 s. So does one of transactions, offset commits, consumers or their groups, in the stories of single faults and the seeds of `careless`. All else is given two minutes. The benchmarks measure stalls, how evenly leaders move, and how they return.
- **More than an hour.** In the cluster that never restarted, open files (at most 350) and threads (14) stayed level, and a controller
  levelled off at 19 MB. A broker's peak memory in each quarter of the hour was 107, 132, 137 and 162 MB, while its files grew to
  over a gigabyte. That does not rule out a slow leak.
- **Groups making progress with the clients' default timeouts.** It is demanded only where classic members have sessions of 6 s, and give up on a JoinGroup after 11 or 13 s. The Java groups stood still for minutes in the long runs, and caught up afterwards.
  The likely cause [is fixed](bugs/dead-member-outlives-coordinator-changes.md), but those runs have not been repeated.
- **Late requests of the stock clients** come only from network cuts and pauses. Those that are delayed on purpose are the harness's own, in `careless` and `expiring`.
- **A device that loses its own cache.** Neither a loop device nor the VMs drop a direct write that was not synced. A missing
  sync shows only where ext4 is made to buffer every write, and in the simulator.
- **Scale.** Clusters here have three to five brokers and about 60 partitions, and take about 1,500 records a second. Most
  shrink the memory tail, checkpoints and chunks, so that rare paths are common. Only three seeds of `heavy` were run on the present store, and one of them failed.
- **Unclean elections** are in stories, but not in random runs. Nothing checks how *late* things expire.
- Client certificates and a broker with a new id are not tried under these faults.
