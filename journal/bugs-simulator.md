# Bugs that the simulator found

Date: 2027-01-04. Status: a record of what was found.

None of these lost an acknowledged record. A seed means one run on one commit only, so it is given only with its commit.

## A leader and its follower waited for each other for ever

About one seed in 3,000 never recovered. A follower had jumped to the old leader's commit point, and the old leader
died before telling its successor of that point. The follower's gap now ended beyond what its new leader would serve,
since only committed records are served. And the leader could commit nothing until the follower had joined. With the
default three copies and one broker down, the partition took no writes. A follower whose saved state had rotted hung
in the same way, waiting for a snapshot as of its own commit point.

A follower already says what it knows to be committed when it asks to follow. The leader now believes it.
Test: `a_new_leader_serves_the_gap_of_a_follower_that_knows_more_to_be_committed`.

## Two controllers led the same term

Three seeds in 30,000 forked the metadata. In one of them both branches had the *same term and index*, which Raft
cannot notice or mend. A controller that restarts while a voter is missing skipped exactly 8 terms. It led the next, its
log rotted, it skipped to the same place again, and it helped to elect another in the term that it had led.

The skip is now drawn at random. Test: `a_voter_that_forgot_a_whole_term_does_not_help_to_lead_it_again`.

The fork itself remains, and is listed in the [guarantees](../docs/guarantees.md). In all three seeds one controller had
lost its disk, the brokers had restarted, and none of them bore witness to the last entries. Waiting for all three controllers
would close that, but then one that is gone for good would stop every restart. The fault budget now keeps clear of it. The forks also
showed that an incarnation could be given out twice, and producer ids with it, so each process now starts its ids at a
random number.

## A deaf controller fenced every broker

When the active controller could send but not hear, writes stalled for 3.2 s. The Raft library looks for a quorum once
in 0.8 s, so it can take 1.6 s to step down. In 1.2 s the controller had fenced all the healthy brokers, and its
successor then committed that. It now steps down 0.8 s after it last heard a majority, and the stall is 1.26 s.
Test: `a_broker_goes_deaf`.

## A disk was told to delete a copy that it had never been told of

A broker that caught up on a topic's creation and deletion in one step dropped the creation. Storage happened to
tolerate it. The broker now passes on both. The shadow of each disk checks this in every run; 10 seeds in 4,000 hit it.

## A dead disk stayed online

A disk failed while its broker could not reach the controller, and an attempt to reopen it failed too. That attempt
replaced the first failure in the broker's reports, so the controller never retired the disk, nor rebuilt its copies.
Test: `a_disk_that_fails_and_will_not_reopen_is_retired_though_the_first_report_was_lost`.

## Two in the coordinators

A deposed coordinator's expiry of its members came back after its successor had kept them
([coordinators](coordinators.md)). A correct transactional write was refused along with a straggler ahead of it
([markers](transaction-markers.md)).

## A holder let go on the word of a dead follower

A leader released a suspect holder once the other in-sync copies were following it. But one that had died silently still
looked as if it were, for up to a second or so. If that one's disk and the leader's were both lost within that time, the
released copy had every record and might not lead. Two seeds in 15,000 did this, and nothing wrong was answered.
The leader now [calls the roll](bugs-review.md) first. It does not when it puts out a follower for being late, or admits one,
though that releases the suspects too: it goes by the others' progress with the latest records.

## Where the simulator was wrong

- It took a gap that retention had trimmed away for one that was still missing.
- It matched an acknowledgement to the batch of the latest epoch at that offset, which may be one that lost. And it
  looked only in the acknowledging broker's copy, which may have been deleted by the time the whole request is answered.
- It called a copy damaged whose files a full disk had rightly removed, ahead of noting its deletion.
- Its producer went on writing, from sequence 0, to a topic that it knew to be deleted.
- Its budget booked a disk's loss when the disk failed, though a leader on it could still release other holders.
- Its budget let a new topic be placed wholly on disks that had just been wiped, and its operator forgot to lift a drain
  when the command was lost. Both left a partition rightly waiting.
- Its bound on recovery was a flat 90 s. One seed was still backfilling steadily, in chunks of 286 bytes on a 36 ms
  disk. The bound now adds the time to copy what was written.

One more was the checks' own. A broker was removed and, by a late registration, added again in the same change. It
rightly exited, but the checks knew of removals only by comparing one state with the next.

## A ledger trimmed further than its disk

