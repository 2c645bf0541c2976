use hawser_model::TopicId;
use hawser_protocol::batch::{Batch, Builder, Likeness};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use hawser_protocol::kafka::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use hawser_protocol::kafka::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use hawser_protocol::kafka::messages::{
    FetchResponse, ListOffsetsResponse, OffsetForLeaderEpochResponse, TopicName,
};

use super::*;
use crate::calls::{LastBatch, Run};

const KEY: Key = (SourceTopicId((7, 7)), 0);
const LED: Led =
    Led { partition: PartitionId { topic: TopicId::new(1), index: 0 }, epoch: LeaderEpoch::new(0) };

struct Rig {
    fetcher: Fetcher,
    now: Timestamp,
}

fn batch(base: u64, epoch: u32) -> Batch {
    let time = Timestamp::new(1);
    Builder::new().record(time, None, None).finish().place(
        Offset::new(base),
        LeaderEpoch::new(epoch),
        time,
    )
}

/// A copy whose last record, at offset 9, the source wrote in epoch 3.
fn copy() -> CopiedLog {
    let likeness = Likeness::of(&batch(9, 3));
    let last = LastBatch { source_epoch: Some(LeaderEpoch::new(3)), age: Duration::ZERO, likeness };
    CopiedLog { end: Offset::new(10), last: Some(last), ..CopiedLog::default() }
}

impl Rig {
    /// A compacted partition whose source is in this epoch.
    fn new(source_epoch: u32, log: CopiedLog) -> Self {
        let (source_epoch, is_compacted) = (LeaderEpoch::new(source_epoch), true);
        let mut rig = Self { fetcher: Fetcher::default(), now: Timestamp::new(0) };
        rig.fetcher.assign(
            &[(
                KEY,
                Task {
                    led: LED,
                    topic: "scans".into(),
                    source_epoch,
                    is_compacted,
                    is_purged: false,
                    was_trimmed: true,
                    has_loss: false,
                    segments: Default::default(),
                },
            )]
            .into(),
        );
        rig.locate(log);
        rig
    }

    fn confirmed() -> Self {
        let mut rig = Self::new(5, copy());
        rig.confirm(3, 10);
        rig
    }

    fn locate(&mut self, log: CopiedLog) {
        self.now = self.now + REPEAT_AFTER;
        assert_eq!(self.fetcher.to_locate(self.now), [(KEY, LED)]);
        self.fetcher.take_location(KEY, log, &Map::default(), self.now);
    }

    fn confirm(&mut self, epoch: i32, end: i64) {
        assert!(
            self.fetcher.fetch_request(1 << 20).is_none(),
            "nothing is fetched before it is confirmed"
        );
        let asked = &self.fetcher.epochs_request().unwrap().topics[0].partitions[0];
        assert_eq!((asked.leader_epoch, asked.current_leader_epoch), (3, 5));
        let rows = vec![EpochEndOffset::default().with_leader_epoch(epoch).with_end_offset(end)];
        let topic = OffsetForLeaderTopicResult::default().with_topic(TopicName("scans".into()));
        let topics = vec![topic.with_partitions(rows)];
        self.fetcher.take_epochs(OffsetForLeaderEpochResponse::default().with_topics(topics));
    }

    /// Returns the offset that was asked for, if the request named one, and what is to be appended.
    fn answer(&mut self, row: Option<PartitionData>) -> (Option<i64>, Option<Run>) {
        let asked = self
            .fetcher
            .fetch_request(1 << 20)
            .unwrap()
            .topics
            .first()
            .map(|it| it.partitions[0].fetch_offset);
        let topic = FetchableTopicResponse::default().with_topic_id(KEY.0.into());
        let topics = vec![topic.with_partitions(Vec::from_iter(row))];
        let answer = FetchResponse::default().with_session_id(1).with_responses(topics);
        (
            asked,
            self.fetcher
                .take_fetched(answer, "old", (self.now, self.now))
                .pop()
                .map(|(_, run)| run),
        )
    }

    fn serve(&mut self, log: std::ops::Range<i64>, bases: &[u64]) -> (Option<i64>, Option<Run>) {
        let mut records = Vec::new();
        bases.iter().for_each(|&base| batch(base, 3).write(&mut records));
        let row =
            PartitionData::default().with_log_start_offset(log.start).with_high_watermark(log.end);
        self.answer(Some(row.with_records(Some(records.into()))))
    }

    fn refuse(&mut self, code: ErrorCode) {
        self.answer(Some(PartitionData::default().with_error_code(code.code())));
    }

    fn be_out_of_range(&mut self, start: i64) {
        self.refuse(ErrorCode::OffsetOutOfRange);
        assert!(self.fetcher.starts_request().is_some());
        let topic = ListOffsetsTopicResponse::default().with_name(TopicName("scans".into()));
        let topics = vec![
            topic.with_partitions(vec![ListOffsetsPartitionResponse::default().with_offset(start)]),
        ];
        self.fetcher.take_starts(ListOffsetsResponse::default().with_topics(topics));
    }

