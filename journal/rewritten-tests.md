# A second reading of the rewritten tests

Date: 2027-01-08. Status: current.

**Problem.** The redesigns of recovery, storage and the produce path removed 191 of the 1,994 test names of `5c5b1b09`, and changed many more tests. Whoever rewrites a test to fit their code can loosen it unawares.
So a model that wrote none of that code compared the names, the stories, and the checks of the simulator, the model check, torture and the storage model. The verdicts are model-labelled.
Unit tests of deleted mechanisms and of feature level 2 were judged by their names alone.

## What went

| tests | successors | what is no longer as strict, and why |
|---|---|---|
| `late_holders`: 15 stories of an unordered skip | `late_holders`, which demands the wait | Two histories are never joined, so no election ranks them. An operator chooses one |
| Restored and emptied controllers that went on unaided or skipped | The same files, `histories` and `resuming` | They wait, and need `controller recover` or `resume`. Removing an absent holder no longer keeps its offsets from being used again: only `resume --restored` does. A second cluster can still be founded with an emptied broker, and one command gives it up |
| Restarts and blackouts with a dead or emptied holder | The same files | One `resume`, in place of a skip |
| `a_new_replica_that_has_been_a_holder_casts_doubt_…` | Itself, expected to fail, and `…_shows_up_those_…` | Offsets are used again unless that replica's disk had noted a later commit. It has with three lost records, and has not with two. Only an operator may skip |
| `skipped_transactions`: 47 stories | `partition_losses` and `coordinator_losses` | An operator decides, and producers are fenced even if nothing of theirs was lost. The number of other partitions is not varied, since the bound of 32 is gone |
| A batch that was sent again into a torn transaction | `torn_transactions` | It is refused |
| "Refuse once, believe the repeat", and kafka-python's invented node ids | `late_requests`, `aiokafka` and `kafka_python` | Connections are closed. Two stories of kafka-python 2 that passed are now expected to fail |
| A refused connection proved a death | `access` and `namesakes` | A revocation or a name waits for the lease, and for half of the brokers |
| Storage at feature level 2, and its `standby`, `durable` and `emergency` files | `table`, `reuse` and the migration's tests | A file system that gives no freed byte back is not freed. No test adopts an epoch or compacts behind a write that exceeds its credit |
| `no_partition_starts_out_on_failed_disks_alone` | Itself | A dead broker is no longer the only sound one, since no topic could then be created |
| Random runs: a restore under `comparison_wait` | `resuming` | That setting is the operator's word that no disk is restored |
| Torture: no operator | | It runs `resume --empty-disks` after a wipe and two brokers' restarts, though a third may have kept running. The simulator judges that exactly |

Two changed checks are as strict as the promises. A new holder may have gaps below the committed log start, which is itself checked against retention and deletions.
A follower's log start does not count as told, since only a leader's may never go back.

## What was restored

| | result |
|---|---|
| A late holder returns after an ordered skip, with writes, a commit and `DeleteRecords` since. Or its history is chosen | passes |
| A new replica tells of a commit only after the election. `skips` had come to start it first | passes: it keeps its records, and its move is reported as stalled. The offsets are used again |
| A partition is added before the loss, a marker is slow or reaches nobody, and a v2 producer works elsewhere | passes |
| A deleted topic's leader is cut off from its followers too | passes |
| `mending` accepted a loss if the controller said that it must, and `branches` had dropped an audit | both pass as they were |
| A story's `resume` may force no partition that should heal unaided | passes |
| Ordinary seeds may lose no decision when every broker's disks have the metadata. A ruin gets `resume` only if a holder was emptied | 700 seeds pass, 80 of them with such a set-back |
| Torture counted the first start as a restart, so one wipe brought the operator. So did two wipes beside a running replica, in their story | its 13 stories with a wipe or a removal pass without that help |
| [A crash forgets a reported gap](bugs/gap-is-forgotten-before-its-checkpoint.md), and [thousands of gaps keep a disk full](bugs/gaps-keep-a-disk-full.md) | both still fail, and are open again |

## The planted bugs that were fitted to the new source

All ten were built into one copy of `3518ea6d`, each behind an environment variable, to spare nine builds. With none set, the 300 seeds and the stories that were run pass.

| caught by | |
|---|---|
| a seed, the lowest in brackets | `journal-without-sync` (0), `keep-no-metadata-on-disks` (9), `elect-without-every-holder` (16), `write-without-enlisting` (16), `resume-without-a-skip` (24), `write-on-any-connection` (194), `rot-taken-for-a-torn-tail` (235) |
| stories, and none of 300 seeds | `attach-a-disk-unjudged` (`salvage`), `end-a-move-unasked` (`last_holder`), `delete-without-comparing` (`resuming`) |
