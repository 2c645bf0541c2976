//! A consumer of every partition, with fetch sessions and, in newer versions, epoch validation.
//!
//! # Invariant
//!
//! Its position is always one that a broker gave it. So it must get the very next batch, never be
//! told of a truncation, and be out of range only where retention has passed it.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{LeaderEpoch, NodeId, Offset};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::fetch_request::ForgottenTopic;
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::{
    FetchRequest, ListOffsetsRequest, OffsetForLeaderEpochRequest,
};

use super::requests::{self, EARLIEST, NO_EPOCH, Want};
use super::{Client, Port, Routes, Target};
use crate::agenda::{Time, millis};
use crate::checks::History;
use crate::dice::Dice;
use crate::world::{CallId, Reply, Sim};

/// The first versions of Fetch that have sessions, and leader epochs.
const SESSIONS_FROM: i16 = 7;
const EPOCHS_FROM: i16 = 9;

/// The Java client throws on any other, but for out of range.
const RETRIABLE: [ErrorCode; 9] = [
    ErrorCode::NotLeaderOrFollower,
    ErrorCode::ReplicaNotAvailable,
    ErrorCode::KafkaStorageError,
    ErrorCode::FencedLeaderEpoch,
    ErrorCode::UnknownLeaderEpoch,
    ErrorCode::OffsetNotAvailable,
    ErrorCode::UnknownTopicOrPartition,
    ErrorCode::UnknownTopicId,
    ErrorCode::InconsistentTopicId,
];

pub struct Consumer {
    version: i16,
    max_wait: Duration,
    max_bytes: i32,
    /// A lazy one waits for its next tick before it fetches again, and so reads from disk.
    pause: Duration,
    routes: Routes,
    cursors: BTreeMap<Target, Cursor>,
    sessions: BTreeMap<NodeId, Session>,
    calls: BTreeMap<CallId, Purpose>,
}

#[derive(Default)]
struct Cursor {
    /// `None` until it has been looked up.
    position: Option<Offset>,
    last_batch_epoch: Option<LeaderEpoch>,
    /// The leader epoch in which the position was last found to be good.
    validated_in: i32,
    busy: bool,
    resume_at: Time,
}

#[derive(Default)]
struct Session {
    id: i32,
    epoch: i32,
    /// All that the broker has been asked for, and so all that it may answer.
    wants: BTreeMap<Target, Want>,
    busy: bool,
}

enum Purpose {
    Fetch,
    FindStart(Target),
    Validate(Target, i32),
}

impl Consumer {
    pub fn new(dice: &mut Dice) -> Self {
        let version = dice.one_of([4, 7, 11, 12, 13, 16, 18]);
        Self {
            version,
            max_wait: dice.time(millis(100)..millis(800)),
            max_bytes: dice.size(1000..=100_000) as i32,
            pause: dice.time(millis(20)..millis(400)),
            routes: Routes::new(version >= EPOCHS_FROM),
            cursors: BTreeMap::new(),
            sessions: BTreeMap::new(),
            calls: BTreeMap::new(),
        }
    }

    /// What to fetch from a broker. Partitions that need something else first get that instead.
    fn wants(&mut self, port: &mut Port, node: NodeId) -> BTreeMap<Target, Want> {
        let mut wants = BTreeMap::new();
        for target in self.routes.targets() {
            let Some(route) = self.routes.get(target).filter(|it| it.leader == node) else {
                continue;
            };
            let cursor = self.cursors.entry(target.clone()).or_default();
            if cursor.busy || cursor.resume_at > port.sim.now() {
                continue;
            }
            cursor.busy = true;
            let leader_epoch = if self.version >= EPOCHS_FROM { route.epoch } else { NO_EPOCH };
            match (cursor.position, cursor.last_batch_epoch) {
                (None, _) => {
                    let call = port.call(node, &requests::list_offset(target, EARLIEST), 4);
                    self.calls.insert(call, Purpose::FindStart(target.clone()));
                }
                (Some(_), Some(last)) if leader_epoch > cursor.validated_in => {
                    let request = requests::end_of_epoch(target, leader_epoch, last.to_wire());
                    let purpose = Purpose::Validate(target.clone(), leader_epoch);
                    self.calls.insert(port.call(node, &request, 4), purpose);
                }
                (Some(offset), _) => {
                    let want = Want { offset, leader_epoch, max_bytes: self.max_bytes };
                    wants.insert(target.clone(), want);
                }
            }
        }
        wants
    }

    fn fetch_from(&mut self, port: &mut Port, node: NodeId) {
        if self.sessions.get(&node).is_some_and(|session| session.busy) {
            return;
        }
        let wants = self.wants(port, node);
        if wants.is_empty() {
            return;
        }
        let session = self.sessions.entry(node).or_default();
        let changed = wants.iter().filter(|(target, want)| session.wants.get(target) != Some(want));
        let changed: Vec<_> = changed.map(|(target, want)| (target, *want)).collect();
        let mut request = requests::fetch(&changed, self.max_wait);
        if self.version >= SESSIONS_FROM {
            let dropped = session.wants.keys().filter(|target| !wants.contains_key(target));
            request.forgotten_topics_data = dropped.map(forget).collect();
            (request.session_id, request.session_epoch) = (session.id, session.epoch);
        }
        (session.wants, session.busy) = (wants, true);
        self.calls.insert(port.call(node, &request, self.version), Purpose::Fetch);
    }

