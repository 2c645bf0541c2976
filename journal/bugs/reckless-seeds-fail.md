# Reckless seeds of the simulator still fail now and then

Status: open

Open. Found by campaigns of new seeds, in which most controllers lose their disks beside other faults.

    cargo run --release -p hawser-sim -- run --seeds 50000 --from 1000001600000000

The classes of failure that are open are marked so in the last table. No campaign has reached 50,000 clean seeds, and each has still found a new class.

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

**On `f2528b53`,** 3 of 3,500 reckless seeds failed, and 2 of 3,000 ordinary ones. One of those was [a hung consumer](oversized-batches-hang-a-lagging-consumer.md), which is fixed. The others, each of which passes with its cure:

| seed | how it showed | cause and cure |
|---|---|---|
| 770001902 | A topic was said to be created, and the check did not have it | The check's fault. The controller and two brokers had it, in the branch on which restored controllers go on if they have lost only failovers. The check now looks there |
| 1000003300000318 | A broker never served again | It had seen lost decisions, and one of its disks hung while opening, so it was refused in silence. The status and the log now say so, and the simulated operator pulls the disk |
| 1000003300002401 | A partition stayed offline after a salvage | A right wait: a dead holder and two absent replicas might have been the ISR of a lost decision. The simulated operator counted only holders, and did not declare the disk gone |
| 1000003300003154 | No write in a siege | [A refused join held up the others](refused-join-holds-up-the-others.md) |

**On `93e64449`,** 5,000 reckless seeds from 1000004400000000 passed. Ordinary seed 4620030 later failed with "a stand-in has ended a move". The controller had called a repair off, since a complete replica had rejoined,
and had dropped only the newcomer, which was never a holder. Seed 1572 then showed the same for an operator's cancellation. That rule is there to keep holders, so the check now allows a move to be called off if every holder and every original replica stays.

**From `e9af6e4a` on,** about one new seed in 2,400 failed, of either kind. None showed a lost or changed record.

| code | first ordinary seed; the reckless are 10^15 later | reckless passed | failed | ordinary passed | failed |
|---|---|---|---|---|---|
| `e9af6e4a` | 5100000000 | 6,511 | 2 | 2,040 | 1 |
| between the two | 5200000000, 5300000000 | 3,960 | 2 | 1,231 | 0 |
| `ec1b8f63` | 5400000000, 5450000000 | 11,405 | 3 | 3,483 | 3 |
| `6d8637f2` | 5500000000 | 2,617 | 2 | 824 | 0 |
| `c1d6d872` | 5600000000 | 4,269 | 3 | 1,308 | 0 |

The verdicts are model-labelled. Each cured seed passes with its cure.

| seed | how it showed | cause and cure |
|---|---|---|
| 5400001106 | A move did not end | The product: [archiving restarted its jump for ever](archiving-restarts-a-jump-for-ever.md) |
| 5100000161 | A record was compacted early | The check dated a lone replica's batch from when a starved disk got it. It now sees when the leader appends |
| 1000005100005891, 1000005200001421 | Retention was under a second late | Restored controllers had set the cluster time back, which [delays expiry](salvage-under-slow-clocks-delays-expiry.md). The setback is now allowed, up to one more retention |
| 1000005100006187 | A new cluster never began | The operator had stopped a voter that the log named. It now lists that one |
| 1000005200000935 | A producer never finished | It kept the id of a topic whose loss the operator had accepted |
| 1000005400001570 | No write in a siege | [A stated limit](../broken-links.md): the cut-off leader alone had batches that its crashed predecessor might have acknowledged. The operator now mends the links. It mends all, which is more than is needed |
| 1000005400003706 | A stand-in replaced a holder | The same change had demoted that holder, whose disk lacked commits. Only such a one may now go |
| 5450000767, 5450001493, 1000005450005335 | Restarted controllers waited | [The new wait for a dead disk](salvage-passes-over-the-last-copy.md), beside a broker that was listed with no working one. The operator now ends it |
| 1000005600002148 | A generation had two leaders | An answer was held for 1.4 s, and the group was gone afterwards. The check now dates it from its request |
| 1000005600004106 | A partition stayed offline after a salvage | A right wait: an emptied holder and a restored one might have gone on alone. The operator did not count the second |
| 1000005500001521 | A broker exited for another history | The product: [a salvage raced an election](salvage-races-an-election.md) |
| 1000005500000889, 1000005600003837 | One broker was refused for good | Restored controllers went on with most brokers. The last probably had a change that it alone had stored, and that so had never counted. The runbook has its disks emptied, which the simulated operator did not do; in the first seed the checks then went by the lost branch's settings. See below |

