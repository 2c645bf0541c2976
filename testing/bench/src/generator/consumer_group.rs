//! The consumer group that a generator's readers belong to. Its members use the classic protocol:
//! they join, heartbeat, rebalance and commit offsets, for as long as the generator lives.
//!
//! # Invariant
//!
//! A partition is fetched only by the member that it is assigned to. The offset that the
//! coordinator holds is never below one whose commit it acknowledged, nor beyond what was read.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::error::{ParseResponseErrorCode, ResponseError};
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{self as m, GroupId, TopicName};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::admin::{Admin, persist};
use crate::wire::{Connection, ensure_success};

/// Between heartbeats, and between commits. Stock clients wait 3 s and 5 s.
const INTERVAL: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Duration = Duration::from_millis(100);
const SESSION_TIMEOUT_MS: i32 = 45_000;
const REBALANCE_TIMEOUT_MS: i32 = 8_000;
/// Longer than a rebalance, which a request to join waits for.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const PROTOCOL_TYPE: StrBytes = StrBytes::from_static_str("consumer");
const ASSIGNOR: StrBytes = StrBytes::from_static_str("roundrobin");
/// Of the subscriptions and assignments that members send one another.
const PAYLOAD_VERSION: i16 = 0;

/// Its members stop when it is dropped.
pub struct ConsumerGroup(Arc<State>);

struct State {
    admin: Admin,
    id: GroupId,
    topic: TopicName,
    partitions: FxHashMap<u32, Progress>,
    /// By member.
    assignments: Vec<Mutex<Vec<u32>>>,
    /// The first wrong answer that a member was given.
    complaint: OnceLock<String>,
    is_stopped: AtomicBool,
}

#[derive(Default)]
struct Progress {
    /// The next offset to read.
    position: AtomicI64,
    /// The last offset whose commit was acknowledged.
    committed: AtomicI64,
}

struct Member {
    group: Arc<State>,
    number: usize,
    id: StrBytes,
    /// `None` while it has to join.
    generation: Option<i32>,
}

impl ConsumerGroup {
    /// Returns once every partition is assigned. The first member joins alone, so that the others
    /// cause a rebalance.
    pub fn form(
        admin: Admin,
        id: GroupId,
        topic: TopicName,
        partitions: impl Iterator<Item = u32>,
        members: usize,
    ) -> Result<Self> {
        let group = Self(Arc::new(State {
            admin,
            id,
            topic,
            partitions: partitions.map(|it| (it, Progress::default())).collect(),
            assignments: (0..members).map(|_| Mutex::default()).collect(),
            complaint: OnceLock::new(),
            is_stopped: false.into(),
        }));
        for newcomers in [0..1, 1..members] {
            for number in newcomers.clone() {
                let (group, id) = (group.0.clone(), StrBytes::default());
                thread::spawn(move || Member { group, number, id, generation: None }.run());
            }
            persist(|| group.ensure_balanced(newcomers.end))?;
        }
        Ok(group)
    }

    pub fn assignment(&self, member: usize) -> Vec<u32> {
        self.0.assignments[member].lock().clone()
    }

    pub fn note_position(&self, partition: u32, offset: i64) {
        self.0.partitions[&partition].position.store(offset, Relaxed);
    }

    /// Waits until all that was read is committed, and checks that the coordinator agrees.
    pub fn audit(&self) -> Result<()> {
        let State { partitions, complaint, .. } = &*self.0;
        persist(|| {
            let is_behind = |it: &&Progress| it.committed.load(Relaxed) < it.position.load(Relaxed);
            let behind = partitions.values().filter(is_behind).count();
            ensure!(behind == 0, "the group cannot commit its offsets in {behind} partitions");
            self.0.check_offsets(&mut self.0.connect()?, partitions.keys().copied())
        })?;
        complaint.get().map_or(Ok(()), |complaint| bail!("{complaint}"))
    }

    fn ensure_balanced(&self, members: usize) -> Result<()> {
        let shares = Vec::from_iter(self.0.assignments.iter().map(|it| it.lock().len()));
        let total = self.0.partitions.len();
        let is_even = shares.iter().all(|&it| it <= total.div_ceil(members));
        ensure!(is_even && shares.iter().sum::<usize>() == total, "the members hold {shares:?}");
        Ok(())
    }
}

impl Drop for ConsumerGroup {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
    }
}

impl State {
    fn connect(&self) -> Result<Connection> {
        Connection::open(self.admin.coordinator(&self.id)?, REQUEST_TIMEOUT)
    }

    /// Fails if the coordinator gives no answer, and leaves a complaint if it gives a wrong one.
    fn check_offsets(
        &self,
        coordinator: &mut Connection,
        partitions: impl Iterator<Item = u32>,
    ) -> Result<()> {
        let committed = partitions.map(|it| (it, self.partitions[&it].committed.load(Relaxed)));
        let committed = FxHashMap::from_iter(committed);
        let topic = OffsetFetchRequestTopic::default()
            .with_name(self.topic.clone())
            .with_partition_indexes(committed.keys().map(|&it| it as i32).collect());
        let request = m::OffsetFetchRequest::default().with_group_id(self.id.clone());
        let answer = coordinator.call(&request.with_topics(Some(vec![topic])))?;
        ensure_success(answer.error_code)?;
        let answers = answer.topics.iter().flat_map(|it| &it.partitions);
        answers.clone().try_for_each(|it| ensure_success(it.error_code))?;
        let held = answers.map(|it| (it.partition_index as u32, it.committed_offset.max(0)));
        let held = FxHashMap::from_iter(held);
        for (partition, committed) in committed {
            let position = self.partitions[&partition].position.load(Relaxed);
            let held = held.get(&partition).copied().unwrap_or_default();
            if !(committed..=position).contains(&held) {
                self.complaint.get_or_init(|| {
                    format!(
                        "partition {partition}: the coordinator holds offset {held}, but the group \
                         has committed {committed} and read up to {position}"
                    )
                });
            }
        }
        Ok(())
    }

