//! All of a cluster's brokers, for commands that must reach a leader or a coordinator.
//!
//! # Invariant
//!
//! After any failure the cached metadata and connections are dropped, so no retry uses a stale
//! leader or reads a late response from an old connection. A topic's name stands for the topic that had it
//! when the command first looked: offsets mean nothing in another of that name.

mod fetch;
mod partitions;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::client::{CLIENT_ID, Call};
use hawser_protocol::kafka::messages::{ApiKey, ApiVersionsRequest, BrokerId};
use uuid::Uuid;

pub use self::partitions::{Isolation, Offsets, Position};
use super::target::HttpPort;
use super::{Connection, Target};

/// Outlasts any failover, and a restart of the whole cluster.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Retries are reported to the user only once they have gone on for this long.
const QUIET_FOR: Duration = Duration::from_secs(2);
/// The first that has the client's name.
const API_VERSIONS_VERSION: i16 = 3;

pub struct Brokers<'a> {
    target: &'a Target,
    addresses: BTreeMap<BrokerId, String>,
    leaders: BTreeMap<String, Vec<BrokerId>>,
    topic_ids: BTreeMap<String, Uuid>,
    /// When it last looked for new partitions.
    refreshed_at: Instant,
    open: BTreeMap<BrokerId, Connection>,
}

#[derive(Debug, thiserror::Error)]
#[error("the topic '{0}' has been deleted and created again since this command began")]
struct Recreated(String);

impl<'a> Brokers<'a> {
    pub fn of(target: &'a Target) -> Result<Self> {
        let (leaders, topic_ids, open) = Default::default();
        Ok(Self {
            target,
            addresses: target.addresses()?,
            leaders,
            topic_ids,
            refreshed_at: Instant::now(),
            open,
        })
    }

    /// The brokers that are up.
    pub fn ids(&self) -> Vec<BrokerId> {
        self.addresses.keys().copied().collect()
    }

    /// The leader of each of the topic's partitions, in order.
    pub fn leaders(&mut self, topic: &str) -> Result<&[BrokerId]> {
        if !self.leaders.contains_key(topic) {
            let found = self.target.topic(topic)?;
            let id = self.topic_ids.entry(topic.to_owned()).or_insert(found.topic_id);
            ensure!(*id == found.topic_id, Recreated(topic.to_owned()));
            let mut partitions = found.partitions;
            partitions.sort_by_key(|partition| partition.partition_index);
            let leaders = partitions.iter().map(|partition| partition.leader_id).collect();
            self.leaders.insert(topic.to_owned(), leaders);
        }
        Ok(&self.leaders[topic])
    }

    pub fn topic_id(&mut self, topic: &str) -> Result<Uuid> {
        self.leaders(topic)?;
        Ok(self.topic_ids[topic])
    }

    /// The present leader of each partition of `__consumer_offsets`, or -1 if it is offline. There are
    /// none if that topic does not exist yet, or this user may not describe it.
    pub fn group_coordinators(&self) -> Result<Vec<BrokerId>> {
        let topics = self.target.metadata_with_errors(&[Topic::GROUPS.to_owned()])?.topics;
        Ok(topics.iter().flat_map(|it| &it.partitions).map(|it| it.leader_id).collect())
    }

    /// Sorts some of a topic's partitions by who leads them.
    pub fn by_leader(
        &mut self,
        topic: &str,
        partitions: impl IntoIterator<Item = i32>,
    ) -> Result<BTreeMap<BrokerId, Vec<i32>>> {
        let (leaders, mut sorted) = (self.leaders(topic)?, BTreeMap::<_, Vec<_>>::new());
        for index in partitions {
            let leader = leaders.get(index as usize).context(ErrorCode::UnknownTopicOrPartition)?;
            sorted.entry(*leader).or_default().push(index);
        }
        Ok(sorted)
    }

    pub fn http_port(&mut self, id: BrokerId) -> Result<HttpPort> {
        if !self.addresses.contains_key(&id) {
            return self.target.http_port_of_unlisted(id);
        }
        let port = HttpPort::of(self.connection(id)?)?;
        let reached = port.owner.broker;
        ensure!(reached == id, "the address of broker {} leads to broker {}", id.0, reached.0);
        Ok(port)
    }

    pub fn connection(&mut self, id: BrokerId) -> Result<&mut Connection> {
        if !self.open.contains_key(&id) {
            let advice = "a broker that this command needs is down; see `hawser status`";
            self.open.insert(id, self.target.connect(self.addresses.get(&id).context(advice)?)?);
        }
        Ok(self.open.get_mut(&id).expect("it was just opened"))
    }

    /// Keeps a command that has many of these within the limit on open files.
    pub fn close_others_if_many(&mut self, needed: &[BrokerId]) {
        const MANY: usize = 16;
        if self.open.len() > MANY {
            self.open.retain(|id, _| needed.contains(id));
        }
    }

    pub fn call<C: Call>(
        &mut self,
        id: BrokerId,
        request: &C,
        version: i16,
    ) -> Result<C::Response> {
        call_on(self.connection(id)?, request, version).inspect_err(|_| _ = self.open.remove(&id))
    }

    pub fn call_any<C: Call>(&self, request: &C, version: i16) -> Result<C::Response> {
        self.target.with_any_broker(|broker| call_on(broker, request, version))
    }

    /// Retries until the attempt succeeds, fails with a fatal error, or `RETRY_TIMEOUT` has passed.
    pub fn retry<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        let (began, mut has_spoken) = (Instant::now(), false);
        loop {
            let error = match attempt(self) {
                Err(error) if !is_final(&error) && began.elapsed() < RETRY_TIMEOUT => error,
                outcome => return outcome,
            };
            if began.elapsed() > QUIET_FOR && !std::mem::replace(&mut has_spoken, true) {
                eprintln!("still trying: {error:#}");
            }
            std::thread::sleep(RETRY_AFTER);
            self.open.clear();
            self.leaders.clear();
            if let Ok(addresses) = self.target.addresses() {
                self.addresses = addresses;
            }
        }
    }
}

/// Before a change it names itself. The broker then refuses a copy that may be late, where it would take a stock
/// client's after a probe.
fn call_on<C: Call>(broker: &mut Connection, request: &C, version: i16) -> Result<C::Response> {
    use ApiKey::{AlterShareGroupOffsets, CreateAcls, DeleteAcls, DeleteGroups, OffsetCommit};
    let changes = [OffsetCommit, DeleteGroups, AlterShareGroupOffsets, CreateAcls, DeleteAcls];
    if changes.iter().any(|&key| key as i16 == C::KEY) {
        let greeting = ApiVersionsRequest::default()
            .with_client_software_name(CLIENT_ID.into())
            .with_client_software_version(env!("CARGO_PKG_VERSION").into());
        broker.call(&greeting, API_VERSIONS_VERSION)?;
    }
    broker.call(request, version)
}

fn is_final(error: &anyhow::Error) -> bool {
    error.is::<Recreated>()
        || error.downcast_ref::<ErrorCode>().is_some_and(|code| !code.is_retriable())
}