The last class is not only reckless: ordinary seed 1531, one of CI's, showed it shortly before `6ec4c8e1`. A topic's config had changed 22 ms before a blackout and a restore of the controllers.
On `7c89e398`, where that seed runs differently, CI's 2,500 pass.

**On `2f2c448f`,** 2 of 1,110 reckless seeds from 1000005700000000 failed.

| seed | how it showed | cause and cure |
|---|---|---|
| 1000005700000997 | A replica lacked an abort marker | The product: [a second recovery of the controllers made the cluster time leap ahead](second-restore-expires-records-early.md), which could also delete acknowledged records early |
| 1000005700000627 | A partition stayed offline | The simulator. The only controller was emptied 22 ms after it had founded the cluster, before any broker had stored that, and all nodes founded another. The check held on to the first, since it stopped asking what the disks remembered once a controller was active, just before that published anything. So the operator emptied every broker, as of a second cluster, but not the controller. The partition rightly waited, with all its disks gone |

**The refused broker stays refused.** A change that never counted has still been acted on: its broker may have records under topic and replica ids that the controllers have given out again, or under a lower min ISR.
Nor can they tell that it never counted. To take the broker back would merge two histories. So the checks follow the controllers' branch if fewer than half of the brokers ever reported storing the first lost change,
and the operator empties the refused disks, as the runbook says.

**From `5de19797` on.** Each long campaign was stopped early, for a newer build.

| code | first seed | passed | failed |
|---|---|---|---|
| `d0f890af` | 1000006100000000, and ordinary 6100000000 | 1,500 and 1,200 | 0 |
| `5de19797` | 1000006200000000 | 9,892 | 5 |
| with the cures of the first three seeds below | 1000006300000000 | 25,782 | 3 |

| seed | how it showed | cause and cure |
|---|---|---|
| 1000006200002178, 1000006200004793 | One broker was refused for good | As above. The first also showed [needless changes of controller](refused-broker-unseats-controllers.md) |
| 1000006200005791 | A tiered partition expired nothing | Objects were deleted by a log start offset that only a wiped disk had stored. Uploads and retention then [wait for DeleteRecords](../tiering-in-the-cores.md). The broker now says so, and the operator sends it |
| 1000006200009739 | A partition stayed offline after a salvage | A right wait, which the operator judged by a min ISR that had been raised since. [So did the product](raised-min-isr-hides-a-forgotten-isr.md), elsewhere |
| 1000006200009837 | The same | The operator's looks had grown 20 s apart, and the time ran out at its last command. It now looks every 5 s |
| 1000006300005013 | A producer never finished | **Open:** [it gave up before each search ended](impatient-client-never-hears-of-a-long-search.md) |
| 1000006300013882 | One broker was refused for good | Probably [a copy at hand was passed over](recovery-passes-over-a-copy-at-hand.md). The operator agreed to go on without a broker, for its dead disk. The salvage then lacked a change that the broker's other disk had, probably since the salvager, a removed controller, did not hear it. The operator does not empty such a disk |
| 1000006300018497 | A broker followed a second history | The product: [late heartbeats vouched for a restored controller](late-heartbeats-vouch-for-a-restored-controller.md) |

**Shortly before `871ee336`,** 1 of 300 reckless seeds failed. In seed 1000000000000263 a producer never wrote again.
Restored controllers had lost the last failovers, and no remaining disk showed them. `hawser resume --empty-disks` then elected a leader in an epoch below one that the client had seen, so the client ignored all later metadata.
Every forced election now leaps its leader epoch, as one with a skip did. That seed is its only test.

**Shortly before `6f4934f3`,** with the stricter operator and three new faults, 6 of 5,495 seeds from 1000007000000000 failed. A release build runs 1.2 seeds in a core-second. The verdicts are model-labelled.

| seed | how it showed | cause and cure |
|---|---|---|
| 1000007000000667, 1000007000005057 | The controllers waited for good | The product: [an interrupted recovery passed for a lost change](interrupted-recovery-passes-for-a-lost-change.md). The first was replayed with the cure, and passes |
| 1000007000003480, 1000007000004386, 1000007000004900 | Restored controllers went on without unmounted disks | The product: [the backup listed a founder without disks](backup-lists-a-founder-without-disks.md) |
| 1000007000003851 | A transactional producer never finished | The simulator. Its topic was lost 6 ms after its creation, before that had counted, and another topic got the id. The check went by the id alone |

