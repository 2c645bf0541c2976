//! Plays the broker for one coordinator: keeps its log and its clock, and collects its replies.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use hawser_coordinator::groups::Client;
use hawser_coordinator::{
    Context, Entry, Machine, Name, Output, Reply, Settings, Ticket, Workload,
};
use hawser_model::metadata::{Cluster, Partition, Record};
use hawser_model::{
    ClusterNow, LeaderEpoch, MetadataLogId, Offset, PartitionId, ProducerId, Timestamp, TopicId,
};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::peer::transaction::Delivery;

pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_secs(24 * 3600);
pub const METADATA_LOG_ID: MetadataLogId = MetadataLogId::new(7);

#[derive(Default)]
pub struct Stage<M> {
    pub machine: M,
    pub cluster: Cluster,
    pub settings: Settings,
    pub now: ClusterNow,
    pub log: Vec<Entry>,
    pub deliveries: Vec<Delivery>,
    /// The workload at the end of the last event. Each event is a step of its own.
    pub workload: Workload,
    pub commits_nothing: bool,
    pub user: Option<Name>,
    epoch: LeaderEpoch,
    replies: BTreeMap<Ticket, Reply>,
    issued: u64,
}

impl<M: Machine> Stage<M> {
    pub fn new() -> Self {
        let mut stage = Self::default();
        stage.cluster.apply(&Record::Genesis(METADATA_LOG_ID));
        stage
    }

    /// Creates the topic, or grows it.
    pub fn topic(&mut self, name: &str, partitions: u32) -> TopicId {
        let id = self.cluster.topic_named(name).map_or(self.cluster.next_topic(), |topic| topic.id);
        let settings = Box::default();
        let (version, epoch, replicas, known_committed, written_off) = Default::default();
        let partition = Partition {
            start: Default::default(),
            version,
            epoch,
            leader: None,
            replicas,
            min_isr: 1,
            known_committed,
            written_off,
            moving: None,
            evidence: Default::default(),
            skips: Vec::new(),
            leader_gaps: Default::default(),
            tiered: None,
        };
        self.cluster.apply(&Record::Topic { id, name: name.into(), settings });
        for index in 0..partitions {
            self.cluster.apply(&Record::Partition(at(id, index), partition.clone()));
        }
        id
    }

    pub fn act<T>(&mut self, act: impl FnOnce(&mut M, &mut Context) -> T) -> T {
        let mut out = Output::default();
        let uncommitted_bytes =
            if self.commits_nothing { self.workload.uncommitted_bytes } else { 0 };
        self.workload = Workload { uncommitted_bytes, ..Workload::default() };
        let mut context = Context {
            now: self.now,
            epoch: self.epoch,
            settings: &self.settings,
            cluster: &self.cluster,
            new_producer_id: &mut || {
                self.issued += 1;
                ProducerId::new(self.issued)
            },
            out: &mut out,
            workload: &mut self.workload,
            user: self.user.clone(),
        };
        let result = act(&mut self.machine, &mut context);
        self.log.extend(out.entries);
        self.deliveries.extend(out.deliveries);
        for (ticket, reply) in out.replies {
            assert!(self.replies.insert(ticket, reply).is_none(), "{ticket:?} was answered twice");
        }
        result
    }

    pub fn ask(&mut self, act: impl FnOnce(&mut M, &mut Context, Ticket)) -> Ticket {
        self.issued += 1;
        let ticket = Ticket(self.issued);
        self.act(|machine, context| act(machine, context, ticket));
        ticket
    }

    pub fn reply(&self, ticket: Ticket) -> Option<&Reply> {
        self.replies.get(&ticket)
    }

    pub fn wake(&mut self) {
        self.act(|machine, context| {
            context.workload.is_for_timers = true;
            machine.wake(context);
        });
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.now.instant + time;
        loop {
            let instant = self.machine.next_wake().map_or(end, |next| next.min(end));
            self.now = ClusterNow::exactly(instant, Timestamp::new(instant.get() as i64 / 1000));
            self.wake();
            if instant == end {
                return;
            }
        }
    }

    /// Compacts the log as far as it can be, and lets a new coordinator load what is left.
    pub fn fail_over(&mut self) {
        let mut seen = BTreeSet::new();
        for entry in self.log.iter_mut().rev() {
            if let Entry::Records(records) = entry {
                records.reverse();
                records.retain(|record| seen.insert(record.key.clone()));
                records.reverse();
            }
        }
        self.log.retain(|entry| *entry != Entry::Records(Vec::new()));
        self.epoch = self.epoch.next();
        self.machine = M::default();
        self.deliveries.clear();
        for entry in &self.log {
            let batch =
                entry.to_batch(self.now.latest).place(Offset::ZERO, self.epoch, self.now.latest);
            self.machine.replay(&Entry::from_batch(&batch).unwrap()).unwrap();
        }
        self.act(M::resume);
    }
}

pub fn at(topic: TopicId, index: u32) -> PartitionId {
    PartitionId { topic, index }
}

pub fn text(text: &str) -> StrBytes {
    text.to_owned().into()
}

pub fn client() -> Client {
    Client { id: "billing".into(), host: Ipv4Addr::LOCALHOST.into(), user: None }
}
