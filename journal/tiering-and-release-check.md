# Tiering and the release, checked from outside

2027-01-08. Current.

After `b7e49058` came tiered storage, the mirror's comparison and reversal, listeners and OAuth, settings at run time, shards, and changes to copying, the write path and compaction.
A model that wrote none of that code listed P101 to P116, ran [the outside checker and the reproductions](../docs/internals/checks.md#the-outside-checker), added faults, and read the tests that had changed. The causes and verdicts below are model-labelled.

**Two faults of a folder store lost acknowledged records. Both are fixed, and held on `55937897`.** Outside those and the control, no run found a record lost, doubled, reordered or changed, and no node panicked.
Runs that missed their last read could not check every record. The [open bugs](bugs/README.md) were not staged.

The binaries were release builds, the disks' images were in memory, and the seed was 20486647. The runs shared 10 of 32 cores, at a load average of 40 to 190. [The verdicts](results/tiering-and-release-check/verdicts.txt) are listed by commit.

## Results

| commit | scenarios | reproductions |
|---|---|---|
| `967786fb` | Of 24 runs, 18 passed and 6 failed | All 148 held |
| `9125cc72` | Of 35, 28 passed, 5 failed, 1 was invalid, and the control failed as it must | |
| `9f833921` | Of 3, 2 passed and 1 failed | The 3 of mirrors held |
| `bebd9141` | Of 15, 13 passed, 1 failed and 1 was invalid | The new one was broken, and its control held |
| `605cf5a2` | All 5 passed | |
| `55937897` | Of 37, 36 passed and 1 failed. 17 are the checker's own, and 16 are tiered | The new one held. The 3 of mirrors held too |
| `16752c3f` | All 3 passed | The new one held |

About a dozen more runs were stopped, to make way for a later commit or the deadline, and have no verdict.

## What failed

| run | what was found | the cause |
|---|---|---|
| `store-unmounted` on `9f833921` | **A loss:** eight objects of one partition were missing, and no disk had their records | The store was unmounted between an upload's check and its put. Later uploads then found their base in the bare mount point. `store_unmounted_amid_an_upload` stages that without a race. `55937897` checks again after the put |
| `store-unmounted-at-first` on `967786fb` | **A loss:** no partition could be read from its start | First uploads went to any folder, as another review had just found. `96d54f80` fixed it |
| `settings-under-fire` on `967786fb` and `55937897` | **A broker that was cut off answered DescribeConfigs with a replaced value,** 4 and 3 times | It waits a second for a controller, and then answers from its own metadata, as `b7e49058` does by its code. [guarantees.md](../docs/internals/edge-cases.md#silence-delay-and-clocks) admits stale metadata. No setting was lost. The check still fails for it, under a name of its own |
| Four scenarios of the store on `967786fb` | The disks gave up no record | The scenarios' fault: they left `segment.ms` at a week. With a second they passed. The eight `+tiered` runs on that commit had the same flaw, so they prove little |
| `sorting-power-cut` on `9125cc72` | After two brokers were wiped, writes stalled for 45 s | The flooded partition's repair took 37 s. Probably [busy cores](bugs/busy-cores-slow-a-move.md), which was fixed later |
| That run, `large-batches-under-fire` and `disk-moves-under-fire+tiered` on `9125cc72`, and `disk-moves-under-fire` on `bebd9141` | One partition's last read was not finished within 15 s | Probably the load. In the last, the three reads took 5, 11 and over 15 s. Each passed on a later commit |
| `wide-steps` and `wide-verify` on `9125cc72` | `hawser verify` of 800 partitions did not end in 90 s | It makes six requests for each, one after another, and each waited for a busy broker. `b7e49058` beside it failed alike. `wide-steps` passed unchanged on `55937897` |
| `billing-exactly-once+tiered` on `9125cc72` | **Invalid:** too few commits | Probably the load, as before. It passed on `55937897` |
| `disks-fill-up+tiered` on `bebd9141` | **Invalid:** no write was refused | Presumably tiering kept the disks from filling. So full disks were not tried with it |

## The changed tests and checks

These are all the changes from `b7e49058` to `16752c3f`, but for golden files and those that only follow a signature or a path. They were read, and no guard was taken out to try them.

| change | verdict |
|---|---|
| The four tests of the mirrors' open bugs, now in `comparisons.rs` and `losses.rs` | Stricter. They had been expected to fail |
| `a_hole_halts_a_compacted_copy…`, `a_copy_that_is_too_far_behind…` and `a_grace_is_never_rounded_up…` | Rightly deleted with the grace. `every_hole_after_a_copys_first_records_is_reported` and `a_break_in_sight…` demand a comparison instead, also of a new leader |
| `other_defaults_are_reported…` | Rightly replaced, since its command is gone. It now also checks that another setting leaves retention alone |
| `a_command_does_nothing_in_a_cluster…` | As strict. It counts the command's connections, so it may break when those change |
| `the_status_shows_a_gap…`, which had been expected to fail | **Looser:** it takes the first status that is not provisional. That is right only for readers that heed the flag, as `hawser status` does |
| `…decompress_to_far_more…`, `what_cannot_be_honoured…`, `…only_metrics_that_exist`, `an_abort_hides…`, `a_log_outlives_its_process…` and `a_new_cluster_restores…` | As strict. In the last, a refusal became a success whose records are checked |
| `forty_thousand_objects…` counts six requests for five | Rightly: the sixth cures the loss above |
| The link pacer's five tests, now in `bulk_rate.rs` | Their bounds are as strict or stricter, but are averaged over 40 s for 20, in a new model. So `…recovers_quickly…` allows a slower recovery |
| `pings_that_wait_for_a_processor…`, which had been expected to fail | Rightly replaced, since the pings are gone, by `a_peer_that_waits_for_a_processor…` |
| The simulator lets a stand-in call a move off | **Looser,** twice, and rightly: every holder and original replica must still stay. A newcomer that is dropped may have had a copy of the gap, which matters only if the other holder is then lost |
| Admin acknowledgements are checked against the stray branch | Rightly, since that is what the controllers serve. There, a deletion passes if the name is absent |
| A batch's age counts from when it was first fed to a follower | Looser by the wait for a disk, and rightly |
| The operator's check counts unheard former holders | **Looser:** it excuses one more wait for an operator, after a salvage. No answer is excused |
| Local starts, retention by size, and the time to recover | The same without tiering. With it, size counts batches that every holder has, and time allows for the store |
| A snapshot that turns tiering off excuses deletions up to the greatest *proposed* upload | **Wider than needed:** the local start would do |
| `outliving` batches go unchecked | Only stories set them, for an unclean election |
| `6238c650`, a Fetch's first partition | Sound by reading, and it only adds a test. That covers one disk, and not the broker's part |
| `b7e49058`, sarama finds its coordinator before it leaves | As strict about records. A change of leader between its two calls can still fail the test |
| `bf444413`, the simulated operator | **It helps more,** by a step that the runbook has. It empties only a removed controller of a second cluster, and gives up only emptied brokers. No check changed |

## The added faults

Apply [additions.patch](results/tiering-and-release-check/additions.patch) after [the earlier patches](speed-work-check.md#the-added-faults).

| aimed at | faults, all but the script under recorded load |
|---|---|
| Tiering | `NAME+tiered` runs any scenario with its scans and bills in a folder store, and a second of local retention. The store has an ext4 of its own, which loses power with the cluster. A run is invalid unless 1,000 offsets end up only there |
| The store | It fails, hangs, is read-only, or gives way to an empty folder, also while brokers die, are wiped or move replicas. Tiering is turned on, paused and resumed |
| Settings | The files say 3 s of retention, and a setting says weeks. It and the codec keep changing, and every broker is asked for it. Min ISR is raised and lowered beside a dead broker |
| Shards | `wide-steps` writes to 800 partitions at once through five faults. It is invalid unless every broker has started its shards' threads |

**Not run:** on any commit, `clock-leap-at-failover`, `clock-runs-ahead`, `lasting-faults`, `lasting-faults-writes`, `mix-relay` and `relay-sorting`, most of the earlier additions, and the migrations. Several others ran only tiered.
On `55937897`, 33 of the checker's 50 scenarios, and its reproductions, which last ran before the shards and the new copying. Nor were a second seed, the controls, or any run on a quiet machine.
S3, restores, reversals, listeners and tokens met no fault under recorded load here.
