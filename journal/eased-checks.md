# A second reading of the checks that were eased or changed

Date: 2027-01-09. Status: current.

A fault test that fails may be replaced only by one as strict. This entry judges the checks that were eased before `f8a60b92`, and the existing tests that were changed from there to `843033d3`, and since ([to `f992b136`](#changed-since-843033d3), [and after](#changed-since-f992b136)).
The verdicts are model-labelled, by a model that wrote none of the changes. They come from reading the diffs and the bugs' files. Nothing was built or run, and no guard was taken out to try a test.

## Eased before `f8a60b92`

### Clients

| change | was the failing run traced? | verdict | what to do |
|---|---|---|---|
| `284451e9`, librdkafka's consumers get `metadata.recovery.strategy=none` | No stack was taken. A [separate script](bugs/librdkafka-reader-deadlocks-at-a-blackout.md) deadlocks the client with Kafka too, and not with the setting | The client's fault is shown, but not that these runs had it. **Too wide:** no librdkafka consumer in torture has the default, under any fault | Done in part: the stories that ride out one fault at a time have the default again, also for the transactional producer. The seeds and other stories keep the setting, and no reader with the default runs beside them |
| `de4c38f0`, Java's producer flushes before a commit | Its requests were not. Its log fits one path of the client, and [a forced pause](bugs/java-commits-before-its-last-records.md) gives the same log with Kafka | Likely, but its records were never checked, and a wrong answer of the broker was ruled out only by argument. Torture's producer sends offsets first, so neither commits straight after a `send` | Keep it: an unchanged client has since died in the same way with both brokers, and [its EndTxn left before the Produce](results/commit-race.txt) |
| `8b79842b`, the careless writer aborts at most twice running | No. [The history](bugs/careless-writer-aborts-for-30-seconds.md) does not say why it aborted, and the records were not checked | **Not justified.** The load was changed after a failure, and a late request no longer meets three chosen aborts | Done: the limit is gone, and a fourth writer must commit. An abort's cause is still not recorded |
| `bd542998`, Java's reader subscribes again | Yes, [by the client's log](bugs/java-consumer-loses-its-next-subscription.md). Kafka was not tried | Justified. It covers one message of one protocol, and the reads are checked as before | Keep it. `docs/compatibility.md` does not name this fault |
| `b7e49058`, sarama looks its coordinator up before it leaves | Only the commit's message tells: a right `NOT_COORDINATOR` failed the test | As strict about records. It would hide a wrong `NOT_COORDINATOR` that a lookup cures | Done: the lookup is gone, and that error passes only if the coordinator has moved |

### The simulator

| change | was the failing run traced? | verdict | what to do |
|---|---|---|---|
| `47567d18`, a second history is accepted and its disks are emptied | Seed 1531 was. For two others [the record](bugs/reckless-seeds-fail.md) says "probably" | The rule is justified: fewer than half of the brokers stored the change, and P83 has such a disk refused. But it goes by the brokers' own reports, and the wipe is booked even if the budget cannot afford it. The broker's return needs an operator, which is not among the listed exceptions | Open. Count by what the simulated disks hold. Assert that no client was told of the lost change's success |
| `47567d18`, the operator repeats a lost deletion | Yes, to a stall of the product | **Not justified:** it hid a bug. That has [since been fixed](bugs/lost-log-start-stops-uploads.md) | Done: `repeat_a_lost_deletion` is gone |
| `39a1eeed`, a siege's links are mended | Yes, seed 1000005400001570 | One partition rightly waits. **Too wide:** `clear_all` removes every obstacle for good, so the remaining demands meet no cut. It does so before any wait is seen | Done: only that leader's links open, after 5 s of a stall, and until the batch is copied. The status need only count some partition as offline or under min ISR |
| `9c7b9c96`, one more wait after a salvage | Yes, seed 1000005600004106 | Justified. It needs a salvage, and a disk that by the simulator's own account has gone back | Keep it |
| `ec1b8f63`, expiry may be late by a setback of the time | Yes, in two seeds, which were under a second late | The cause is justified, but **not the size.** The allowance is the product's own word, reaches a whole retention, and holds for the rest of the run, also for records written later | Done: it covers only records from before the setback, and lasts until the time has caught up. It is bounded by the run's age, not the backup's |

### Runs and scenarios

| what | verdict | what to do |
|---|---|---|
| CI's failure of `kafkajs_goes_on_after_it_has_given_up_on_a_record` | [The harness's pause](bugs/paused-broker-answers.md) now waits until it has taken effect. The test is unchanged, and as strict | Nothing |
| CI's failure of `a_mirror_ends_up_like_its_source_after_random_faults_at_both_sites` | [Traced in the copy's journal](bugs/copy-misses-a-purged-marker.md), and fixed in the product. The test is unchanged | Open. Three full runs on one commit are still owed |
| No campaign of 50,000 reckless seeds, and no hour of torture, has passed | Nothing was eased, but nothing is shown. A high load average is no trace | Open. Run both whole on one commit, and count each untraced failure as open |
| The checker's three scenarios of two restores | They pass [before the fix](results/check-of-ages-and-markers/verdicts.txt) too. In `two-restores-running` no broker restarts, which [the bug](bugs/second-restore-expires-records-early.md) needs. The others write between the backups, and those records' later stamps probably keep all that follows | Done: [`two-restores-idle`](results/scenarios-that-can-fail/two-restores-idle.json) [fails before the fix](results/scenarios-that-can-fail/verdicts.txt), with 8,193 records expired early, and passes after it. Only that one counts for this bug |
| `disks-fill-up` with tiering | The checker rightly called it invalid | Done: [a variant](results/scenarios-that-can-fail/disks-fill-up-without-a-store.json) closes the store during each flood, keeps the demand for refused writes, and passes |