    fn halt(&self) -> Option<HaltCause> {
        self.fetcher.halts().next().map(|(_, halt)| halt.cause)
    }
}

fn offsets(run: Option<Run>) -> std::ops::Range<u64> {
    let run = run.expect("something is appended");
    run.from.get()..run.batches.last().map_or(run.from, |it| it.header.end()).get()
}

#[test]
fn a_source_whose_epoch_ends_too_soon_or_never_was_has_been_truncated() {
    for ((epoch, end), agreed) in [((3, 10), None), ((3, 8), Some(8)), ((2, 40), Some(9))] {
        let mut rig = Rig::new(5, copy());
        rig.confirm(epoch, end);
        assert_eq!(rig.halt(), agreed.map(|it| HaltCause::Truncated(Offset::new(it))));
        assert_eq!(rig.fetcher.fetch_request(1 << 20).is_some(), agreed.is_none());
    }
}

#[test]
fn after_any_error_the_source_must_confirm_the_copy_again() {
    let failures: [fn(&mut Rig); 3] = [
        |rig| rig.refuse(ErrorCode::FencedLeaderEpoch),
        |rig| rig.fetcher.start_over(),
        |rig| rig.fetcher.take_receipt(KEY, None),
    ];
    for fail in failures {
        let mut rig = Rig::confirmed();
        assert_eq!(offsets(rig.serve(0..12, &[9, 10, 11]).1), 10..12);
        fail(&mut rig);
        rig.locate(copy());
        rig.confirm(3, 12);
        let (asked, run) = rig.serve(0..12, &[9, 10]);
        assert_eq!((asked, offsets(run)), (Some(9), 10..11));
    }
}

#[test]
fn a_leader_of_an_earlier_epoch_is_not_asked_and_halts_the_copy_only_if_it_stays() {
    let mut rig = Rig::new(2, copy());
    assert!(rig.fetcher.epochs_request().is_none() && rig.fetcher.take_wish_for_metadata());
    assert_eq!(rig.halt(), None);
    rig.now = rig.now + LONGEST_STALE_LISTING;
    rig.locate(copy());
    assert_eq!(rig.halt(), None, "the source may have been down since");
    rig.fetcher.listings += LEAST_STALE_LISTINGS;
    rig.locate(copy());
    assert_eq!(rig.halt(), Some(HaltCause::Truncated(Offset::new(9))));
}

#[test]
fn out_of_range_means_expired_or_truncated_unless_only_what_was_copied_is_gone() {
    let outcomes = [
        (11, Some(HaltCause::Expired(Offset::new(11)))),
        (4, Some(HaltCause::Truncated(Offset::new(9)))),
        (10, None),
    ];
    for (start, cause) in outcomes {
        let mut rig = Rig::confirmed();
        rig.be_out_of_range(start);
        assert_eq!(rig.halt(), cause);
    }
}

#[test]
fn a_new_copy_begins_at_the_sources_log_start_even_without_a_record() {
    for (bases, end) in [(&[500][..], 501), (&[], 500)] {
        let mut rig = Rig::new(5, CopiedLog::default());
        rig.be_out_of_range(500);
        let (asked, run) = rig.serve(500..end as i64, bases);
        assert_eq!((asked, offsets(run)), (Some(500), 0..end));
    }
}

#[test]
fn an_idle_partitions_log_start_is_proposed_until_the_broker_has_it() {
    let mut rig = Rig::confirmed();
    assert_eq!(rig.serve(6..10, &[9]).1.unwrap().source_start, Offset::new(6));
    rig.now = rig.now + REPEAT_AFTER;
    assert_eq!(rig.answer(None).1.unwrap().source_start, Offset::new(6));

    rig.fetcher.take_receipt(KEY, Some(CopiedLog { start: Offset::new(6), ..copy() }));
    rig.now = rig.now + REPEAT_AFTER;
    assert!(matches!(rig.answer(None), (None, None)), "a session names only what has changed");
}

#[test]
fn a_partition_that_is_never_idle_has_its_log_start_proposed_too() {
    let mut rig = Rig::confirmed();
    assert_eq!(rig.serve(2..11, &[9, 10]).1.unwrap().source_start, Offset::new(2));
    rig.now = rig.now + REPEAT_AFTER;
    assert_eq!(rig.serve(6..12, &[11]).1.unwrap().source_start, Offset::new(6));
}

#[test]
fn every_hole_after_a_copys_first_records_is_reported() {
    let mut rig = Rig::new(5, CopiedLog::default());
    let holes = [3, 4, 19].map(|base| rig.serve(0..20, &[base]).1.unwrap().has_holes);
    assert_eq!(holes, [false, false, true]);
}

#[test]
fn a_copy_that_has_lost_records_here_is_not_continued() {
    let rig = Rig::new(5, CopiedLog { has_loss: true, ..copy() });
    assert_eq!(rig.halt(), Some(HaltCause::LostHere));
}
