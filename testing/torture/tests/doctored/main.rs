//! Shows that each check can fail: a sound history passes, and each lie told in it is caught.

mod lifetimes;
mod story;
mod tables;

use hawser_torture::check::Promise::{self, *};
use hawser_torture::history::{Content, Event, Log, Moment, Outcome};

use story::*;

fn broken_after(doctor: impl FnOnce(&mut Story)) -> Vec<Promise> {
    let mut story = Story::sound();
    doctor(&mut story);
    let ending = story.ending();
    story.broken(ending)
}

#[track_caller]
fn catches(promise: Promise, doctor: impl FnOnce(&mut Story)) {
    let broken = broken_after(doctor);
    assert!(broken.contains(&promise), "{promise:?} is not among {broken:?}");
}

#[track_caller]
fn allows(doctor: impl FnOnce(&mut Story)) {
    assert_eq!(broken_after(doctor), []);
}

/// The ending opens with `scans` as served, then its three replicas.
#[track_caller]
fn catches_in_the_ending(promise: Promise, doctor: impl FnOnce(&mut Vec<Event>)) {
    let story = Story::sound();
    let mut ending = story.ending();
    doctor(&mut ending);
    let broken = story.broken(ending);
    assert!(broken.contains(&promise), "{promise:?} is not among {broken:?}");
}

#[track_caller]
fn catches_in_one_replica(promise: Promise, doctor: impl FnOnce(&mut Log)) {
    catches_in_the_ending(promise, |ending| match &mut ending[2] {
        Event::Replica { log, .. } => doctor(log),
        other => panic!("{other:?} is not a replica"),
    });
}

#[test]
fn a_sound_history_passes() {
    allows(|_| {});
}

#[test]
fn a_lost_write_is_caught_even_in_one_replica() {
    catches(AcknowledgedWritesSurvive, |story| drop(story.logs[SCANS].records.pop()));
    catches_in_one_replica(AcknowledgedWritesSurvive, |log| drop(log.records.remove(0)));
    catches_in_the_ending(AcknowledgedWritesSurvive, |ending| drop(ending.remove(0)));
}

#[test]
fn a_record_that_is_called_a_duplicate_must_be_there() {
    let call_duplicate = |story: &mut Story| {
        let content = story.send(RECENT, "van#2", None, DIGEST, None);
        story.say(Event::AckedAsDuplicate { record: tag("van#2") });
        content
    };
    allows(|story| {
        let content = call_duplicate(story);
        story.store(RECENT, content);
    });
    catches(AcknowledgedWritesSurvive, |story| drop(call_duplicate(story)));
}

#[test]
fn retention_may_drop_only_what_lies_before_the_start() {
    let expire = |story: &mut Story, topic: usize| {
        story.wait(AGE_SECONDS);
        story.logs[topic].records.remove(0);
        story.logs[topic].start = 1;
    };
    allows(|story| expire(story, RECENT));
    catches(AcknowledgedWritesSurvive, |story| expire(story, SCANS));
    catches(AcknowledgedWritesSurvive, |story| {
        story.wait(AGE_SECONDS);
        story.logs[RECENT].records.remove(0);
    });
}

#[test]
fn compaction_may_drop_neither_the_latest_value_nor_a_tombstone_that_still_covers_one() {
    let compact = |offsets| {
        move |story: &mut Story| {
            story.wait(AGE_SECONDS);
            story.logs[LATEST].records.drain(offsets);
        }
    };
    allows(compact(0..1));
    allows(compact(0..2));
    catches(AcknowledgedWritesSurvive, compact(1..2));
    catches(AcknowledgedWritesSurvive, compact(2..3));
}

#[test]
fn a_doubled_or_reordered_write_is_caught() {
    catches(EachWriteLandsOnceAndInOrder, |story| {
        story.store(SCANS, story.logs[SCANS].records[2].content.clone());
    });
    catches(EachWriteLandsOnceAndInOrder, |story| {
        story.scan("truck#4");
        story.scan("truck#3");
    });
}

#[test]
fn a_repeat_must_get_its_first_offset() {
    allows(|story| story.say(Event::Acked { record: tag("truck#1"), offset: 1 }));
    catches(EachWriteLandsOnceAndInOrder, |story| {
        story.say(Event::Acked { record: tag("truck#1"), offset: 3 })
    });
}