## Changed since `f8a60b92`

No seed, deadline or load of torture or of the random runs was changed, and no stock client's setting. No earlier patch of the checker was changed, and two scripts of bugs got a new one.

### Not as strict

| change | what is lost | what to do |
|---|---|---|
| `a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator`, `a_new_leader_takes_its_first_write_but_no_late_one` and `a_new_coordinator_closes_no_connection_that_a_write_could_cross` | **The fault is softer.** The late request came on a connection that looked open. Now its client's socket is closed, or the check is gone. Behind a proxy that hides a closure, [KafkaJS's late request](bugs/closures-make-kafkajs-lose-records.md) and [a late commit of sarama or librdkafka](bugs/closures-drop-timely-commits.md) were kept out, and now get in (P21, P24). The old guard lost records in plain use, so the trade is defensible | Done: the old faults are back, and their stories [pass](bugs/proxy-answers-the-probe.md) |
| The operator consents to go on without emptied brokers: in `Ruin`, in reckless seeds, in the stories' `resume`, and in six stories by name | These ran unaided. The wait is [a fix's cost](bugs/late-mounts-fork-the-metadata.md). Since `a2c59a56` the first three check that half of the brokers have had a disk replaced, but at any time in the run | Done: a broker counts only while its copies of the metadata are gone. [Two histories look alike there](bugs/late-mounts-fork-the-metadata.md) |
| `a_user_can_neither_fence_anothers_producer_nor_use_up_its_sequence` | A thief's write under another's sequence was refused, and is now stored. The victim's offsets are checked more exactly. [The fix](bugs/retry-under-a-new-login-is-stored-twice.md) needs that | Done: [its remainder](bugs/no-login-fences-another.md) has expected failures |
| `only_a_new_producer_goes_on_once_every_replica_has_lost_its_page` | A live producer went on in a new epoch, and now gets `PRODUCER_FENCED`. It is stricter for P7 and P9, and looser for P1 and P8 | Open. Keep it, and name the case under P1 and P8 |
| The storage tests' `Rig::with` is at the oldest feature level, where it was at the newest | Every real disk now rises from 4 to 5, and of the storage tests only the golden one does. The two levels store the same otherwise | Done in part: one test cuts the power at each step of the rise. The crash model still sends no `SetLevel` |
| `a_voter_that_forgot_a_whole_term_does_not_help_to_lead_it_again` | Brokers forget only their witness, where they were wiped. It checks the same terms, but no longer with emptied brokers | Done: a second story wipes them, and the operator consents |
| `a_transaction_that_may_have_committed_a_purged_tombstone_waits_for_a_comparison` | It demanded a halt, and now only a wait. The halt is left to [tests of the whole mirror](bugs/copy-aborts-a-purged-tombstone.md), and no longer tried with each size of fetch | Open. Carry its four logs through the comparison |
| The simulator's probe | It reads the client's socket directly, so no cut or pause of the link delays it | Open. Send it as a packet |
| [The control of the script that hides a group](results/hidden-groups-control.patch) grants Describe on `*`, where it named both groups | The trigger and its verdict are unchanged. But the old control was a sound promotion that now is refused, and no script shows that cost | Open. Keep the old rights as a second control, with `--groups` |
| `writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move`, new since `f8a60b92` and narrowed by `cee854af` | It now takes two disks and over 1 MiB, as [the fix](bugs/hung-disk-fills-the-admission-window.md) does. It checks the next offset, where it read the records | Done: it reads them again |