    fn assign(&self, members: &[JoinGroupResponseMember]) -> Vec<SyncGroupRequestAssignment> {
        let mut partitions = Vec::from_iter(self.partitions.keys().map(|&it| it as i32));
        partitions.sort_unstable();
        let assignment = |(first, member): (usize, &JoinGroupResponseMember)| {
            let share = partitions.iter().copied().skip(first).step_by(members.len()).collect();
            let share =
                TopicPartition::default().with_topic(self.topic.clone()).with_partitions(share);
            let share =
                m::ConsumerProtocolAssignment::default().with_assigned_partitions(vec![share]);
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(payload(&share))
        };
        members.iter().enumerate().map(assignment).collect()
    }
}

impl Member {
    fn run(mut self) {
        while !self.group.is_stopped.load(Relaxed) {
            // After any failure it finds the coordinator again, and goes on reading meanwhile.
            if self.group.connect().and_then(|mut it| self.attend(&mut it)).is_err() {
                thread::sleep(RETRY_BACKOFF);
            }
        }
    }

    fn attend(&mut self, coordinator: &mut Connection) -> Result<()> {
        while !self.group.is_stopped.load(Relaxed) {
            let Some(generation) = self.generation else {
                self.join(coordinator)?;
                continue;
            };
            let heartbeat = m::HeartbeatRequest::default()
                .with_group_id(self.group.id.clone())
                .with_member_id(self.id.clone())
                .with_generation_id(generation);
            let error_code = coordinator.call(&heartbeat)?.error_code;
            // The old generation may still commit while a rebalance gathers the members.
            self.commit(coordinator, generation)?;
            self.heed(error_code)?;
            thread::sleep(INTERVAL);
        }
        Ok(())
    }

    fn join(&mut self, coordinator: &mut Connection) -> Result<()> {
        let topics = vec![self.group.topic.0.clone()];
        let subscription = payload(&m::ConsumerProtocolSubscription::default().with_topics(topics));
        let protocol = JoinGroupRequestProtocol::default().with_name(ASSIGNOR);
        let join = m::JoinGroupRequest::default()
            .with_group_id(self.group.id.clone())
            .with_member_id(self.id.clone())
            .with_session_timeout_ms(SESSION_TIMEOUT_MS)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT_MS)
            .with_protocol_type(PROTOCOL_TYPE)
            .with_protocols(vec![protocol.with_metadata(subscription)]);
        let joined = coordinator.call(&join)?;
        if joined.error_code.err() == Some(ResponseError::MemberIdRequired) {
            self.id = joined.member_id;
            return Ok(());
        }
        self.heed(joined.error_code)?;

        // Only the group's leader is told of the members, so only it assigns anything.
        let sync = m::SyncGroupRequest::default()
            .with_group_id(self.group.id.clone())
            .with_member_id(self.id.clone())
            .with_generation_id(joined.generation_id)
            .with_assignments(self.group.assign(&joined.members));
        let mut synced = coordinator.call(&sync)?;
        self.heed(synced.error_code)?;
        let version = synced.assignment.try_get_i16().context("no assignment")?;
        let topics = m::ConsumerProtocolAssignment::decode(&mut synced.assignment, version)?;
        let assigned = topics.assigned_partitions.iter().flat_map(|it| &it.partitions);
        let assigned = assigned.map(|&it| it as u32);
        self.group.check_offsets(coordinator, assigned.clone())?;
        *self.group.assignments[self.number].lock() = assigned.collect();
        self.generation = Some(joined.generation_id);
        Ok(())
    }

    fn commit(&mut self, coordinator: &mut Connection, generation: i32) -> Result<()> {
        let group = self.group.clone();
        let position = |&it: &u32| (it as i32, group.partitions[&it].position.load(Relaxed));
        let positions =
            FxHashMap::from_iter(group.assignments[self.number].lock().iter().map(position));
        let partitions = positions.iter().map(|(&partition, &offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(partition)
                .with_committed_offset(offset)
        });
        let topic = OffsetCommitRequestTopic::default()
            .with_name(group.topic.clone())
            .with_partitions(partitions.collect());
        let request = m::OffsetCommitRequest::default()
            .with_group_id(group.id.clone())
            .with_member_id(self.id.clone())
            .with_generation_id_or_member_epoch(generation)
            .with_topics(vec![topic]);
        for answer in coordinator.call(&request)?.topics.iter().flat_map(|it| &it.partitions) {
            self.heed(answer.error_code)?;
            let progress = &group.partitions[&(answer.partition_index as u32)];
            progress.committed.store(positions[&answer.partition_index], Relaxed);
        }
        Ok(())
    }

    /// Gives up its partitions if the error says that its generation is over.
    fn heed(&mut self, error_code: i16) -> Result<()> {
        match error_code.err() {
            Some(ResponseError::UnknownMemberId) => self.id = StrBytes::default(),
            Some(ResponseError::RebalanceInProgress | ResponseError::IllegalGeneration) => {}
            _ => return ensure_success(error_code),
        }
        self.generation = None;
        self.group.assignments[self.number].lock().clear();
        ensure_success(error_code)
    }
}

fn payload(message: &impl Encodable) -> Bytes {
    let mut bytes = BytesMut::new();
    bytes.put_i16(PAYLOAD_VERSION);
    message.encode(&mut bytes, PAYLOAD_VERSION).expect("it uses only what its version has");
    bytes.freeze()
}
