//! A member that does everything a share consumer may do, by a seed, and a few things that it may not.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::{
    ShareAcknowledgeRequest, ShareFetchRequest, share_acknowledge_request as acknowledge,
    share_fetch_request as fetch,
};
use kafka_protocol::protocol::StrBytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::history::{Kind, Partition};
use crate::recorder::{Decoder, Request, Response};

/// A record whose value ends with this is always released, until it is out of attempts.
pub const POISON: u8 = b'!';
const MAX_WAIT_MS: i32 = 50;

pub enum Step {
    /// In version 2.
    Send(Request),
    Pause(Duration),
    /// Close the connection, and [`Member::connect`] again.
    HangUp,
}

pub struct Member {
    group: String,
    name: String,
    rng: StdRng,
    /// Whether it keeps its id on a new connection.
    pub keeps_its_id: bool,
    /// Whether it only finishes records, as fast as it can.
    pub is_calm: bool,
    pub decoder: Decoder,
    connections: u32,
    partitions: Vec<Partition>,
    /// `None` once the session is over.
    epoch: Option<i32>,
    /// Each with what it must be told, if there is no choice.
    held: BTreeMap<(Partition, i64), Option<Kind>>,
    last_acquired: Option<(Partition, i64)>,
    lock: Duration,
}

type Kinds = BTreeMap<(Partition, i64), Kind>;

/// The two requests have equal fields in different types.
macro_rules! topics {
    ($module:ident::{$topic:ident, $row:ident}, $rows:expr) => {{
        let mut topics = BTreeMap::<_, Vec<_>>::new();
        for (partition, batches) in $rows {
            let batch = |(first, last, types)| {
                let batch = $module::AcknowledgementBatch::default().with_acknowledge_types(types);
                batch.with_first_offset(first).with_last_offset(last)
            };
            let row = $module::$row::default().with_partition_index(partition.index);
            let row = row.with_acknowledgement_batches(batches.into_iter().map(batch).collect());
            topics.entry(partition.topic).or_default().push(row);
        }
        let topic = |(id, rows)| $module::$topic::default().with_topic_id(id).with_partitions(rows);
        topics.into_iter().map(topic).collect()
    }};
}

/// Adjacent offsets share a range, which has one type if all are alike.
fn ranges_of(kinds: &Kinds) -> BTreeMap<Partition, Vec<(i64, i64, Vec<i8>)>> {
    let mut rows = BTreeMap::<_, Vec<(i64, i64, Vec<i8>)>>::new();
    for (&(partition, offset), &kind) in kinds {
        let row = rows.entry(partition).or_default();
        match row.last_mut().filter(|it| it.1 + 1 == offset) {
            Some((_, last, types)) => (*last, ()) = (offset, types.push(kind as i8)),
            None => row.push((offset, offset, vec![kind as i8])),
        }
    }
    let alike = rows.values_mut().flatten().filter(|it| it.2.iter().all(|kind| *kind == it.2[0]));
    alike.for_each(|it| it.2.truncate(1));
    rows
}

impl Member {
    pub fn new(group: &str, name: &str, seed: u64) -> Self {
        let (connections, partitions, epoch, held, last_acquired, lock) = Default::default();
        let (group, name, rng) = (group.to_owned(), name.to_owned(), StdRng::seed_from_u64(seed));
        Self {
            group,
            name,
            rng,
            keeps_its_id: true,
            is_calm: false,
            decoder: Decoder::default(),
            connections,
            partitions,
            epoch,
            held,
            last_acquired,
            lock,
        }
    }

    /// It has a new connection, to the leader of these partitions.
    pub fn connect(&mut self, partitions: Vec<Partition>) {
        (self.partitions, self.epoch, self.last_acquired) = (partitions, Some(0), None);
        self.connections += u32::from(!self.keeps_its_id);
        self.held.clear();
    }

    pub fn next_step(&mut self) -> Step {
        let Some(epoch) = self.epoch else { return Step::HangUp };
        let roll =
            if self.is_calm || epoch == 0 { u32::MAX } else { self.rng.random_range(0..200) };
        let holds = !self.held.is_empty();
        match roll {
            0..2 => Step::HangUp,
            2..4 => {
                let kinds = self.decide(0.5);
                self.epoch = None;
                self.acknowledge(-1, &kinds)
            }
            4..6 if holds => Step::Pause(self.lock.mul_f64(1.3)),
            6..10 if holds => Step::Pause(self.lock.mul_f64(0.6)),
            10..24 if holds => self.renew(epoch),
            24..30 if let Some((partition, last)) = self.last_acquired => {
                let stray = (partition, (last + self.rng.random_range(-10..10)).max(0));
                let mut kinds = self.decide(0.5);
                if !self.held.contains_key(&stray) {
                    kinds.entry(stray).or_insert(
                        *[Kind::Accept, Kind::Release]
                            .choose(&mut self.rng)
                            .expect("there are two"),
                    );
                }
                self.acknowledge(epoch, &kinds)
            }
            30..100 if holds => {
                let kinds = self.decide(0.9);
                self.acknowledge(epoch, &kinds)
            }
            _ => {
                let kinds = self.decide(if self.is_calm { 1.0 } else { 0.9 });
                self.fetch(epoch, &kinds)
            }
        }
    }

