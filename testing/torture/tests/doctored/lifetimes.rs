//! Lies about what may be gone: a log start that is early or goes back, and things forgotten too
//! soon.

use std::time::Duration;

use hawser_torture::check::Promise::*;
use hawser_torture::history::Event;

use crate::story::*;
use crate::{allows, catches, catches_in_one_replica};

/// A broker says so, and the final logs agree.
fn start_at(story: &mut Story, topic: usize, start: i64) {
    story.start_offset(topic, start);
    story.logs[topic].records.retain(|stored| stored.offset >= start);
    story.logs[topic].start = start;
}

fn remove(story: &mut Story, topic: usize, offsets: &[i64]) {
    story.logs[topic].records.retain(|stored| !offsets.contains(&stored.offset));
}

#[test]
fn a_start_that_passes_a_young_record_is_caught_even_if_the_record_is_old_by_the_end() {
    let expire = |before, after| {
        move |story: &mut Story| {
            story.wait(before);
            start_at(story, RECENT, 1);
            story.wait(after);
        }
    };
    allows(expire(AGE_SECONDS, 0));
    catches(NothingIsDeletedEarly, expire(AGE_SECONDS / 2, AGE_SECONDS));
    catches(AcknowledgedWritesSurvive, expire(0, 0));
    catches_in_one_replica(NothingIsDeletedEarly, |log| log.start = 1);
}

#[test]
fn an_old_record_takes_no_young_one_with_it() {
    let expire_to = |start| {
        move |story: &mut Story| {
            story.wait(AGE_SECONDS);
            story.write(RECENT, "van#2", None, DIGEST, None);
            start_at(story, RECENT, start);
        }
    };
    allows(expire_to(2));
    catches(NothingIsDeletedEarly, expire_to(3));
}

#[test]
fn retention_by_size_must_leave_the_limit_behind() {
    let limit = |bytes: u64| {
        move |story: &mut Story| {
            story.configure(RECENT, &[("retention.bytes", &bytes.to_string())]);
            start_at(story, RECENT, 1);
        }
    };
    allows(limit(RECORD_BYTES));
    catches(NothingIsDeletedEarly, limit(2 * RECORD_BYTES));
}

#[test]
fn configs_count_from_when_they_are_sent_until_every_broker_has_later_ones() {
    let short = [("retention.ms", "1")];
    allows(|story| {
        story.configure(RECENT, &short);
        start_at(story, RECENT, 1);
    });
    catches(NothingIsDeletedEarly, |story| {
        start_at(story, RECENT, 1);
        story.configure(RECENT, &short);
    });
    let lengthen = |is_known_to_all| {
        move |story: &mut Story| {
            story.configure(RECENT, &[("retention.ms", "-1")]);
            if is_known_to_all {
                story.say(Event::ConfigsReplaced { topic: "recent".into(), serial: 0 });
            }
            story.wait(AGE_SECONDS);
            start_at(story, RECENT, 1);
        }
    };
    allows(lengthen(false));
    catches(NothingIsDeletedEarly, lengthen(true));
}

#[test]
fn delete_records_removes_no_more_than_was_asked_and_no_less_than_was_acknowledged() {
    let delete = |start| {
        move |story: &mut Story| {
            story.say(Event::DeletionSent { partition: partition(RECENT), before: 1 });
            story.say(Event::DeletionAcked { partition: partition(RECENT), before: 1 });
            start_at(story, RECENT, start);
        }
    };
    allows(delete(1));
    catches(NothingIsDeletedEarly, delete(2));
    catches(StartOffsetsNeverGoBack, delete(0));
}

#[test]
fn a_start_that_goes_back_is_caught_in_an_answer_and_in_a_final_log() {
    catches(StartOffsetsNeverGoBack, |story| {
        story.wait(AGE_SECONDS);
        start_at(story, RECENT, 2);
        story.start_offset(RECENT, 1);
    });
    catches(StartOffsetsNeverGoBack, |story| {
        story.wait(AGE_SECONDS);
        story.start_offset(RECENT, 2);
    });
    allows(|story| {
        story.wait(AGE_SECONDS);
        let asked = story.now();
        start_at(story, RECENT, 2);
        story.say(Event::StartOffset { asked, broker: 2, partition: partition(RECENT), offset: 1 });
    });
}

#[test]
fn a_topic_that_is_compacted_and_deleted_keeps_each_young_keys_last_value() {
    let start = |start| {
        move |story: &mut Story| {
            story.write(LATEST, "bike#3", Some("c"), DIGEST, None);
            story.configure(LATEST, &[("cleanup.policy", "compact,delete")]);
            start_at(story, LATEST, start);
        }
    };
    allows(start(1));
    catches(NothingIsDeletedEarly, start(3));
}

