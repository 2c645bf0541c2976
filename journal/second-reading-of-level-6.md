# A second reading of the tests that changed with feature level 6, and an upgrade by the manual

Date: 2027-01-10. Status: current.

This judges the existing tests, simulator checks and simulated operator steps that changed from `ea781db6` to `3276b305`, and the patches of outside checks that came with them.
The verdicts are model-labelled, by a model that wrote none of the changes. They come from reading the diffs and the bugs' files. No test was run, and no guard was taken out to try one.

## Weaker

None of these eases a check for lost or repeated records.

| test or check | how |
|---|---|
| The simulator's `may_need_an_operator` | It excuses one more wait: a tampered disk now counts as gone back if its log ends before its longest, not only before its committed end. Only after a salvage. The reason holds, but the excuse also covers a lost tail that nobody had acknowledged |
| `a_clone_of_a_whole_machine_deletes_no_object_while_its_original_is_stopped` | The expected failure passes because its setup now changes the boot id. Its former setup, a clone in the same boot, is [still not found out](bugs/clone-owns-the-store-of-a-stopped-cluster.md). That has no test now, and its entry counts as fixed |
| `kafka_python_2_commits_by_repeating_although_two_transactions_have_spanned_a_move` | Deleted with no successor. What it showed to work now hangs, on purpose: the repeats could commit half of a transaction. The changelog says so |
| `a_standby_takes_over_on_a_connection_that_is_older_than_the_running_producers`, `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` | The repeat comes after 300 ms and 100 ms, where it came at once. A quicker one is no longer tried, and KafkaJS's backoff is jittered around 300 ms |
| `records_that_expired_before_they_were_copied_…` | It waits for a metric that it used to read at once. Harmless |

One new check is weaker than it looks. "A second cluster was founded unasked" is off from a seed's first disaster on, since the simulated operator then runs `init` at every start of a controller.
That is as harsh as before, but only the stories try a disaster without `init`.

## Changed with the intended behaviour

| tests | what changed |
|---|---|
| Two `standing_consent` tests (deleted), `one_dead_broker_holds_up_no_partition_…` and `a_repair_that_lost_decisions_had_only_begun_needs_no_operator` (renamed), three more stories, the seeds' settings | `comparison_wait` is gone. Where it was needed, `resume --without` takes its place, and the records are checked as before |
| `a_deletion_of_records_that_no_disk_can_store_…`, `a_log_start_waits_for_half_of_the_brokers_…` (renamed), `a_full_disk_is_freed_of_expired_records_although_their_partition_is_offline` (five brokers, not three) | A full disk waits for half of the brokers too. So the one running broker of three is no longer freed |
| Every test that starts a cluster on empty disks, or a second one by mistake | It gives the order to found one |
| Every unclean election, and `mirror reverse --accept-loss` | A plan comes first. The refusal without one is tested |
| `late_requests`, `nine_late_copies_of_an_end_…`, `a_user_can_neither_fence_anothers_producer_…`, the tests of `ownership` | A closure or another code takes the place of the old refusal. The stored outcome is asserted as before. A reader's commit now carries a leader epoch, and a story's one-shot connection counts as greeted |
| `kafka_python_2s_repeats_before_a_move_vouch_for_no_end_after_it` (deleted) | Repeats vouch for nothing now. `nine_late_copies_of_an_end_…` covers it |
| `a_fenced_epoch_is_refused_under_its_old_login_although_a_proxy_hides_the_closure` (an expected failure, deleted) | Its sibling now leaves two copies on the open connection. On a new connection that epoch is taken, by design |
| `nor_does_one_that_was_appended_at_the_same_time_and_is_the_newest` (an expected failure, deleted) | The comparison is the same, but equal stamps are prevented: `starts_from_one_backup_give_different_stamps`. The replaced topic is kept too |
| `retries`, and the forgetful producer | Only a batch that looks like KafkaJS's may be dated anew. The other case is tested beside it |
| `every_request` | Each grant names another topic, since granting what was just revoked may be refused as late |
| `neither_a_busy_follower_nor_an_idle_one_is_put_out` | Its margin is 500 ms. With the default, that follower now leaves as slow |
| `a_torn_transaction_is_hidden_in_another_partition_that_is_compacted` (an expected failure) | Its successor has it in doubt, and tries both decisions |
| Mirrors with passwords, Kafka's ACLs for a mirror | They have a node secret, and Describe on the cluster |
| Two expected failures in `kafkajs/moves` and `late_requests/operators` | They fail with another error, and are still open |