#[test]
fn a_record_that_was_never_sent_or_is_altered_or_astray_or_was_refused_is_caught() {
    let data = |record, digest| Content::Data {
        record: tag(record),
        key: None,
        digest,
        transactional: false,
    };
    catches(NothingAppearsThatWasNotWritten, |story| {
        _ = story.store(RECENT, data("ghost#0", DIGEST))
    });
    catches(NothingAppearsThatWasNotWritten, |story| {
        _ = story.store(RECENT, data("truck#0", DIGEST))
    });
    catches_in_one_replica(NothingAppearsThatWasNotWritten, |log| {
        log.records[0].content = data("truck#0", Some(8))
    });
    catches(NothingAppearsThatWasNotWritten, |story| {
        let content = story.send(RECENT, "van#2", None, DIGEST, None);
        story.say(Event::Refused { record: tag("van#2"), error: "NotEnoughReplicas".into() });
        story.store(RECENT, content);
    });
}

#[test]
fn a_write_by_a_fenced_producer_is_caught_unless_it_is_aborted() {
    catches(FencedWritersAreRefused, |story| {
        story.say(Event::Fenced { writer: "truck".into() });
        story.scan("truck#3");
    });
    let haunt = |story: &mut Story, marker| {
        story.say(Event::Fenced { writer: "clerk.0".into() });
        story.transact("clerk#3", ["clerk.0#4", "clerk.0#5"], Outcome::Unknown, marker);
    };
    allows(|story| haunt(story, Content::Abort));
    catches(FencedWritersAreRefused, |story| haunt(story, Content::Commit));
}

#[test]
fn a_rejection_is_caught_even_if_the_client_hides_it_behind_a_new_epoch() {
    catches(NoCorrectRequestIsRejected, |story| {
        story.say(Event::Complaint {
            client: "truck".into(),
            error: "OutOfOrderSequenceNumber".into(),
        });
    });
    catches(NoCorrectRequestIsRejected, |story| story.logs[SCANS].records[2].producer_epoch = 1);
}

#[test]
fn an_acknowledgement_in_an_outage_is_caught() {
    allows(|story| story.say(Event::Outage { since: story.now() }));
    catches(TooFewReplicasMeansNoAcknowledgement, |story| {
        story.say(Event::Outage { since: Moment(0) })
    });
}

#[test]
fn a_reader_that_skips_or_goes_back_or_stops_short_is_caught() {
    catches(ReadersSeeTheFinalLogInOrder, |story| story.read("biller", SCANS, 2, "truck#2"));
    catches(ReadersSeeTheFinalLogInOrder, |story| _ = story.scan("truck#3"));
    catches(ReadersSeeTheFinalLogInOrder, |story| {
        let (third, fourth) = (story.scan("truck#3"), story.scan("truck#4"));
        story.read("biller", SCANS, fourth, "truck#4");
        story.say(Event::Assigned { reader: "biller".into(), partition: partition(SCANS) });
        story.read("biller", SCANS, third, "truck#3");
    });
}

#[test]
fn a_new_assignment_lets_a_reader_go_back() {
    allows(|story| {
        story.say(Event::Assigned { reader: "biller".into(), partition: partition(SCANS) });
        story.read("biller", SCANS, 1, "truck#1");
    });
}

#[test]
fn a_read_of_what_is_later_removed_or_replaced_or_aborted_is_caught() {
    catches(ReadersSeeTheFinalLogInOrder, |story| story.read("biller", SCANS, 3, "truck#3"));
    catches(ReadersSeeTheFinalLogInOrder, |story| {
        story.read("biller", SCANS, 3, "truck#3");
        story.scan("lorry#0");
    });
    catches(ReadersSeeTheFinalLogInOrder, |story| story.read("banker", LEDGER, 3, "clerk.0#2"));
}

#[test]
fn an_end_offset_may_be_neither_behind_what_was_known_when_asked_nor_beyond_the_log() {
    allows(|story| story.end_offset(story.now(), 3));
    allows(|story| story.end_offset(Moment(0), 2));
    catches(EndOffsetsAreNeverStale, |story| story.end_offset(story.now(), 2));
    catches(EndOffsetsAreNeverStale, |story| story.end_offset(story.now(), 4));
}

#[test]
fn a_group_offset_that_goes_back_or_was_never_committed_is_caught() {
    allows(|story| story.group_offset(Some(2)));
    for wrong in [None, Some(1), Some(3)] {
        catches(GroupOffsetsNeverGoBack, |story| story.group_offset(wrong));
    }
}