#[test]
fn a_tombstone_stays_for_its_retention_and_any_record_for_the_compaction_lag() {
    catches(AcknowledgedWritesSurvive, |story| remove(story, LATEST, &[0, 1]));
    let lagging = |seconds| {
        move |story: &mut Story| {
            let lag = ("min.compaction.lag.ms", "1000000");
            story.configure(RECENT, &[("cleanup.policy", "compact"), lag]);
            story.write(RECENT, "van#2", Some("a"), DIGEST, None);
            story.write(RECENT, "van#3", Some("a"), DIGEST, None);
            story.wait(seconds);
            remove(story, RECENT, &[2]);
        }
    };
    allows(lagging(AGE_SECONDS));
    catches(AcknowledgedWritesSurvive, lagging(0));
}

#[test]
fn a_tombstones_retention_begins_only_when_the_compaction_lag_has_passed() {
    let remove_after = |seconds| {
        move |story: &mut Story| {
            let (lag, retention) =
                (("min.compaction.lag.ms", "1000000"), ("delete.retention.ms", "1000000"));
            story.configure(RECENT, &[("cleanup.policy", "compact"), lag, retention]);
            story.write(RECENT, "van#2", Some("a"), None, None);
            story.write(RECENT, "van#3", Some("b"), DIGEST, None);
            story.wait(seconds);
            remove(story, RECENT, &[2]);
        }
    };
    allows(remove_after(2 * AGE_SECONDS));
    catches(AcknowledgedWritesSurvive, remove_after(AGE_SECONDS + 10));
}

#[test]
fn a_tombstone_may_have_gone_before_its_key_was_written_again() {
    allows(|story| {
        story.wait(AGE_SECONDS);
        story.configure(LATEST, &[]);
        story.say(Event::ConfigsReplaced { topic: "latest".into(), serial: 0 });
        story.wait(10);
        story.write(LATEST, "bike#3", Some("a"), DIGEST, None);
        remove(story, LATEST, &[0, 1]);
    });
}

#[test]
fn a_longer_compaction_lag_holds_back_only_tombstones_that_are_yet_to_be_compacted() {
    let lengthen_lag_and_remove = |offsets: &'static [i64]| {
        move |story: &mut Story| {
            let (lag, retention) =
                (("min.compaction.lag.ms", "1000000"), ("delete.retention.ms", "0"));
            story.configure(LATEST, &[("cleanup.policy", "compact"), lag, retention]);
            story.say(Event::ConfigsReplaced { topic: "latest".into(), serial: 0 });
            story.wait(10);
            story.write(LATEST, "bike#3", Some("c"), None, None);
            story.write(LATEST, "bike#4", Some("d"), DIGEST, None);
            remove(story, LATEST, offsets);
        }
    };
    allows(lengthen_lag_and_remove(&[0, 1]));
    catches(AcknowledgedWritesSurvive, lengthen_lag_and_remove(&[3]));
}

#[test]
fn a_partitions_last_record_stays_even_if_it_is_an_old_tombstone() {
    catches(CompactionKeepsTheTable, |story| {
        story.write(LATEST, "bike#3", Some("b"), None, None);
        story.wait(AGE_SECONDS);
        remove(story, LATEST, &[2, 3]);
    });
}

#[test]
fn group_offsets_may_be_forgotten_only_after_their_expiry_and_fences_never() {
    let after = |seconds, sign: fn(&mut Story)| {
        move |story: &mut Story| {
            let age = Duration::from_secs(AGE_SECONDS);
            story.say(Event::Expiries { producer: age, offset: age });
            story.say(Event::Fenced { writer: "van".into() });
            story.say(Event::FellSilent { writer: "van".into(), since: story.now() });
            story.wait(seconds);
            sign(story);
        }
    };
    let zombie_writes = |story: &mut Story| _ = story.write(RECENT, "van#2", None, DIGEST, None);
    let offset_is_gone = |story: &mut Story| story.group_offset(None);
    catches(FencedWritersAreRefused, after(AGE_SECONDS, zombie_writes));
    allows(after(AGE_SECONDS, offset_is_gone));
    catches(FencedWritersAreRefused, after(AGE_SECONDS - 10, zombie_writes));
    catches(GroupOffsetsNeverGoBack, after(AGE_SECONDS - 10, offset_is_gone));
}

#[test]
fn a_record_may_not_expire_even_a_hundredth_of_its_retention_early() {
    catches(NothingIsDeletedEarly, |story: &mut Story| {
        story.write(RECENT, "van#2", None, DIGEST, None);
        story.wait(AGE_SECONDS - 10);
        start_at(story, RECENT, 3);
    });
}

#[test]
fn a_replica_of_a_coordinators_topic_may_lack_only_what_is_overwritten() {
    let third_replica = |start, lacks: i64| {
        move |story: &mut Story| {
            for broker in 1..=3 {
                let (mut log, disk) = (story.logs[LATEST].clone(), "disk-0".into());
                if broker == 3 {
                    log.start = start;
                    log.records.retain(|stored| stored.offset != lacks);
                }
                story.say(Event::Replica { topic: 9, index: 0, broker, disk, committed: 3, log });
            }
        }
    };
    allows(third_replica(0, 0));
    catches(EveryReplicaIsWholeAndAlike, third_replica(1, 0));
    catches(EveryReplicaIsWholeAndAlike, third_replica(0, 2));
}
