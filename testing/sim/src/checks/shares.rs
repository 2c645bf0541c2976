//! Gives the judge of share groups its history: each request and answer as it passes a broker's socket, what the
//! logs hold, and when their leaders have changed.
//!
//! # Invariant
//!
//! An answer counts even if its client never gets it. So only a broker's death leaves a fetch unknown, and few
//! records have the excuse that they may have been delivered unseen.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_broker::ConnectionId;
use hawser_model::{LeaderEpoch, NodeId, Offset, PartitionId};
use hawser_protocol::batch::{Batch, Kind, Outcome};
use hawser_protocol::kafka::Header;
use hawser_protocol::kafka::messages::{ApiKey, ShareAcknowledgeRequest, ShareFetchRequest};
use hawser_share_judge::history::{self as judged, DeadLetter, NEVER, Partition, Span, Stored};
use hawser_share_judge::{Decoder, Recorder, Request, Response, Rule, Tally, check};

use super::answers::{request, response};
use super::entry::records_of;
use super::{Checks, History};
use crate::agenda::Time;

/// Only brokers write to this topic.
pub const DEAD_LETTER_TOPIC: &str = "dlq.jobs";

/// Some producers compress.
pub const DECODER: Decoder = Decoder(|bytes| {
    let batches = Batch::parse_all(bytes).expect("intact").into_iter();
    let data = batches.filter(|it| !matches!(it.header.contents.kind, Kind::Marker { .. }));
    let records = data.flat_map(|it| records_of(&it));
    Ok(records.map(|it| (it.offset.to_wire(), it.value.map(Bytes::from))).collect())
});

#[derive(Default)]
pub struct Shares {
    pub recorder: Recorder,
    brokers: BTreeMap<ConnectionId, NodeId>,
    watched: BTreeMap<PartitionId, Watch>,
    looked_at: Time,
}

/// What has been seen of a partition at each request and answer.
struct Watch {
    name: Partition,
    /// Each with the last time before it was seen.
    leaders: Vec<((Option<NodeId>, LeaderEpoch), Time)>,
    starts: Vec<(Offset, Time)>,
    /// Each with the time when it was seen.
    told_ends: Vec<(Offset, Time)>,
    /// When a broker served it that was not its leader any more.
    stale_answers: Vec<Time>,
}

fn note<T: PartialEq>(seen: &mut Vec<(T, Time)>, value: T, at: Time) {
    if seen.last().is_none_or(|it| it.0 != value) {
        seen.push((value, at));
    }
}

fn passed_at(seen: &[(Offset, Time)], offset: Offset) -> Time {
    seen.iter().find(|it| it.0 > offset).map_or(NEVER, |it| it.1)
}

impl Checks {
    pub fn watch_shares_of(&mut self, id: PartitionId, name: Partition) {
        let (leaders, starts, told_ends, stale_answers) = Default::default();
        self.shares.watched.insert(id, Watch { name, leaders, starts, told_ends, stale_answers });
        self.shares.recorder.decoder = DECODER;
    }

    fn look_at_shared_partitions(&mut self) {
        let now = self.time.now();
        let before = std::mem::replace(&mut self.shares.looked_at, now);
        for (&id, watch) in &mut self.shares.watched {
            let Some(partition) = self.metadata.cluster.partition(id) else { continue };
            let leader = partition.leading_replica().map(|it| it.node);
            note(&mut watch.leaders, (leader, partition.epoch), before);
            if let Some(history) = self.histories.get(&id) {
                note(&mut watch.starts, history.start.max(partition.start.offset), before);
                note(&mut watch.told_ends, history.told_end, now);
            }
        }
    }

