# The redesign of recovery, checked from outside

2027-01-08. [A later check](speed-work-check.md) has the latest result.

Elections, the controllers' recovery, the lease, the journal, space grants, transactions after a loss and the produce path were all redesigned after `5c5b1b09`.
A model that wrote none of that code ran [the outside checker and the reproductions](../docs/internals/checks.md#the-outside-checker) on it, and added faults. The causes below are model-labelled, from the logs.

**Outside the control and the losses that an operator accepted, no run lost, doubled, reordered or changed a record, no offset jumped, and no node panicked.** Two runs of `mix-relay` ended with partitions offline, and one other could not finish a read, so those could not check every record.

The disks' images were in memory. The runs had between 4 and 21 of 32 cores, which builds and other tests shared: the load average was between 48 and 292. The binaries were built at `opt-level=2` without LTO.
[The verdicts](results/redesign-check/verdicts.txt) are listed with their commits and load averages.

## Results

| commit | seed | the checker's 50 scenarios | new scenarios | the 140 reproductions |
|---|---|---|---|---|
| `437c2270`, `b40f4cef`, `e77af40c` and `3518ea6d`, each a part | 381593741 | 47 passed, 2 failed, and the control failed as it must | Of 29 runs, 26 passed and 3 failed | 135 held and 4 were broken. One was run only with its patch, and held |
| `bae26e15` | 816025256 | Of 11, 10 passed and 1 was invalid | | The 39 controls about elections, the metadata, damage and guesses held |
| `347d2162` | 427510693 | 47 passed, 1 failed, 1 was invalid, and the control failed: 5,963,918 acknowledged records and 765 faults | All 27 passed | 134 held, 5 were broken, and 1 could not finish |
| `0d3eb586` | 564994499 | 49 passed, `mix-relay` with its patch, and the control failed | 26 passed and 1 failed | The 61 that were run held, as did the two that the load had broken |
| `3e0da1dd` | 884594055 | Of 21, 18 passed, 1 was invalid, the patched `mix-relay` failed, and the control failed | Of 11, 10 passed and 1 was invalid | The same 61 held |

On `b40f4cef` and `0d3eb586`, `hawser demo` found each of 201,672 and 208,259 scans exactly once.
On `5fa3a335` and `0d3eb586`, the README's `speed fleet --systems hawser --rate 60000` passed its check of every event, with a p99 of 91 and 88 ms.

## What failed

| run | what was found | the cause |
|---|---|---|
| `mix-relay` on `e77af40c` and `347d2162`: two seeds of three | 29 and 31 partitions stayed offline. The status named `hawser resume --without` | **The checker's setup.** In a blackout it put back an image from before that disk's last wipe, which is another disk. A holder's own disk was then not back, which may need an operator, and the checker never gives that command. `former-disk` has just those steps: unaided, it is stuck on `5c5b1b09` too |
| `sorting-power-cut` on `e77af40c` | **Invalid,** since a disk was not sorting. The flooded partition was also not read to its end within 15 s | Probably the load, of 247. With that seed it was invalid in four more runs, and in all three of `5c5b1b09` beside them. Those read everything |
| The patched `mix-relay` on `3e0da1dd` | `hawser disk open` got no answer, which ended the faults. The final reads found nothing wrong. A controller was said to have exited | **The checker's own faults.** It had cut that broker off from all clients, its own command line included. It had also killed that controller and never started it, probably since its process id had been reused |
| `sorting-power-cut` on `3e0da1dd` | **Invalid** again | Probably the load. It passed on `347d2162` and `0d3eb586` |
| `journal-recycled` on `347d2162` | **Invalid:** two disks reused no journal file within 90 s | Probably the load, as [before](past-verification.md) |
| `billing-exactly-once` on `bae26e15` | **Invalid:** 216 commits of the 300 that it needs | Probably the load, of 197. Not traced |
| `describing_configs_holds_up_all_writes` on `3518ea6d` | A write waited 2.9 s, where 2 s are allowed | Probably the load, of 210. Side by side at 140, it was 1.6 s there and 1.3 s on `5c5b1b09` |
| `expiring_transactions_exhaust_memory` and `many_segments_stall_the_disk` on `347d2162` | Writes waited 17.5 and 2.7 s, where 5 and 1 s are allowed. In the first, running brokers were fenced | Probably the load, of 280. On four cores apart from the other runs, `0d3eb586` took 0.7 and 0.25 s, and `5c5b1b09` 0.3 and 0.4 s |
| `moving_replicas_between_disks_hangs_controllers` | It could not create its topic | **Its setup:** a request now adds at most 10,000 partitions. With its patch it held twice |
| `broker_does_not_describe_topic_defaults`, `version_1_certificates_are_refused`, `client_certificates_that_kafka_takes_are_refused` | Broken in both passes | **Hawser still differs from Kafka there** |
| The new `metadata-copies`, twice | A broker reported corruption that the checker did not expect | The new step's own fault: it had deleted that copy without saying so. The first correction was made to the wrong step |
| The new `half-die-in-turn` | The third dead broker of six was not rebuilt | Repair waits while over a third of the brokers are down, as on `5c5b1b09`. P49 makes no such exception, and the manual did not mention it. The scenario now drains that broker |
| The new `late-broker` on `3e0da1dd` | **Invalid:** an admin request timed out before the first fault | The machine's wall clock jumped by 47 s just then, as the runs beside it show |
| The new `mix-small-disks` on `0d3eb586` | The ISRs never stayed full, and 3,340 writes were unanswered at the end | Its flood retained more than a disk holds, and was never ended. Retention kept freeing space. But **each disk swung between full and free, and nearly all 138 partitions changed leader every few seconds** |

## Whether a pass means what it did

The logs show that damage is still felt in `bad-sectors`, `bit-rot`, and the scripts that flip bits or blank or cut the journal. The scripts that hold by refusing a write have controls that demand one, and those held. Three held for less than their names say:

- `disk_opened_after_salvage_loses_topics` held on `437c2270` only by its fallback, which gives the controllers their disks back. While they waited for unmounted disks, `hawser disk open --broker` called running brokers down. That **was a bug, and is fixed:** on `347d2162` the disks open, and no fallback is needed.
- In `deleted_user_works_behind_a_rejecting_firewall` the deletion times out, since most brokers are cut off, so the user reads on. The new `revocations_under_faults` covers deletions that are acknowledged.
- `refused_admin_requests_stop_writes` gets no answer to any of its requests, on `5c5b1b09` as well.

`journal-recycled` stalled for 10 s after two of its three brokers were wiped, and an author saw 47 s. Its flooded partition takes no write until a second replica has been copied, so the stall probably grows with the flood's length and the load.

## The patches

Apply them in this order, with `patch -p1`, to a copy of the checker and the reproductions.

[setups.patch](results/redesign-check/setups.patch) grows that topic to the same 30,000 partitions in three requests. It also has the checker run `hawser resume --without`, but only after a blackout in which it put back a former disk, while all brokers run and the status names that disk.
Two patches by the authors were read, run and found as strict: [one asserts that a journal file is reused](results/recovery-table/record_contents_delete_other_topic.patch), and [one keeps a repair inside the time that is measured](results/checkpoints_starve_a_repair.patch).

[additions.patch](results/redesign-check/additions.patch) has the new faults:

| aimed at | faults, all under recorded load |
|---|---|
| Restarts | A late broker or late controllers, `resume` without the leader or with one broker of three, nodes with both roles |
| Controllers | The disaster runbook, emptied and restored controllers in blackouts, restarts beside dead brokers |
| Storage | Deleted, garbled and hung copies of the metadata; deleted outlines, indexes and reserves; 24 power cuts in a row; disks that another program fills, the controllers' too |
| The lease | Brokers cut off or paused beyond it while topics are re-created. In `revocations_under_faults`, users are deleted behind dropped packets, resets and pauses |
| Transactions | In `transactions_after_a_loss`, librdkafka's producers run through `resume --restored`, which hits their topic, their coordinators or both. About 30 lines are then in doubt, and are decided by the runbook |
| Producing | Retries through failovers while the topic's codec changes |
| The migration | From `ab53891` and `5c5b1b09`, each stopped, crashed amid moves, and degraded and damaged. The crashed one's migration is itself killed and loses power. `HAWSER` names the old binary, and `HAWSER_NEXT` the new |

**Not run:** the other reproductions' controls, TLS under faults, a migration with logins under load, `elect-unclean` under load, and any run on a quiet machine or of an hour's length.