    fn fetched(&mut self, port: &mut Port, reply: &Reply) {
        let session = self.sessions.remove(&reply.node).expect("a fetch has its session");
        for target in session.wants.keys() {
            self.cursors.entry(target.clone()).or_default().busy = false;
        }
        let Some(response) = reply.to::<FetchRequest>().filter(|it| it.error_code == 0) else {
            return session.wants.keys().for_each(|target| self.back_off(port, target));
        };
        port.sim.coverage().count_if(session.id != 0, "fetch: within a session");
        for topic in response.responses {
            for data in topic.partitions {
                let mut asked = session.wants.keys();
                let target =
                    asked.find(|it| it.is(&topic.topic, topic.topic_id, data.partition_index));
                self.take(port, target.expect("only what was asked for is answered"), data);
            }
        }
        if response.session_id != 0 {
            let (id, epoch) = (response.session_id, session.epoch + 1);
            self.sessions
                .insert(reply.node, Session { id, epoch, wants: session.wants, busy: false });
        }
    }

    fn take(&mut self, port: &mut Port, target: &Target, data: PartitionData) {
        let Some(id) = port.sim.id_of(target) else { return };
        let cursor = self.cursors.entry(target.clone()).or_default();
        let mut position = cursor.position.expect("it fetched from its position");
        match ErrorCode::try_from_code(data.error_code) {
            None => {
                for batch in Batch::parse_all(data.records.unwrap_or_default()).expect("intact") {
                    let offsets = batch.header.base..batch.header.end();
                    assert!(
                        port.sim.checks.comes_next(id, position, &offsets),
                        "{id} gave {offsets:?} for {position}"
                    );
                    position = offsets.end;
                    cursor.last_batch_epoch = Some(batch.header.epoch);
                }
                cursor.position = Some(position);
            }
            Some(ErrorCode::OffsetOutOfRange) => {
                port.sim.checks.told_out_of_range(id, position);
                *cursor = Cursor::default();
            }
            Some(code) => {
                assert!(RETRIABLE.contains(&code), "a fetch of {id} was refused with {code:?}");
                let hint = data.current_leader;
                self.routes.learn(target, *hint.leader_id, hint.leader_epoch);
                self.back_off(port, target);
            }
        }
    }

    fn found_start(&mut self, port: &mut Port, target: &Target, reply: &Reply) {
        let response = reply.to::<ListOffsetsRequest>();
        let position = response.and_then(|it| Offset::from_wire(it.topics[0].partitions[0].offset));
        self.cursors.insert(target.clone(), Cursor { position, ..Cursor::default() });
        if position.is_none() {
            self.back_off(port, target);
        }
    }

    fn validated(&mut self, port: &mut Port, target: &Target, epoch: i32, reply: &Reply) {
        let cursor = self.cursors.entry(target.clone()).or_default();
        cursor.busy = false;
        let result =
            reply.to::<OffsetForLeaderEpochRequest>().map(|it| it.topics[0].partitions[0].clone());
        let Some(result) = result.filter(|result| result.error_code == 0) else {
            return self.back_off(port, target);
        };
        port.sim.coverage().count("client: validated its position");
        let (position, end) = (cursor.position, Offset::from_wire(result.end_offset));
        let is_live = port.sim.id_of(target).is_some();
        assert!(end >= position || !is_live, "{target:?} was cut from {position:?} to {end:?}");
        cursor.validated_in = epoch;
    }

    fn back_off(&mut self, port: &mut Port, target: &Target) {
        self.cursors.entry(target.clone()).or_default().resume_at = port.sim.now() + millis(100);
        self.routes.doubt(port);
    }
}

fn forget(target: &Target) -> ForgottenTopic {
    ForgottenTopic::default()
        .with_topic(target.topic.clone())
        .with_topic_id(target.topic_id)
        .with_partitions(vec![target.index])
}

impl Client for Consumer {
    fn tick(&mut self, port: &mut Port) -> Duration {
        self.routes.tick(port);
        port.sim.setup.brokers().for_each(|node| self.fetch_from(port, node));
        if port.is_finishing() { millis(20) } else { self.pause }
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        if self.routes.receive(port, &reply) {
            return;
        }
        match self.calls.remove(&reply.call).expect("a reply has its call") {
            Purpose::Fetch => self.fetched(port, &reply),
            Purpose::FindStart(target) => self.found_start(port, &target, &reply),
            Purpose::Validate(target, epoch) => self.validated(port, &target, epoch, &reply),
        }
        if self.pause < millis(100) {
            self.fetch_from(port, reply.node);
        }
    }

    fn is_done(&self, sim: &Sim) -> Result<(), String> {
        let behind = self.cursors.iter().find(|(target, cursor)| {
            let history = sim.id_of(target).and_then(|id| sim.checks.history(id));
            history.is_some_and(|history| cursor.position < Some(History::end(history)))
        });
        behind.map_or(Ok(()), |(target, cursor)| {
            Err(format!("a consumer is stuck at {:?} of {target:?}", cursor.position))
        })
    }
}