**On `60aac036`,** those six pass. Of 8,000 new seeds from 1000008100000000 and 5,500 from 1000009000000000, 7 failed. The verdicts are model-labelled.

| seed | how it showed | cause and cure |
|---|---|---|
| 1000009000001377, 1000009000003218, 1000008100002876 | The controllers waited for good | The product: [a lost recovery passed for a lost change](dropped-recovery-passes-for-a-lost-change.md) |
| 1000009000000882 | A read lacked a batch | The check. The log started within that batch, and compaction had removed the rest of it |
| 1000008100000948 | Retention was late | The check dropped its allowance for a set-back time as soon as the last record had gone |
| 1000008100004877 | The controllers waited for good | A right wait. The operator did not count an emptied broker whose only disk had been removed from the metadata |
| 1000009000000378 | A partition stayed offline | The product: [a replica that was added between two salvages did not vouch](added-replica-does-not-vouch.md) |

**On `024bbefc`,** 5 of about 9,000 seeds from 1000010000000000 failed, and the campaign was stopped. None showed a lost or changed record. The verdicts are model-labelled.

| seed | how it showed | cause and cure |
|---|---|---|
| 1000010000000240, 1000010000002657, 1000010000007170 | KafkaJS's offsets were refused, with no abort or move before them | The product: [their first try set a barrier against their retry](kafkajs-is-refused-what-looks-late.md) |
| 1000010000001391 | A search by time passed over a record | The check. Retention had just moved the log start past it, on a branch on which the check followed no start in the object store |
| 1000010000003821 | A restored holder truncated committed records | The check. They were before the leader's local start, and so in the object store |

**On `ea781db6`,** 11 of 50,000 reckless seeds from 1000011000000000 failed. None showed a wrong answer. Each seed below ends in these digits, and the verdicts are model-labelled.

| seed | how it showed | cause and cure |
|---|---|---|
| 13309, 32143, 47923 | A tiered partition expired nothing | The product: [a provisional time dated its objects in the future](provisional-time-dates-objects-in-the-future.md). The first was traced, and all three pass with the cure |
| 24533 | A partition stayed offline after a salvage | The product: [a cancelled move dropped a voucher](cancelled-move-drops-a-voucher.md). It passes with the cure |
| 09773, 28825 | A broker was refused for good, or the operator emptied every disk of a partition | The product: empty controllers founded a second cluster, which now [takes a command](../founding.md). The seeds do not replay on that code |
| 04113 | A partition stayed offline after a salvage | A right wait: an emptied holder and one whose damaged disk had lost its tail might have gone on alone. The operator now counts the second. A first guess, that it had gaps, was wrong |
| 22703 | The controllers waited for good | A right wait: two of three brokers were emptied, after a blackout 10 ms into the cluster's life. By reading, the operator did not count them, since no published metadata listed their disks. **Not cured** |
| 43553 | A partition stayed offline | The simulator. Restored controllers refused a broker, and the operator emptied it, although the status warned that it might have the only copies. It had, since the partition's other replica was wiped earlier. **Not cured** |
| 27267 | A tombstone was late | The check. With 16 keys for a pass and a slow disk, one pass took 117 s, and the check waits about 45. With a longer wait, in a scratch copy, the seed passes. **The check is unchanged** |
| 36157 | An offset was late | By reading, the check. After a setback and a change of coordinator, one sweep dates the offset and the next is just too early, so it takes three where the check allows two. **The check is unchanged** |

Seed 1000000880006506 replays on no commit that is known. `two_controllers_that_lose_an_empty_change_just_after_it_is_published_fork_nothing` stages its description in 36 ways, and none forks. That does not explain the original.

**From `7c60230f` to `16ec5995`,** 3 of 1,500 reckless seeds and one ordinary one failed. None showed a wrong answer, and each passes with its cure. The verdicts are model-labelled.

| seed | how it showed | cause and cure |
|---|---|---|
| 1000000031002846, 1000000031002915, 31005144 | No broker served again | A right wait. The controllers lost the founding before any broker had stored it, and asked for `hawser init`, which the simulated operator now runs. In the last, every broker had ignored its first snapshot, since it did not know the cluster time yet, and got no other for 2.3 s |
| 1000000031004979 | The controllers waited for good | A right wait. One had logged the removal of a broker, and then one of the other two was emptied. The operator counted three, since nobody had heard of that removal |