### As strict, or stricter

| change | verdict |
|---|---|
| The metadata's model | Stricter: two excuses for emptied disks are gone |
| Min ISR during a move | The simulator demands more. The bound in the controller's random test follows it |
| `the_late_word_of_brokers_that_have_restarted_since_does_not_count` is no longer expected to fail | Stricter. It passes because a broker that is opening its disks takes back its word. The nonce rests on the story of a paused controller |
| `go_on_from_an_older_image` | Stricter: no operator helps. Its new allowance is for ten records that a client had deleted |
| `and_far_short_of_one_that_no_remaining_disk_has_stored`, `kafkajs_needs_only_one_try_to_send_its_offsets_at_a_coordinator_that_has_returned` | Stricter than the stories that they replace, which expected a collision and a closure |
| `a_members_late_commit_does_not_set_its_offset_back` | Another error, and the same offset. It speaks only for clients that repeat a commit |
| `the_next_controller_frees_no_name_that_cut_off_brokers_still_serve` | The creation now succeeds, since the abandoned one is dropped. The old topic must still not be served |
| The stories of hand-overs wait until the returned broker is ready. A story of two salvages lets the new question through | Only their staging has changed |
| Restores name a folder where two topics share a name. A mirror's reader may describe groups. The move to OAuth gives `ANONYMOUS` its rights first | Each is a new step that a fix asks of the operator. The same records are checked |
| [The script of a dropped history](results/dropped-history-needs-consent.patch) consents to its fork | The same verdict. It now waits for words that only the new build says, so only the unpatched script can fail on `f8a60b92` |
| Tests that are new since `f8a60b92`: a renewed chain may lack its top, backups wait for the brokers' signs, and the earlier release's receipt is touched | The first follows [a narrower fix](bugs/renewal-without-its-intermediate.md). The others change only the staging, though none of them now backs up a broker that has yet to sign |
| The simulator's `was_turned_off` | It also goes by a dropped folder. As before, it takes the metadata's word |
| Group lag, the console, the audit log, the lease's logins, tokens, offset fetches, profiles, a move's advice, the migration's fixtures and the upgrade to level 6 | They follow a fix or a new signature, and check as much or more |

### Promises

No numbered promise was weakened. P46 and P85 are stronger, and P85's new word "ordinary" is in the original promise.

| text | verdict |
|---|---|
| Controllers also wait if half of the brokers show empty disks | **A wider exception** to "unaided" in P13 and P14. The guarantees state it. The promises' list speaks only of brokers that are not back, and should name it. Done |
| `DeleteRecords` needs half of the brokers, and configs are described only once most have confirmed them | Costs in availability, which are stated |
| New limits in the guarantees: a late request behind a proxy, and a delayed batch under an earlier login | They breach P7, P9, P21 and P24. They are among the open bugs, but those promises and the README do not name them. Done: they now name what is left |
| The limit for a producer whose page is lost is gone | [A part of it](bugs/first-batch-without-a-trace-is-stored-again.md) is still open |
| Two skips can end at one offset | Narrower than before, and still a breach of P6. Its story no longer shows a collision, and none is expected to fail for it. Done: one is, and P6 names it |

