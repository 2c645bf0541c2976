# The speed work, checked from outside

2027-01-08. Current.

After `3b39e540`, large runs came to stay in the journal, and reads, backfill, the device's scheduler, failover, fingerprints and compaction were redesigned. Mirrors are new.
A model that wrote none of that code ran [the outside checker and the reproductions](../docs/internals/checks.md#the-outside-checker), added faults, and read the tests that had changed. The causes and verdicts below are model-labelled.

**Outside the control, no run found a record lost, doubled, reordered or changed, and no node panicked.** Runs that missed their last read, or did not finish, could not check every record.
**One regression was found, and is open:** [busy cores slow a move](bugs/busy-cores-slow-a-move.md). Mirrors have [open bugs](bugs/README.md) that these runs did not stage.

The binaries were release builds, and the disks' images were in memory. The runs had 4 to 12 of 32 cores, and 24 GB. The load average was between 70 and 225, partly since too many ran at once.
[The verdicts](results/speed-work-check/verdicts.txt) are listed by commit.

## Results

| commit | seed | scenarios | reproductions |
|---|---|---|---|
| `10668fd8` | 15175104 | Of 38, 33 passed, 4 failed and 1 was invalid | Of 103, 100 held, 1 was broken and 2 could not finish |
| `9977027f` | 15175104 | Of 22, 21 passed and 1 failed. Three of them migrate from `5c5b1b09` | The 26 about overload held |
| `bf444413` | 2929792 | Of the 50, at the first try: 39 passed, 5 failed, 2 were invalid, 3 had no verdict, and the control failed as it must. At a second try 8 of those 10 passed. The 7 added ones that were run passed | Of the 140, 134 held, 5 were broken and 1 could not finish. The 8 added ones held |

## What failed

| run | what was found | the cause |
|---|---|---|
| `cold-history`, `unsorted-disk-death` and `disk-moves-under-fire` on `10668fd8`, and the last on `9977027f` | The move of the flooded partition did not end within 60 s | **The regression.** Side by side with `3b39e540`, one move took 37 s against 8, 47 against 13, and over 60 against 41. In a quieter minute it took 3.7 against 7.0 |
| `disk-moves-under-fire` on `10668fd8` | In its last 40 s, writes to two sampled partitions waited up to 5 and 13 s, and one last read was not finished | Probably the runs' own memory limit, which was reached about then. Not traced |
| `journal-recycled` on `10668fd8` | After two of three brokers were wiped, a partition of 2 GB refused writes for over 50 s | Its repair ran at 18 MB/s, near the least rate, so probably the same regression. On `9977027f` it stalled for 12 s, and passed |
| `broker-death`, `disk-death`, `power-cut`, `large-batches-under-fire` and `sorting-power-cut` on `bf444413` | A last read was not finished within 15 s | Probably the load: for the first three, seven clusters shared four cores, and `3b39e540` beside them failed alike. Each passed once more with that seed on twelve cores |
| `billing-exactly-once` on `bf444413` | **Invalid:** too few commits | Probably the load, as [before](redesign-check.md). It passed at a second try |
| `disk-moves-under-fire`, `unsorted-disk-death` and `mix-billing` on `bf444413` | **No verdict** | The checker itself was killed at the runs' memory limit. The first two had already run out of time for a move. At a second try the last two passed |
| `disk-moves-under-fire` on `bf444413`, at that second try | The move did not end within 60 s | **The regression** |
| `journal-recycled` on `bf444413`, twice | **Invalid:** a disk reused no journal file within 90 s | Probably since a busy machine gathers the flood into large runs, which now stay in the journal. Not traced. So reuse under power cuts was last shown on `9977027f` |
| `describing_configs_holds_up_all_writes` and `many_segments_stall_the_disk` on `bf444413` | Writes waited 2.2 and 1.3 s, where 2 and 1 s are allowed | Probably the load. Side by side later, they waited 1.0 and 0.13 s, and on `3b39e540` 1.7 and 0.24 |
| `broker_does_not_describe_topic_defaults`, `version_1_certificates_are_refused`, `client_certificates_that_kafka_takes_are_refused` | Broken, as before | **Hawser still differs from Kafka there** |
| `one_broken_link_stops_a_coordinator` on `10668fd8` and `9977027f` | Its setup never ended | It needed one certain partition to pass to broker 3. As many do as before, but others. Its successor waits for any, and held |
| `record_contents_delete_other_topic` on `bf444413` | Its journal file was not reused | Its filler of 400 KB is now a large run, which keeps the file. With four of 100 KB it held |
| `platformatic_consumer_dies_at_a_change_of_leader` on `10668fd8` | It could not install its client | It has no network. With the client cached it held |
| The new `holes-old-disks` on `10668fd8` | **Invalid** | It restored one image twice, which left the disks empty. Corrected, it passed on `9977027f` |
| The new `mirror_under_faults` from Kafka, on `10668fd8` | 50 acknowledged records were not at their offsets in the copy, and 8 rows that were read differed from their acknowledgements | Outside the compacted topic the copy equalled Kafka's log, which so contradicted the same acknowledgements. Not traced further. With Kafka as the source, the script now judges by that log, and counts the others: 1 and 7 in the next two runs, which Kafka's log had at no offset |

On `f2528b53`, with twelve cores to themselves, `disk-moves-under-fire`, `journal-recycled` and `cold-history` passed with seed 2929792. An author ran those.
A second model read the changes to those two reproductions. They change only the setups, and each still asserts that its setup has taken effect.

## The changed tests and checks

| change | verdict |
|---|---|
| The simulator's exemption for a stand-in | **It hid something.** That a stand-in releases no holder was checked only at its election. With that guard taken out of the leader, all 690 stories passed. `17d6dc91` checks it throughout, and catches that |
| `a_plain_power_loss_skips_no_offset…` expects offset 9 | Rightly replaced: the unacknowledged record at 8 is now kept, and is read |
| The successors of `nor_for_one_that_is_lost…`, `more_keys_than_fit…`, `a_new_replica_that_has_been_a_holder_casts_doubt…` and `holders_that_kept_running…` | Stricter. Three had been expected to fail, and the old way of compacting is still tested on a full disk |
| The storage model makes a crash a power loss, after damage that it could not sync | Rightly replaced: the model undid its own damage. It no longer tries a plain crash at that moment |
| A read of an empty range is not checked | As strict, since it claims nothing. One with batches is still checked |
| A broker may exit on another cluster's disk | Rightly, and a story shows it. Any error is then accepted, not only that one |
| Retention allows a leap, after a disaster | Looser, for lateness only. The leap is what a broker itself reports, so one that overstated it would be excused, up to the run's length |
| Admin acknowledgements beside a second cluster | **Wider than needed:** the first cluster's go unchecked too, while any broker belongs to the second |
| Topics that are undone by consent | Rightly: only in the next state after that consent, and only if it does not descend from the last |
| Clients of a lost topic, and `Sim::leader` | As strict in effect. They apply to every seed, but a topic that is deleted unasked still fails the admin's check |
| `a_large_busy_replica_arrives…` | Looser on bytes under way, 55 MB for 16, which is the new window. Stricter on time |
| The pacer's `…is_soon_not_held_back` and `…takes_nothing_from_it` | **Looser:** they demanded no limit at all, and now demand a rate. Its other bounds are as strict or stricter |
| Preferred leaders, fingerprints, and the gaps in torture's `unclean` | Rightly replaced |

P79 promised a migration without copying. That runbook is gone, and the number now stands for mirrors.

## The added faults

Apply [additions.patch](results/speed-work-check/additions.patch) after [the earlier patches](redesign-check.md#the-patches).

| aimed at | faults, all under recorded load |
|---|---|
| Holes | Partitions of 300 to 860 KB batches beside small ones, through moves, retention, DeleteRecords, power cuts, lost indexes, rot, old and full disks, and random mixtures. A run is invalid unless a file has holes. Deleted topics left the disks in 65 s |
| Compaction | `compaction-sorted` with room for 40 keys |
| Mirrors | From Hawser and from Kafka, while nodes of both are killed and paused, and the copy's are wiped and its replicas move. Then a promotion, forced or not, a blackout, and a comparison of every record |

**Not run:** on `bf444413`, 25 of the 32 added scenarios: all of the earlier ones but `plain` and `migrate-crashed`, and `holes-relay`, `holes-damage` and `holes-old-disks`. Nor were the reproductions' controls, a migration from `ab53891`, a failover large enough to be sliced, a stand-in on real processes, or any run on a quiet machine.