## As strict, or stricter

| tests | what changed |
|---|---|
| `mirrors/hidden`, moved from `differences` | Three promotions that passed with a remark must now refuse |
| The other expected failures that became plain tests: two scripts, `strangers`, `changes`, `producers`, `ownership`, `mirror_secrets`, `retries`, `tiering/dropped`, `tiering/torn` | They assert the same or more. `dropped` takes an unclean election, and `mirror_secrets` a refusal |
| `full_file_system` | It also runs on XFS |
| The simulator's faults and budget | Slow links and stutters are new, and no seed is spared restored disks for `comparison_wait`. Old seeds may draw other faults now |
| The simulator's check of DeleteRecords | It takes -1, at which it used to panic |
| The torture runner, the upgrade test, the migration's fixtures, `cargo xtask test` | A run that is cut short is read back too. The levels rise by one, level 5 has a fixture, and the seeds are the same 2,500 |
| `doors`, `traffic`, `an_image_that_ran_first_…`, `group_lag`, `profile`, `reused_names`, `tally`, and other unit tests | New signatures, wording or setups, for the same claim |

## The patches of outside checks

| patch in `results/` | verdict |
|---|---|
| `checks-found-their-clusters.patch` | As strict where it adds `init` or a `resume`. The two `lasting-faults` scenarios changed with the product: an operator now resumes after 30 s, so they no longer show that the cluster goes on unattended |
| `checks-plan-before-an-unclean-election.patch` | As strict. It shows a plan only after "no plan has shown", so it cannot hide a loss beyond a script's own plan. No script that uses it can see that refusal |
| `mirror-consent-setups.patch` | As strict. Naming the topics and groups keeps a script from passing on an unrelated refusal. The dead coordinator is now tried only with named groups |

## An upgrade by the manual

One run, with the release binaries of `ea781db6` and `3276b305`. Three nodes had both roles, SCRAM and a node secret, on loopback and tmpfs. Of three topics, two were tiered to a folder, with a local retention of 2 s.
librdkafka 2.16.1 ran an idempotent producer, a transactional one that aborted every fifth transaction, and a committing group throughout.

The steps were those of [the runbook](../docs/runbooks/upgrade.md): upgrade two nodes, roll one back, upgrade all, roll another back and forth, and `hawser features upgrade`. Then all nodes were restarted together, once after SIGTERM and once after SIGKILL.

| what | result |
|---|---|
| 24,788 idempotent records | each once, in order, at its acknowledged offset |
| 10,530 committed and 2,628 aborted records | the committed ones once each, and no aborted one |
| the group | read everything, nothing twice, and its last commits were stored |
| errors that reached the applications | none |
| `features upgrade` with one old node | refused, naming it |
| both full restarts | healthy after 2.3 s, with no operator |
| `hawser verify` | 123 replicas and 312 objects agree |
| the old binary at level 6 | refuses its disk |

## Founding by the manual

These follow [deploying.md](../docs/deploying.md#5-found-the-cluster), from files, without the package or systemd.

| `hawser init` | result |
|---|---|
| never | Nothing is founded in 35 s. The logs and `status --http` name the command |
| twice before the founding, on one controller or on two | One cluster |
| on a used folder, running or stopped | Refused |
| after every `controller` folder was removed | Accepted, but the old cluster comes back from the brokers, with its record |
| on one node's emptied disk, with all stopped | Accepted, but the node rejoins. The partition waits for `resume --empty-disks`, and has its record |

Nothing was lost. Three messages misled:

- Before `init`, each controller's advice ends in "and start controllers 2, 3", naming the other two, although they run.
- Plain `hawser status` then says only that no broker answers, and does not name `init`.
- `hawser consume` of that offline partition says that a broker is down, although all are live. `ea781db6` has the same message.