#[test]
fn a_late_commit_that_sets_an_offset_back_is_caught_if_the_broker_could_tell() {
    let late = |story: &mut Story| {
        story.say(Event::OffsetSent { group: "billing".into(), offset: 0 });
        story.group_offset(Some(0));
    };
    allows(late);
    catches(GroupOffsetsNeverGoBack, |story| {
        late(story);
        story.say(Event::OffsetGivenUp { group: "billing".into(), offset: 0 });
        story.group_offset(Some(0));
    });
}

#[test]
fn two_leaders_in_one_epoch_are_caught() {
    catches(OneLeaderAnEpoch, |story| {
        story.say(Event::Leader { partition: partition(SCANS), epoch: 1, broker: 2 })
    });
}

#[test]
fn a_transaction_that_ends_otherwise_than_its_writer_was_told_is_caught() {
    let records = ["clerk.0#4", "clerk.0#5"];
    catches(TransactionsAreAtomic, |story| {
        story.transact("clerk#3", records, Outcome::Committed, Content::Abort)
    });
    catches(TransactionsAreAtomic, |story| {
        story.transact("clerk#3", records, Outcome::Aborted, Content::Commit)
    });
    catches(TransactionsAreAtomic, |story| {
        story.send(LEDGER, "clerk.0#6", None, DIGEST, Some("clerk#3"));
        story.transact("clerk#3", records, Outcome::Unknown, Content::Commit);
    });
}

#[test]
fn offsets_in_a_transaction_share_its_fate() {
    allows(|story| story.say(Event::Resumed { owner: "clerk".into(), number: Some(1) }));
    for number in [None, Some(2)] {
        catches(TransactionsAreAtomic, |story| {
            story.say(Event::Resumed { owner: "clerk".into(), number })
        });
    }
}

#[test]
fn a_replica_that_differs_in_any_way_is_caught() {
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| log.records[2].leader_epoch = 2);
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| log.records.swap(0, 1));
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| drop(log.records.remove(1)));
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| log.end -= 1);
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| log.start += 1);
    catches_in_one_replica(EveryReplicaIsWholeAndAlike, |log| {
        log.corruption.push("corrupt".into())
    });
}

#[test]
fn a_skip_is_caught_even_if_every_replica_has_it() {
    let skipping = |offsets: i64| {
        move |story: &mut Story| {
            for broker in 1..=3 {
                let (mut log, disk) = (story.logs[SCANS].clone(), "disk-0".into());
                log.end += offsets;
                story.say(Event::Replica { topic: 9, index: 0, broker, disk, committed: 3, log });
            }
        }
    };
    allows(skipping(0));
    catches(EveryReplicaIsWholeAndAlike, skipping(10_000_000_000));
}

#[test]
fn a_missing_replica_and_an_orphan_are_caught() {
    catches_in_the_ending(EveryReplicaIsWholeAndAlike, |ending| drop(ending.remove(1)));
    catches_in_the_ending(EveryReplicaIsWholeAndAlike, |ending| ending.push(ending[1].clone()));
}

#[test]
fn a_replica_that_outlives_its_topic_is_caught() {
    let deleted = || Event::Deleted { topic: "scans".into() };
    catches(EveryReplicaIsWholeAndAlike, |story| story.say(deleted()));
    let mut story = Story::sound();
    story.say(deleted());
    let mut ending = story.ending();
    ending.drain(1..=3);
    assert_eq!(story.broken(ending), []);
}

#[test]
fn replicas_of_the_coordinators_topics_are_compared_with_one_another() {
    let replicas = |epochs: &'static [i32]| {
        move |story: &mut Story| {
            for (broker, &epoch) in (1..).zip(epochs) {
                let (mut log, disk) = (story.logs[SCANS].clone(), "disk-0".into());
                log.records[2].leader_epoch = epoch;
                story.say(Event::Replica { topic: 9, index: 0, broker, disk, committed: 3, log });
            }
        }
    };
    allows(replicas(&[1, 1, 1]));
    catches(EveryReplicaIsWholeAndAlike, replicas(&[1, 1, 2]));
    catches(EveryReplicaIsWholeAndAlike, replicas(&[1, 1]));
}

#[test]
fn a_stuck_cluster_and_a_crash_fail_the_run() {
    catches(TheClusterHealsByItself, |story| {
        story.say(Event::Stuck { waiting_for: "a leader".into() })
    });
    catches(NoNodeCrashes, |story| {
        story.say(Event::Crashed { node: 1, evidence: "panicked".into() })
    });
}