    pub fn take(&mut self, response: &Response) {
        let is_sound = match response {
            Response::Acknowledge(it) => it.error_code == 0,
            Response::Fetch(it) => {
                self.lock = self
                    .lock
                    .max(Duration::from_millis(it.acquisition_lock_timeout_ms.max(0) as u64));
                let rows = it
                    .responses
                    .iter()
                    .flat_map(|it| it.partitions.iter().map(move |row| (it.topic_id, row)));
                for (topic, row) in rows.clone() {
                    let partition = Partition { topic, index: row.partition_index };
                    let values =
                        self.decoder.0(row.records.clone().unwrap_or_default()).unwrap_or_default();
                    for offset in
                        row.acquired_records.iter().flat_map(|it| it.first_offset..=it.last_offset)
                    {
                        let kind = match values.get(&offset) {
                            None => Some(Kind::Gap),
                            Some(Some(value)) if value.last() == Some(&POISON) => {
                                Some(Kind::Release)
                            }
                            Some(_) => None,
                        };
                        self.held.insert((partition, offset), kind);
                        self.last_acquired = Some((partition, offset));
                    }
                }
                it.error_code == 0 && rows.into_iter().all(|it| it.1.error_code == 0)
            }
        };
        self.epoch = self.epoch.filter(|_| is_sound).map(|it| it + 1);
    }

    /// Lets go of each record with this probability.
    fn decide(&mut self, share: f64) -> Kinds {
        let chosen = Vec::from_iter(self.held.extract_if(.., |_, _| self.rng.random_bool(share)));
        let decide = |(at, kind): (_, Option<Kind>)| {
            let free = match self.rng.random_range(0..20) {
                0 if !self.is_calm => Kind::Reject,
                1..3 if !self.is_calm => Kind::Release,
                _ => Kind::Accept,
            };
            (at, kind.unwrap_or(free))
        };
        chosen.into_iter().map(decide).collect()
    }

    fn renew(&mut self, epoch: i32) -> Step {
        let kinds = Kinds::from_iter(self.held.keys().map(|&it| (it, Kind::Renew)));
        if self.rng.random() { self.acknowledge(epoch, &kinds) } else { self.fetch(epoch, &kinds) }
    }

    fn ids(&self) -> (Option<kafka_protocol::messages::GroupId>, Option<StrBytes>) {
        let member = format!("{}.{}", self.name, self.connections);
        (Some(StrBytes::from(self.group.clone()).into()), Some(member.into()))
    }

    fn acknowledge(&self, epoch: i32, kinds: &Kinds) -> Step {
        let (group, member) = self.ids();
        let request = ShareAcknowledgeRequest::default()
            .with_group_id(group)
            .with_member_id(member)
            .with_share_session_epoch(epoch)
            .with_is_renew_ack(kinds.values().any(|it| *it == Kind::Renew))
            .with_topics(
                topics!(acknowledge::{AcknowledgeTopic, AcknowledgePartition}, ranges_of(kinds)),
            );
        Step::Send(Request::Acknowledge(request))
    }

    fn fetch(&mut self, epoch: i32, kinds: &Kinds) -> Step {
        let ((group, member), mut rows) = (self.ids(), ranges_of(kinds));
        if epoch == 0 {
            rows.extend(self.partitions.iter().map(|&it| (it, Vec::new())));
        }
        let request = ShareFetchRequest::default()
            .with_group_id(group)
            .with_member_id(member)
            .with_share_session_epoch(epoch)
            .with_topics(topics!(fetch::{FetchTopic, FetchPartition}, rows));
        if kinds.values().any(|it| *it == Kind::Renew) {
            return Step::Send(Request::Fetch(request.with_is_renew_ack(true).with_max_bytes(0)));
        }
        let mut one_of = |all: &[i32]| *all.choose(&mut self.rng).expect("there are some");
        let request = request
            .with_max_wait_ms(MAX_WAIT_MS)
            .with_min_bytes(1)
            .with_max_bytes(one_of(&[1, 1000, 1 << 20, 1 << 20]))
            .with_max_records(one_of(&[1, 5, 20, 500]))
            .with_batch_size(one_of(&[1, 5, 500]))
            .with_share_acquire_mode(one_of(&[0, 1]) as i8);
        Step::Send(Request::Fetch(request))
    }
}