For half an hour, a leader put off trimming its disk until a follower had, but trimmed and saved its ledger at once.
After a blackout it had records whose epochs it no longer knew, and took a follower that agreed with it for one in
conflict. It would have forgotten their aborted transactions too. CI's 2,000 seeds missed it; the next 12,000 had it twice.
Test: `a_leader_remembers_the_epochs_of_all_that_its_disk_still_has`.

## In 240,000 seeds of one commit

Nine failed, on `16ede6f`. One was a bug.

**A copy called itself complete too soon** (seed 13133614). Retention closed the gap that it was backfilling, and it said so before its
disk had the trim. It took over a partition of one copy, and crashed. The gap came back, nobody could fill it, and a move never ended.
The records in it had expired. Test: `a_copy_whose_gap_has_expired_is_complete_only_once_its_disk_knows`.

In the other eight we judged that the checks demanded more than is promised. [Half of that was wrong](#the-false-alarms-again).

| seeds | what happened |
|---|---|
| 13137395, 13212028, 13434443 | A full disk lost power with a trim waiting, and its copy lost its state. That was a stated limit |
| 13107097, 13127625 | One controller's disk died for good before another had received anything. An empty controller waits for both others, which is stated too |
| 13311536 | The journal's last round rotted just after a recovery, and passed for [a torn tail](../docs/internals/storage.md#recovery) |
| 13038156, 13200668 | Rot struck a copy that was about to be deleted, and it reopened shorter. The check overlooked a report of damage for such a copy |

## In 204,000 more

Three failed, on `29144fb`. Seed 23420459 is the full disk again. The other two are bugs.

**An old heartbeat can cost a sound copy its standing** (23220951). A controller that has just become active knows no serial numbers, so it
took a heartbeat that had been on its way for 0.9 s. That announced an opening of a disk which had since failed and been opened again. Its
position was behind the noted one, so the disk passed for one that had been put back. The only other holder had just been wiped, and
the partition was left waiting for an unclean election, with every record still on that disk. A late candidacy could do worse:
it was credited to the disk's present opening, so a copy that had been put back meanwhile won a comparison with its former length.

A controller now acts only on heartbeats that show the metadata of its own term, which were sent after all that its predecessors
acted on. Earlier ones count as signs of life. A broker repeats everything as soon as it sees a new term, so this costs one round trip.
Keeping each broker's last serial number in the log was only reasoned about: candidacies write nothing there to carry it.
Tests: `a_new_controller_does_not_take_a_late_heartbeat_for_a_disk_that_was_put_back` and the one after it.

**A log's start can go back** (23432315). A partition of one copy moved to a copy that had been stopped while the start moved
on, and that joined before it had caught up with it. The earliest offset went from 908 to 742. A joiner now needs on disk
any start that a client may have been told (`d9ad399`). Test: `a_move_does_not_bring_back_records_that_a_client_was_told_are_gone`.

With that mended, three of 200,500 fresh seeds failed, each in a way listed above: 32400583 (a full disk), 32200808 (rot in the last
round just after a recovery) and 31407027 (rot in a copy about to be deleted).

## The false alarms again

Two of those four kinds were weaknesses of storage, which we had written down as limits instead of mending.

- **A full disk's state.** It now keeps the headers of what it frees early ([the options](disk-recovery.md#choices)). The storage
  model and a story had excused this loss, and no longer do. Without the cure the model fails by its sixth seed.
  Its test went with that mechanism: a full disk no longer frees the batches that its state rests on.
- **Rot just after a recovery.** Recovery queued its sealing round, but reported what it held before that was written.
  It now writes it first. Test: `nor_is_rot_in_what_a_recovery_has_reported`.

Two were the simulator's. With only these corrections, their five seeds pass on the commits where they failed.

- The shadow excused a lost state in a copy that is being deleted, and by the same condition ignored its report of a lost
  tail. Test: `a_copy_that_rots_while_its_deletion_waits_for_the_disk_is_deleted_all_the_same`.
- A controller that has never received anything cannot be told from a wiped one, and rightly waits for both others. The
  budget now lets one of three die for good only once the others have joined.

A story that fills every disk also failed on 20 of 200 timings, before it came to its point. The disks had deferred, and
made room by sorting. It now takes that room too.

After these cures, 55,000 fresh seeds over five commits had no failure. At the old rate that would happen one time in three,
so it is the tests, not that count, that show them to work.

One alarm was new (43003250). A coordinator that is loading had begun to let any heartbeat pass, as Kafka's does, and the
simulated member took that for proof that it had not expired. We loosened the check at first, and then restored it,
since [the broker was mended](coordinators.md#later-heartbeats-while-loading-and-a-limit-on-memory) instead.

## In 408,000 after those cures

None of 204,000 failed on `6e069c3`. Three of 204,000 others did on `bb88fe7`, which differs by two lines in the group coordinator. All three were mended later.

**A log's start can still go back** (70107385). A leader moved the start from 11 to 19 while one follower was being restarted, and was then stopped itself.
That follower joined and took over in one change, and gave 11 as the earliest offset. So `d9ad399` does not cover every way in. The way was found later, and [is closed](log-start-offset.md).

The other two are the simulator's own. The checks now keep every batch as it was appended, and the budget counts the brokers
whose disks are lost or restored and still listed. With those two corrections alone, both seeds pass on `1129887`.

| seed | what happened |
|---|---|
| 71308948 | A broker that had not yet heard of a topic's deletion appended a batch, and compacted it. The checks had stopped keeping originals for that topic, and took the thinned batch for a different one |
| 70904671 | A new topic was placed on one disk that was dead, one that had just been wiped and one that had just been put back. Its partition rightly waits, and the budget should not have allowed it |

## After the checks of what may be gone

**Compaction made garbage faster than it was removed** (1000871 on `14b090b`). The seed passed, but took three and a half minutes. Its topic had a
`segment.bytes` of 700, and a disk with 1 MB of records came to hold over 8,000 files. One turn of compaction rewrote a megabyte, which was
hundreds of segments with two fsyncs each, and one turn of removal unlinks eight files. So while passes followed one another the garbage grew without bound,
and on a real disk such a turn would have taken seconds. A turn now closes at most three segments. Raising the number of files that removal
takes in a turn would have left the long turn as it was.
Test: `passes_over_tiny_segments_write_few_in_a_turn_and_leave_no_growing_pile_of_files`.

A run now fails after 20 million steps, so that the next such bug is reported and does not just hold up a campaign.

**A former leader told a log start offset that the leader had not learned** (10000102 and 10301769 on `c4956c3`). A broker that has become a follower still
acknowledges its last writes once they commit. It put its own start in that answer, and it had read the metadata sooner than its successor,
who then gave an earlier one to ListOffsets. Such an acknowledgement now names no start (-1).
Test: `a_former_leader_tells_no_log_start_that_its_successor_has_yet_to_learn`.

**A producer was refused for two minutes by a healthy leader** (21105860 on `3bbcace`). A batch that is out of order inherits the retriable error that an
earlier batch got on the same connection. That memory lasted 60 s, whatever was retried meanwhile, and did not tell topics apart. A producer
that had expired inherited one topic's timeout in another for a minute, and then an error whose batch had since been written, for another.
The memory is now kept by topic, and a batch inherits each error once.
Tests: `a_retriable_error_in_one_topic_is_not_passed_on_to_another` and the one after it.

**A leap of all clocks passed for an outage** (22804290 on `3bbcace`). A new active controller believes the first majority that it hears, within five minutes
of its predecessor's time. This one heard none for 0.8 s, since one broker was away and another's clock was wrong. Then every clock jumped by 39 s, and records
expired early. It now subtracts any leap that its own wall clock has made since it took over. A leap of most clocks that spares its own is still believed in that interval.
Test: `a_leap_while_a_new_controller_waits_for_a_majority_is_not_taken_for_an_outage`.

**A transactional id expired just after it was used** (seed 30801187 on `2c70f58`). A repeated EndTxn was granted without being saved, so it did not
count as a use. Test: `a_repeated_end_counts_as_a_use_of_the_id`.

**A sound follower was refused as being in conflict** (31702163 and 30603132 on `2c70f58`). It read a new log start offset in the metadata before its leader did,
deleted all its committed records, and forgot their epoch. All that it had left was an uncommitted tail from an epoch that the leader never saw, so the two logs
had no epoch in common. A replica now keeps the epoch of the last record that it deleted.
Test: `a_follower_that_deletes_all_its_committed_records_before_its_leader_does_may_still_follow`.

**A new partition never got a leader** (31101305 on `2c70f58`). Placement ranked a broker whose disks had all failed the same as one that was only fenced,
so both replicas went to failed disks, which never opened again. Such a broker now comes last, and a request that leaves a partition nothing but
failed disks is refused.
Test: `no_partition_starts_out_on_failed_disks_alone`.

**Records expired early after the brokers' clocks had all jumped two minutes** (seed 41202704 on `ca08f87`). The new controller had not heard a majority
yet, and its own clock had meanwhile gone wrong in another way, so it took the jump for an outage. It now goes by what its clock said at the takeover.
Test: `a_leap_of_the_brokers_clocks_alone_is_not_taken_for_an_outage_either`.

**A replaced record was compacted 0.9 s before its lag had passed** (seed 51102037 on `25fdd52`). A split healed just after a controller had taken over, and
delivered a Register that had waited for 2.1 s. The trace shows it completing the first majority, whose time is that of its earliest clock, so the steady
time began 2.1 s late. Every clock then fell ten years behind for two seconds, and records were stamped with that steady time. The next controller made
the 2.1 s up at once, and the records seemed that much older. The delay was only one way in: one broker's or the controller's own clock, if behind at a takeover,
did the same. The cause was that one steady time, set cautiously for counting ages, was also the floor for stamps, where caution points the other way.
[The floor now has a value of its own](cluster-time.md#later-a-floor-for-stamps).
Tests: `heartbeats_that_reach_a_new_controller_late_do_not_make_records_expire_early` and
`clocks_that_are_behind_at_a_takeover_do_not_make_stamps_early_in_a_later_leap`.

With that cure, the seed and 6,000 fresh ones from 59,000,000 passed. Then 204,000 were run on `6e7b099` (5,100 from each multiple of 100,000 between 60,000,000
and 63,900,000). None timed out, and one failed.

**A failed handover passed for an outage** (seed 62201055 on `6e7b099`). The active controller began to hand over, its messages to the heir were lost, and it became
active again in the same term. It had discarded its steady time with the rest of its state, so it started from its last note, and believed a leap of 185 s
that all clocks had made meanwhile. The controller had not changed, so the documented allowance did not apply. It now keeps the time through a handover.
Test: `a_controller_whose_handover_fails_does_not_take_a_leap_for_an_outage`.

The next 204,000 were run on `4289c68`, in the same pattern from 65,000,000. None timed out, and one failed.

**A transaction timed out early** (seed 67604694 on `4289c68`). A new controller had heard only its own clock and a wrong one when every clock fell three days behind.
It rightly did not follow them, but stamped with the steady time that it had inherited, which was 1.4 s old. We had mended this interval twice for leaps ahead, and never
for leaps back. Until the first majority, the floor for stamps now rises to any plausible clock, and that majority does not lower it by a leap that the controller's own clock shared.
Test: `a_leap_before_the_first_majority_is_discounted_whichever_one_clock_is_wrong`.

With that cure, 12,000 seeds passed in a build that drew only clock, process and network faults. That showed little: a takeover during a leap earns five minutes'
allowance, which hides all else in its seed. The next 204,000 were run on `cbdc981`, from 70,000,000. None timed out, and one failed.

**A pause was taken off the stamps** (seed 71400697 on `cbdc981`). The only controller was paused for 10.7 s, and every clock fell years behind meanwhile. It credited
the steady time only with what both of its clocks showed, which was nothing, so records were stamped 10.6 s early. The floor for stamps now counts the whole pause.
Test: `a_leap_back_during_a_pause_does_not_take_the_pause_off_the_stamps`.

Five campaigns in a row had now each found one fault in the same module, at one seed in 204,000. So the timekeeper got a random test of its own, which runs
20,000 sequences of faults in a second or two. In 35 of 400,000 it found one more: a first majority made of readings from a leap that had since ended. A new controller now
drops the readings that it has when its own clock leaps. None of the 400,000 fails since.
Test: `no_sequence_of_faults_moves_either_bound_past_the_true_time_by_more_than_the_correction`.

The next 204,000 were run on `dd495af`, from 75,000,000. None timed out. Two failed, and neither has to do with time.

**Three controllers of four never elected a leader** (seed 75304392 on `dd495af`). The fourth was dead, and only one had the longest log, so it needed both other votes. Those two
surveyed anew every four seconds, as a voter does whose log is short of its floor, and each time skipped up to a million terms. The candidate's election timeout had backed off to
as much as 3.2 s, so by its next try the term that it had learnt was out of date. Terms are skipped for votes that a restart may have made us forget, so once in a process is enough.
Test: `a_second_survey_skips_no_more_terms`. No story plays the whole sequence.

A review found that this cure counted any finished survey as a skip. Of five voters, a restored one can finish its first survey without skipping, although the voter that it did not hear may still
be counting a forgotten vote. If a second voter then goes missing, the next survey must skip, as it did before the cure. Now only a skip counts.
Test: `terms_are_skipped_in_a_second_survey_if_the_first_skipped_none`.

**An old disk was discredited twice for one restore** (seed 78301017 on `dd495af`). A disk was restored at 6.7 s. One replica on it was short, and stayed doubtful, as
`discredit_old_disks` then left it. Another caught up and joined the ISR at 14.6 s. Then every node lost power, and that partition's other disk was wiped. When the disk reopened, both replicas
were doubtful, the short one counted as evidence against the whole disk again, and the sound one was marked as behind. The partition had no holder left, and stayed offline.

The short replica now stops being a holder too, since it is proved to have lost records. That uses the evidence up, so it is applied to all the disk's doubtful replicas at once,
and no longer only to those whose partitions are offline. Our first plan was to record since which opening each replica is doubtful, and to spare those that became so after the short one.
It is unsafe: a replica can be doubtful from a harmless crash, go on following, and be made short by a restore at the next opening. For the same reason a replica that is *first* found short
after a further crash still discredits those that had caught up before it. The controller cannot tell which opening followed the restore, and `docs/guarantees.md` says so.
Tests: `a_replica_that_has_caught_up_since_a_restore_is_not_discredited_again_after_a_crash` and `a_replica_that_has_not_caught_up_since_a_restore_does_not_lead_after_a_crash`.

The next 204,000 were run on `b7b3f48`, from 80,000,000. They were the first on the [log-structured store](log-structured.md). None timed out, and four failed.

**A sound disk reported corruption** (seeds 80105012, 80500501 and 82500350 on `b7b3f48`). Each broker had been restarted twice in a row. We worked out the cause from the code, and the test
reproduces the report. A segment with a file was in the checkpoint, and was then ended by `segment.bytes`, trimmed and removed. Recovery does not know that limit, and continued the segment
past the trim. Sorting made its file again, with a hole for the first batches. The second recovery took that for the checkpointed file, and the scrub found the hole.
[An earlier cure](bugs-log-structured.md) had treated another effect of the same revival. Recovery now continues no segment that has a file.
Test: `recovery_does_not_revive_a_segment_whose_file_was_removed`.

**A dead process displaced a running broker** (seed 81102586 on `b7b3f48`). To replace an earlier process, a broker had to name that one's broker epoch. One process was told epoch 9, which was never committed,
and its answer was delayed until after its death. The next controller gave epoch 9 to a later process. The answer then arrived, was accepted, and the running broker exited.
A registration now names the nonce of the process that it replaces, which is never given out twice.
Test: `a_dead_process_cannot_displace_its_successor_by_answering_a_challenge_that_was_not_committed`.

With those cures, 4,000 seeds from 84,000,000 were run on `f70faf0`, and one failed.

**A replaced record was compacted a second early** (seed 84003829 on `f70faf0`). A new controller's own clock was minutes behind, and one broker's first reading had been delayed by 1.2 s.
That reading was the median of the three, and completed the first majority, which lowered the floor for stamps to its median. The first majority now lowers the floor only as far as
the latest clock that agrees with it. The price is that one clock which is up to 10 s ahead at a takeover leaves stamps ahead by as much, until the usual correction has undone that.
Test: `a_delayed_reading_and_one_wrong_clock_do_not_lower_the_stamps_at_a_takeover`.

Three small runs from 84,010,000, 84,100,000 and 84,200,000 passed, on that commit and while it was being mended: about 6,000 seeds in all. The next 204,000 were run on `424617e`, from 85,000,000.
None timed out, and one failed.

**A move crawled** (seed 85802189 on `424617e`). A new replica backfilled a range that compaction had emptied, and was a quarter short of the end of it when the simulator gave up, 134 s after the last fault.
Nothing was lost, and the other replicas stayed in sync. Two things met. The disk held the fills back: 655 of 1,843 took over 50 ms, and those took 126 s together. And there were so many because a window
is `segment.bytes`, here 544, divided by the average size of a record, so it was one or two offsets wide although 1,088 chunks came back empty.
A torture run had meanwhile shown the first of these, and since `6074437` a disk does not pace small fills. The seed passes on that commit, though its trace may differ there. The window is unchanged.

The next 204,000 were run on `6074437`, from 90,000,000. None timed out, and two failed.

**A disk stayed full for good** (seed 90801974). The journal's work queue reported the disk full, and was then held up by a shortage of file descriptors. Maintenance reported that there was space again,
and the first report arrived after the second. A replica on that disk never caught up. Since `0dfafec` only maintenance reports. Test: `only_one_work_queue_says_whether_the_disk_is_full`.

**A blanked journal was not reported** (seed 92702898; [since fixed](bugs/damaged-end-passes-for-a-torn-write.md)). The only journal file of a disk was overwritten with zeros at 1.87 s, and the power failed at 2.04 s. The disk reopened as empty, and not as lossy.
The zeros were never fsynced, and the power loss kept all but one sector of them. Both the store and the injection were at fault.