    pub(crate) fn share_asked(
        &mut self,
        node: NodeId,
        on: ConnectionId,
        header: &Header,
        frame: &Bytes,
    ) {
        let asked = match header.key {
            ApiKey::ShareFetch => Request::Fetch(request(header, frame.clone())),
            ApiKey::ShareAcknowledge => Request::Acknowledge(request(header, frame.clone())),
            _ => return,
        };
        self.look_at_shared_partitions();
        self.shares.brokers.insert(on, node);
        self.shares.recorder.send(self.time.now(), (on.0, node.to_wire()), &asked);
    }

    pub(crate) fn share_answered(
        &mut self,
        node: NodeId,
        on: ConnectionId,
        header: &Header,
        frame: &Bytes,
    ) {
        let (answer, served) = match header.key {
            ApiKey::ShareFetch => {
                let answer = response::<ShareFetchRequest>(header, frame.clone());
                let rows = answer.responses.iter().flat_map(|topic| {
                    let served = topic.partitions.iter().filter(|it| it.error_code == 0);
                    served.map(|it| Partition { topic: topic.topic_id, index: it.partition_index })
                });
                let served = Vec::from_iter(rows);
                (Response::Fetch(answer), served)
            }
            ApiKey::ShareAcknowledge => {
                let answer = response::<ShareAcknowledgeRequest>(header, frame.clone());
                (Response::Acknowledge(answer), Vec::new())
            }
            _ => return,
        };
        self.look_at_shared_partitions();
        let now = self.time.now();
        for watch in self.shares.watched.values_mut().filter(|it| served.contains(&it.name)) {
            let is_deposed = watch.leaders.last().is_some_and(|it| it.0.0 != Some(node));
            watch.stale_answers.extend(is_deposed.then_some(now));
        }
        self.shares.recorder.receive(now, on.0, &answer).expect("an answer has its request");
    }

    pub(crate) fn share_connection_closed(&mut self, id: ConnectionId) {
        self.shares.recorder.end_sessions(id.0, Some(self.time.now()));
    }

    pub(crate) fn share_broker_died(&mut self, node: NodeId) {
        for (id, _) in self.shares.brokers.extract_if(.., |_, it| *it == node) {
            self.shares.recorder.lose_by(self.time.now(), id.0);
        }
    }

    /// Each group must have been described without a lag since `drained_at`. Nothing is recorded afterwards.
    pub fn judge_shares(&mut self, drained_at: Time) {
        self.look_at_shared_partitions();
        let Shares { recorder, watched, .. } = std::mem::take(&mut self.shares);
        let mut history = judged::History { drained_at: Some(drained_at), ..recorder.finish() };
        let mut largest_batch = 0;
        for (&id, watch) in &watched {
            history.disruptions.insert(watch.name, self.disruptions_of(id, watch));
            let Some(log) = self.history(id) else { continue };
            history.logs.insert(watch.name, stored_in(log, watch));
            let spans = log.committed.values().map(|it| it.contents.span);
            largest_batch = spans.fold(largest_batch, u32::max);
        }
        history.groups.values_mut().for_each(|it| it.settings.reach += i64::from(largest_batch));
        for (group, id, letter) in self.dead_letters() {
            history.events_mut(&group, watched[&id].name).dead_letters.push(letter);
        }
        // While a disk or the object store is slow or away, the partitions in memory are rightly served alone.
        if let Some(violation) = check(&history).iter().find(|it| it.rule != Rule::Fairness) {
            panic!("{violation}");
        }
        let tally = Tally::of(&history);
        for (count, event) in [
            (tally.accepted, "share: accepted a record"),
            (tally.dead_letters, "share: wrote a dead letter"),
            (tally.last_attempts, "share: made a last attempt"),
            (tally.lost_fetches, "share: a fetch died with its broker"),
            (tally.not_held, "share: refused a member that was no holder"),
            (tally.renewed, "share: renewed a lock"),
        ] {
            (0..count).for_each(|_| self.coverage.count(event));
        }
    }

