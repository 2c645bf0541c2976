# The fixes to salvages and hand-overs, checked from outside

2027-01-08. Current.

After `e9af6e4a` came fixes to salvages, gaps, full disks, restores and mirrors, a new hand-over of leaders, failovers out of turn, and reading ahead from the store.
A model that wrote none of that code updated [the promises](../docs/internals/promises.md), ran [the outside checker and the reproductions](../docs/internals/checks.md#the-outside-checker), added faults, and read the tests that had changed. The causes and verdicts below are model-labelled.

**But for the control, no run found a record lost, doubled, reordered or changed, and no node panicked. Yet the checker has held in full on only one new seed of three:**
on the other two, five runs failed on an overloaded machine, and time ran out. The [open bugs](bugs/README.md#open) were not staged. No run here would have found [the lost marker](bugs/copy-misses-a-lost-marker.md), whose fix is all that separates the code of `92ceed2c` from `dfd55278`. `fded8bc3` then changed only how a salvage counts ages.

The binaries were release builds, and the disks' images were in memory. The runs shared 16 of 32 cores with other work, mostly at a load average of 140 to 360. [The verdicts](results/check-of-salvages-and-hand-overs/verdicts.txt) are listed by commit.

## Results

| commit | seed | the checker's 50 scenarios | added ones | the 149 reproductions |
|---|---|---|---|---|
| `2cf8a92d` | 50110187 | The 33 that [the previous check](tiering-and-release-check.md) left out passed | 15 passed, 1 was invalid | The 108 that ran held |
| `dfd55278` | 133085871 | All 50 passed | All 8 new ones passed | All held |
| `dfd55278` | 828996858 | Of 11, 8 passed, 2 failed and 1 was invalid | | |
| `dfd55278` | 602636331 | Of 11, 9 passed and 2 were invalid | | |
| `92ceed2c` | 133085871 | | Of 12, 11 passed and 1 failed | All held |
| `92ceed2c` | 828996858 | 20 more passed | | |
| `fded8bc3` | 828996858 | 12 more passed | | The 18 of metadata and expiry held |
| `fded8bc3` | 602636331 | 4 more passed | 1 passed | |

The control counts as passed, since it failed as it must. The 11 are those nearest to storage, the write path and copying. The runs that traced failures are not counted here.

## What failed

The five on `dfd55278` all ended within four minutes, while eight scenarios and a release build shared the cores. The checker's own choice of parallelism was at fault there. They count all the same.
To trace them, each was run again on `92ceed2c`, where all five passed, and some beside `e9af6e4a`.

| run | what was found | the cause |
|---|---|---|
| `unsorted-disk-death`, 828996858 | The second last read of the flooded partition did not end in 15 s. The first had ended in 13.8 s, with every record | Probably the load: the slow run had stored 842 MB, against 365 on the first seed. With a flood as long, `92ceed2c` read everything in 2.6 to 4.6 s, and `e9af6e4a` in 2.4 to 4.1 s |
| `cold-history`, 828996858 | `hawser verify` did not end in 90 s. The leaders then had every record, and the other copies went unread | Probably the load. It took 29 and 12 s on the other seeds. Side by side, it took 15 s, and 14 s on `e9af6e4a` |
| `billing-exactly-once`, both seeds | **Invalid:** 241 and 228 tellers' commits of the 300 needed. The second also billed only 184 times of 200 | Probably the load. Side by side there were 310, and 265 on `e9af6e4a`, which was invalid too |
| `late-requests`, 602636331 | **Invalid:** 455 commits of 500 | Probably the load. Side by side there were 2,043, and 2,750 on `e9af6e4a` |
| `wide-steps` on `92ceed2c` | `hawser verify` of 800 partitions did not end in 90 s. The leaders then had every record | Not traced. It failed alike [before](tiering-and-release-check.md#what-failed), since it asks a busy broker about one partition after another |
| The new `gaps-on-a-full-disk` on `2cf8a92d` | **Invalid** | Its own fault: it listed a file that the running broker then deleted. The step now tries again |

**A cost that no check demands.** In those two runs of billing, writes stalled for 17 and 11 s, where the others stalled for 3 to 5 s. Each came after two brokers had been struck, and ended as a replica caught up.
Since `9a5dc825` all copying gives way when cores are scarce, even the copying that writes wait for. That is the suspect, but one pair of runs side by side did not show it: 3.0 s, and 2.8 s on `e9af6e4a`.

## The changed tests and checks

These are the changes from `e9af6e4a` to `fded8bc3`, but for new tests, golden files and signatures. They were read, and no guard was taken out to try them. Of the fuzzers and most benchmarks, only the assertions were read.
**No check of a record or an answer was loosened.**

| change | verdict |
|---|---|
| Five tests that had been expected to fail: two of gaps, a salvage, two histories and a torn transaction | Stricter |
| The metadata's model, `twin.rs`, and the story of a large failover | Stricter. The model allows a fork beside two restored disks, which it could not stage before |
| `a_disk_can_be_opened_while_the_controllers_wait_for_it` | Rightly changed: the controllers now wait for both disks. It checks the same records |
| A pause waits until it has taken effect. `corrupt.rs` puts back only the files that it spoiled. Torture asks for histories | As strict |
| The careless writer commits after two aborts | The check is the same. The load is milder: it never aborts three times running |
| `sharing.rs` waits 30 ticks for 10 | Only while it fills the disks, which now rest for 20. The time to free them is unchanged |
| `db0e7532`, a batch's age counts from its append | Looser by the wait for a disk, and rightly. It takes the log's end from the broker itself |
| `6ec4c8e1`, a generation dates from its request | Looser by that request's retries, only for a group that may have expired, and rightly |
| `9342d096`, a stand-in's election | Looser, and rightly: only a holder without the last commit may go, and one must stay |
| `ec1b8f63`, expiry after restored controllers set the time back | **Looser** by the setback, up to a whole retention. Early expiry is checked as before |
| `39a1eeed`, a siege | **Wider than needed.** One partition rightly waits for a link, but all links are then mended, so the siege's other demands meet no cut |
| `3eb901ee`, `fae7c56f` and `6d8637f2`, the operator goes on without a dead disk | **It helps more, since Hawser waits more:** also where the controllers have only restarted, if a broker was emptied. The step is narrow. The manual and the promises now state that wait |
| `9c7b9c96`, a restored replica counts as unheard | **Looser:** it excuses one more wait after a salvage |
| `f2a5f8aa` and `218b7692`, a stopped voter and an undone topic | Rightly changed. Both are steps of the operator or a client, in disasters |
| `18b1897d`, the backfill benchmark | It now skips every failed look, not only the dead broker's. Its figures do not compare with earlier ones |

P21, P28, P83, P87, P99, P109 and P114 now name cases in which they are not kept, from the manual and the bugs' files.

## The added faults

Apply [additions.patch](results/check-of-salvages-and-hand-overs/additions.patch) after [the earlier patches](tiering-and-release-check.md#the-added-faults).

| aimed at | faults, all under recorded load |
|---|---|
| Gaps | A full disk is damaged while it is read, and loses power, three times. After its repair, both other copies are wiped |
| Hovering | Disks fill about ten times each, through power cuts |
| Hand-overs | Hundreds in a run, alone, and then beside stops, pauses, cuts and a blackout |
| Failovers out of turn | 200 partitions fall idle behind 8,000 others, and are written as a broker dies. Once the controller dies too |
| The write path | 280 producers make brokers collect requests. The power fails, and one copy is left |
| Heads | A tiered topic's config and leaders keep changing, while the store and the power fail. A new cluster restores it, and must show the same committed records |
| Reading ahead | Replays and seeks through a 16 MiB cache, while the store fails and leaders change |

No run proves that a partition was reviewed out of turn. None has gaps enough to punch holes without a checkpoint.

**Not run:** with 828996858, `mix-defaults`, `mix-deleting`, `mix-groups`, `mix-relay`, `relay-sorting`, `retry-storm` and `sorting-power-cut`. With 602636331, 35 scenarios. On any commit, 34 of the 44 earlier additions. Nor were the reproductions' controls, a migration from `ab53891`, S3, or any run on a quiet machine.
`settings-under-fire`, which failed in the previous check, was not run again.

## An hour of torture

This run was not the checker's. `torture run --seed 840402 --rounds 235 --variety tiered-mirrored` ran the broker of `6d8637f2` for 72 minutes, mostly at a load average of 100 to 300.
It had 3,022 faults, 3,627 moves and 4.6 million acknowledgements. **It failed two checks, both about readers.** No record was lost or doubled, and no reader skipped one.

| what failed | what its history shows |
|---|---|
| One librdkafka consumer read nothing after 19 minutes | [It stopped at a blackout](bugs/librdkafka-reader-deadlocks-at-a-blackout.md) |
| librdkafka's group reported four errors | It could not fetch its offsets, for a broken connection or a timeout |
| A Java group lacked the end of one partition | It had just been assigned that again. After the errors above, the run did not wait for readers |

| median in each quarter of an hour | memory, MB | open files |
|---|---|---|
| the source's brokers | 87, 109, 95, 113 | 136, 138, 133, 133 |
| the second site's brokers | **81, 103, 116, 122** | 76, 74, 74, 76 |
| controllers | 34 to 37 | 41 to 45 |

The second site's growth is [probably that of its comparisons' reads](bugs/second-sites-memory-grows.md). Nodes restarted all the time, so this run could not show a slow leak.