## Changed since `843033d3`

These verdicts, and the marks "done" and "open" above, are as of `a86dd2ee`. No seed or deadline of torture was changed, and no stock client's setting.

### Not as strict

| change | what is lost | what to do |
|---|---|---|
| The simulator's transactional producer excuses `INVALID_TXN_STATE` if it looks like KafkaJS | **Too wide.** That error failed the run. Now it passes with no abort or move before it, and for keyed records. After a write the producer takes a new epoch, so no seed tries the documented abort and repeat | Done: only after an abort or a move, and for keyless writes. It takes the sequence back, and aborts |
| Four stories of KafkaJS demand that error for a timely write, where they demanded that it is taken | One was an expected failure, which passes because its assertion was turned round. [A visible error replaces a silent loss](bugs/concurrent-sends-of-kafkajs-fail-the-probe.md), so they are stricter for P7 and P21, and looser for P1 | Done: P1 names it, and the four old demands are back as [expected failures](bugs/kafkajs-is-refused-what-looks-late.md) |
| A rewind beside an open reader, and a standby's InitProducerId, are refused once | Both were taken at once, and [some admin clients repeat nothing](bugs/admin-client-must-repeat-a-change.md). A late InitProducerId no longer closes its connection, and its second try is tested only with the socket closed | Try two late ones behind a proxy |
| `lossy_link_fences_a_broker` has left CI | Its successor lasts 3 s where it lasted 120, and spares every new connection. So it tests [the fix's mechanism](bugs/lossy-link-fences-a-broker.md), and not the old fault, which passed three runs outside CI | Run the old script in CI, with losses in a fixed pattern |
| The seeded test of tiering waits for purges before it goes back to a backup | **Its timing was changed after [seed 7002 failed](store-ownership.md#checked).** No unfinished purge meets a return to a backup any more. It does check more purges, now in MinIO too | Done: [fixed](bugs/forgotten-purge-leaves-a-namesake.md), and the wait has moved to the end of the run |
| The new fault `LateMounts` is withheld until every broker is listed with a disk | **It was narrowed after three seeds failed by a bug of the product.** That [is fixed](bugs/backup-lists-a-founder-without-disks.md) | Done: the condition is gone |
| The seeded test of mirrors is rewritten | It adds Kafka, transactions, compaction and wiped disks. But a whole site crashes at one step in 30, where it did at up to one in five, and no site has just one broker | Done: a whole Hawser site crashes at one step in five, and every third seed has sites of one broker |
| Two stories of the coordinators' budget allow half as many ids again after a failover | They allowed none. Dormant ids explain a third more, and a forgotten count would still fail | Keep them |
| `many_configs_are_changed_in_slices` first lets 3 s pass | It no longer changes configs just after a pause. It checks the same slices | Keep it |

### As strict, or stricter

| change | verdict |
|---|---|
| Expected failures that must now pass: hung disks, idle ids, repairs to an unreachable broker, a held-up deletion, three late requests behind a proxy, the unclean election's plan, an unstored log start, a lost topic's uploads, a lower hole, a torn transaction in other partitions, strangers, and kafka-python 2 at a returned coordinator | Stricter. Each keeps its fault, or has a harder one |
| `a_mass_outage_is_repaired_unaided_and_starts_no_storm` | Its predecessor demanded [the bug](bugs/mass-outage-is-never-repaired.md). Its bound is loose: 1,024 of 1,200 partitions may move at once |
| Reckless seeds add late mounts, stray consents and a paused controller | Stricter. But every such seed now draws another run, so a pass of [one that failed](bugs/reckless-seeds-fail.md) shows no fix |
| Stories of log starts wait for the announcement, those of full disks use up the spare space, and one of a move does not await its answer | Their staging follows a fix, and they check the same |
| A simulated client need not finish if its topic's id has gone to another name | Justified: [a traced seed](bugs/reckless-seeds-fail.md) showed that the old excuse for a lost topic went by the id alone |
| A story demands an unmarked transaction's true outcome, and a waiting status must exit with 3 | They demanded "unknown" and 1. The first is stricter, and the second as strict |
| A restore lists three histories where it listed two, and the earlier release's signs are touched too | The same records are checked. The third history is [a stated cost](bugs/restore-takes-a-rehearsals-history.md) |
| The test of a probe with nothing behind it, and the script of a deletion without controllers, are gone | The first went with its code. A story checks the second |
| [The script of a lost log start](results/lost-log-start-needs-the-old-release.patch) has `f8a60b92` set the scene | The same verdict, and it is recorded to fail on that release |
| [The checker of a mirror from Kafka](results/retried-timestamps.patch) takes the timestamp that was sent, if Kafka answers with an append time | Justified, and [traced in Kafka's logs](bugs/kafkas-acknowledgements-differ-from-the-copy.md). Timestamps are still compared |
| The hostile tests' super user, the planted late end, the long move's disk, the outcomes' strides, a reversal's digests, a seed of the migration's fuzzing, and the golden files of level 5 | They follow a fix, and check as much or more. Level 4's files are unchanged |

### Promises

| text | verdict |
|---|---|
| P32 no longer says that what is due goes within seconds, P56 that a late mount is never overwritten, or P109 that a restore shows no part of a torn transaction | **Weaker.** They took the outside checker's narrower words. Put the sentences back. Done |
| P44 and the README no longer name [the open node with empty disks](bugs/open-node-without-metadata-serves-strangers.md) | Its test is still expected to fail. So are those of [a readable password](bugs/mirrors-secrets-are-readable-without-a-node-secret.md) and [a forgotten outcome](bugs/known-outcome-is-listed-as-unknown.md), which left the README too. Name them again. Done |
| P20, P23, P37 and P56 lose a condition, P63 and P80 change places, and P117 to P139 are new | Stronger |
| P1, P6, P18, P21, P36, P37, P44, P48, P49, P56 and P108 have new exceptions | They admit known limits, and are no fixes. The argument for each "cannot be kept" was not judged here |
| Retention needs half of the brokers, and a move that full disks cannot store times out | Costs in availability, which are stated |
| A cluster deletes no object if half of its brokers run on copies, where it took most. A new disk path or host counts as a copy | **A wider exception** to P108, which only the page on tiering states |
| New steps for the operator: restarts after `helm upgrade`, a node secret for a mirror's password, and repeating a refused DeleteTopics | Each is a fix's stated cost |

## Changed since `f992b136`

These verdicts are as of `f6e93a58`. They are model-labelled, by a model that wrote none of the changes, and come from reading alone. No seed or deadline of torture was changed.

### Not as strict

| change | what is lost | what to do |
|---|---|---|
| `has_lost_its_copies` also counts brokers that are listed without disks | **The simulated operator consents in more cases, after [a seed failed](bugs/reckless-seeds-fail.md).** That seed was traced to a right wait. But a broker that registered with no open disk now counts as emptied whatever its bays hold, so a needless wait for it passes | Open: for such a broker, go by which bays were wiped |
| The seeded test of tiering awaits purges only at its end | It excuses every folder that existed at the last return to a backup, and every seed has such a return. A purge that never comes before it now passes. Later purges are newly checked, and [an unfinished one meets a return](bugs/forgotten-purge-leaves-a-namesake.md) again | Done: even seeds wait before the return too |
| A late EndTxn of version 1, on a connection that stays open, gets an error where the story demanded a closure | The story now also checks that nothing was committed. But [the ninth copy is taken](bugs/kafka-python-2-hangs-at-a-new-coordinator.md), which is a new limit of P21 and P119, and no story sends over three late ones | Done: `nine_late_copies_of_an_end_on_one_open_connection_are_kept_out` is expected to fail |
| `a_record_that_the_other_site_lacks_counts_only_if_a_later_one_is_the_same` became `..._only_up_to_the_last_batch_that_it_copied` | Five of its six cases are kept, and each is now read in pieces of several sizes. The sixth demanded [the bug](bugs/reversal-trusts-a-repeated-last-record.md), and is turned round. So it is stricter about losses, and allows more needless listings, which is a stated cost | Keep it |
| The seeded test of mirrors has rights, quotas, sites of one broker and more crashes | Stricter in faults and checks. A move has up to a fifth fewer actions on records and offsets, and every seed draws another run | Keep it |

### As strict, or stricter

| change | verdict |
|---|---|
| `writes_go_on_although_each_broker_has_lost_its_link_to_another_controller` became the script `no_controller_reaches_every_broker` | It has the same cuts and the same 30 s and 60 s, must now pass, and also demands writes and restarts. It polls the ISR, where the story saw every step. It needs root, and no seed tries [the cure](tunnels.md) |
| `an_outcome_is_known_however_many_transactions_have_followed` became two tests | Stricter. `..._elsewhere` is the old case, and must now pass. `..._in_its_partition` is a harder one that is expected to fail |
| `a_repeated_last_record_vouches_for_no_new_one` must now pass | It keeps its records, but gives them timestamps that go back, which the fix needs. The case without that is [still expected to fail](bugs/reversal-misses-a-fork-at-a-start.md) |
| `a_revoked_right_stays_away_from_a_copy_whose_source_is_restored` must now pass | It looks once, where it watched until a timeout, but only after a later revocation has arrived. It adds a denial and a quota |
| The test of a fenced epoch under an old login passes with a closed connection | Its old rows are still expected to fail, under another name |
| `may_lack` excuses records before a log start that lies inside their batch. The check of expiry keeps its allowance for a setback once the last record has gone | Justified by [traced seeds](bugs/reckless-seeds-fail.md). The first excuses only deleted records, and the second allows what it allowed a moment earlier |
| The simulated transactor excuses `INVALID_TXN_STATE` only after an abort or a move, and for keyless writes | Stricter. Any earlier move still counts, however long ago |
| `a_save_that_does_not_fit` saves 32 MiB where it saved 100 kB | The same check. A new test demands that 100 kB are saved from the reserve |
| Expected failures that must now pass: a founder's unmounted disks, a broker left behind with most others, an old retry's append time, and a client id that is not UTF-8 | Stricter. Each keeps its fault |
| `LateMounts` is never withheld, sarama and KafkaJS keep their default retries in the long-lived test, and librdkafka its default recovery under single faults | Stricter |
| The story of a hung disk compares the log's contents, where it compared one offset | Stricter |
| The test of a write's screen has a lease, tests of slices and of the quorum share helpers, one of compaction has moved, and the golden files of level 5 | They check the same. Level 4's files are unchanged |
| The check of truncations goes by a tiered log's local start, as that of trims does | Justified by [a traced seed](bugs/reckless-seeds-fail.md). It excuses only records that are in the object store, and nothing changes for other topics |
| On a branch that restored controllers follow unaware, a tiered log's published start counts | As strict: that start must be justified by retention or a deletion, like any other |
| `a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later` demands the key's earlier value | Stricter. It demanded half of a torn transaction. Where compaction came first, a story now demands that the operator decides |
| A broker without token keys, and an election after forgotten uploads, must now pass | Stricter, with the same faults. The election's test also writes on |
| The test of a topic that becomes compacted on a full disk has a twin of 40 segments that passes | The old one keeps its two segments, and is still expected to fail |
| The crash model knows a log's states amid a write, and allows a damaged end in two more cases | **Eased after seeds failed,** and justified by [their traces](bugs/crash-model-fails-on-a-full-corrupt-disk.md). Each new excuse takes corruption, so a plain power cut may still not pass for damage. The excuse for a torn write does not check that the corruption hit the end mark |
| The test of a second restore also compares producer ids, and an expected failure under a new login names its offset | Stricter |