    /// A change lasts until some broker leads in its epoch, or in a later one.
    fn disruptions_of(&self, id: PartitionId, watch: &Watch) -> Vec<Span> {
        let changes = watch.leaders.iter().skip(1).map(|&((_, epoch), from)| {
            let later = self.led_ends.iter().filter(|(key, _)| key.0 == id && key.1 >= epoch);
            let until = later.filter_map(|(_, ends)| Some(ends.first()?.1)).min();
            Span { from, until: until.map_or(NEVER, |it| it.max(from)) }
        });
        changes.chain(watch.stale_answers.iter().map(|&at| Span { from: at, until: at })).collect()
    }

    /// Each with its group, and its record's partition.
    fn dead_letters(&self) -> Vec<(String, PartitionId, DeadLetter)> {
        let topic = self.cluster().topic_named(DEAD_LETTER_TOPIC).expect("it was created");
        let mut letters = Vec::new();
        for log in topic.partitions().filter_map(|(id, _)| self.history(id)) {
            for entry in log.committed.values().filter(|it| !it.is_skip()) {
                let records = log.written(entry).batch.records().expect("well-formed records");
                for record in records.iter() {
                    let field = |name: &str| {
                        let key = format!("__dlq.errors.{name}");
                        let found = record.headers().into_iter().find(|it| it.0 == key.as_bytes());
                        let value = found.and_then(|it| it.1).expect("a letter has it");
                        String::from_utf8_lossy(value).into_owned()
                    };
                    let number = |name| field(name).parse::<i64>().expect("it is a number");
                    let topic = self.cluster().topic_named(&field("topic")).expect("it lasts").id;
                    let id = PartitionId { topic, index: number("partition") as u32 };
                    let value = Some(record.value.map(Bytes::copy_from_slice));
                    letters.push((
                        field("group"),
                        id,
                        DeadLetter { offset: number("offset"), value },
                    ));
                }
            }
        }
        letters
    }
}

/// Only a topic that may be compacted has keys.
fn stored_in(log: &History, watch: &Watch) -> BTreeMap<i64, Stored> {
    let (mut stored, mut last_of_key) = (BTreeMap::<i64, Stored>::new(), BTreeMap::new());
    // The offsets of each open transaction, each with whether it has a key, and all that are not stable yet.
    let (mut open, mut unstable) = (BTreeMap::<_, Vec<(i64, bool)>>::new(), Vec::new());
    for entry in log.committed.values().filter(|it| !it.is_skip()) {
        let written =
            Span { from: log.appended_at(entry), until: passed_at(&watch.told_ends, entry.base) };
        let producer = entry.contents.producer.map(|it| it.id);
        let may_go = |it: &mut Stored| it.gone_from = it.gone_from.min(written.from);
        if let Kind::Marker { outcome, .. } = entry.contents.kind {
            for (offset, has_key) in
                open.remove(&producer).filter(|_| outcome == Outcome::Abort).unwrap_or_default()
            {
                unstable.retain(|it| *it != offset);
                stored.get_mut(&offset).filter(|_| has_key).map(may_go);
            }
        } else {
            for record in log.written(entry).records() {
                let (offset, value) =
                    (record.offset.to_wire(), record.value.clone().map(Bytes::from));
                let gone_from = passed_at(&watch.starts, record.offset);
                stored.insert(offset, Stored { value, written, stable: None, gone_from });
                unstable.push(offset);
                if entry.contents.kind == Kind::Transactional {
                    open.entry(producer).or_default().push((offset, record.key.is_some()));
                }
                if let Some(key) = &record.key {
                    let earlier = last_of_key.insert(key, offset);
                    let own = record.value.is_none().then_some(offset);
                    earlier
                        .into_iter()
                        .chain(own)
                        .for_each(|it| _ = stored.get_mut(&it).map(may_go));
                }
            }
        }
        let stable_end = open.values().map(|it| it[0].0).min().unwrap_or(i64::MAX);
        for offset in unstable.extract_if(.., |it| *it < stable_end) {
            stored.entry(offset).and_modify(|it| it.stable = Some(written));
        }
    }
    stored
}
