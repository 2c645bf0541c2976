//! The metadata as it will be once everything decided so far has committed.
//!
//! # Invariant
//!
//! It changes only by records, and each is queued for the log, so replaying the log gives the same
//! cluster. Every partition here is at rest under the [`rules`]: whoever changes a broker or a disk
//! revises the partitions on it in the same batch.

mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, Cluster, DiskState, Partition, Record, Replica};
use hawser_model::{Instant, LeaderEpoch, Map, NodeId, Nonce, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::Candidate;
use hawser_storage::fs::Space;

use super::chronicle::Shifts;
use super::index::{Index, Size, is_displaced, place};
use super::racks::{Racks, most_in_one_rack};
use crate::ledger::{Decisions, Ledger};
use crate::notes::{Note, Notes};
use crate::rules::{self, Fitness, Report, Surroundings};

/// Longer than it takes a controller, even one that has just started, to fence a dead broker.
const OUTLIVING: Duration = Duration::from_secs(5);

pub struct Draft {
    cluster: Cluster,
    notes: Notes,
    pending: Decisions,
    /// Present during a trial.
    undo: Option<Vec<trial::Undo>>,
    pub index: Index,
    pub racks: Racks,
    /// What has been recorded and not yet told.
    pub shifts: Shifts,
    pub now: Instant,
    pub brokers_changed_at: Instant,
    comparison_wait: Duration,
    pub vacancies: BTreeMap<PartitionId, Vacancy>,
    /// Since when each partition's preferred replica has been able to lead, and has not.
    pub displaced: BTreeMap<PartitionId, Instant>,
    /// Each disk's room, as last reported.
    pub spaces: Map<Place, Space>,
}

/// An epoch without a leader.
#[derive(Clone)]
pub struct Vacancy {
    pub epoch: LeaderEpoch,
    pub since: Instant,
    /// Each is good only for the opening of the disk that it was made on.
    pub reports: BTreeMap<ReplicaId, (Nonce, Candidate)>,
    /// The replicas that stopped being holders during this vacancy only because their producer
    /// state was corrupt. Nothing has been committed without them.
    pub up_to_date: BTreeSet<ReplicaId>,
}

/// One partition's view of the draft.
pub struct View<'a> {
    draft: &'a Draft,
    vacancy: Option<&'a Vacancy>,
}

impl Draft {
    pub fn new(now: Instant, ledger: &Ledger, comparison_wait: Duration) -> Self {
        let mut draft = Self {
            cluster: Cluster::clone(&ledger.cluster),
            notes: Notes::default(),
            pending: Decisions::default(),
            undo: None,
            index: Index::default(),
            racks: Racks::default(),
            shifts: Shifts::default(),
            now,
            brokers_changed_at: now,
            comparison_wait,
            vacancies: BTreeMap::new(),
            displaced: BTreeMap::new(),
            spaces: Map::default(),
        };
        for (id, partition) in ledger.cluster.partitions() {
            draft.index.replace(id, None, Some(partition));
            draft.watch(id, Some(partition));
        }
        draft
    }

    /// Keeps a standby's draft level with the ledger, so that taking over costs nothing. Fails if
    /// the ledger has jumped to a snapshot.
    pub fn follow(mut self, now: Instant, ledger: &Ledger) -> Option<Self> {
        self.now = now;
        let position = self.cluster.position;
        if position == ledger.cluster.position {
            return Some(self);
        }
        for change in ledger.changes_after(position.index).filter(|_| ledger.contains(position))? {
            change.records.iter().for_each(|record| self.apply(record));
            self.cluster.reach(change.position);
        }
        Some(self)
    }

    /// From here on it runs ahead of the ledger.
    pub fn take_over(&mut self, ledger: &Ledger) {
        assert_eq!(self.cluster.position, ledger.cluster.position);
        self.notes = ledger.notes.clone();
        self.brokers_changed_at = self.now;
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.cluster.partition(id).expect("the partition is known")
    }

    /// As an operator knows it.
    pub fn name(&self, id: PartitionId) -> String {
        format!("{}-{}", self.topic_name(id), id.index)
    }

    pub fn topic_name(&self, id: PartitionId) -> &str {
        &self.cluster.topic(id.topic).expect("the topic is known").name
    }

    pub fn disk_state(&self, place: Place) -> Option<DiskState> {
        Some(self.cluster.broker(place.broker)?.disks.get(&place.disk)?.state)
    }

    pub fn fitness(&self, place: Place) -> Fitness {
        let Some(broker) = self.cluster.broker(place.broker) else { return Fitness::Gone };
        match (broker.state, broker.disks.get(&place.disk).map(|disk| disk.state)) {
            (_, None | Some(DiskState::Failed | DiskState::Replaced)) => Fitness::Gone,
            (BrokerState::Fenced, _) | (_, Some(DiskState::Absent)) => Fitness::Away,
            (BrokerState::Live, Some(DiskState::Online)) => Fitness::Healthy,
            _ => Fitness::Ailing,
        }
    }

    pub fn disk_session(&self, replica: &Replica) -> Option<Nonce> {
        Some(self.cluster.broker(replica.node)?.disks.get(&replica.disk)?.disk_session)
    }

    pub fn view(&self, id: PartitionId) -> View<'_> {
        View { draft: self, vacancy: self.vacancies.get(&id) }
    }

    /// The records that have not been proposed yet.
    pub fn pending(&self) -> &[Record] {
        &self.pending.records
    }

    pub fn take_decisions(&mut self) -> Decisions {
        std::mem::take(&mut self.pending)
    }

    pub fn note(&mut self, note: Note) {
        self.notes.apply(&note);
        self.pending.notes.push(note);
    }

    /// Notes that an operator has chosen these brokers for a partition.
    pub fn pin(&mut self, partition: PartitionId, brokers: &[NodeId]) {
        let in_one_rack = most_in_one_rack(&self.cluster, brokers);
        if self.notes.allowed_in_one_rack(partition) != Some(in_one_rack) {
            self.note(Note::Pinned { partition, in_one_rack });
        }
    }

    /// Notes that an operator has chosen a disk for a partition, which says nothing about racks.
    pub fn pin_disks(&mut self, partition: PartitionId) {
        if !self.notes.is_pinned(partition) {
            self.note(Note::Pinned { partition, in_one_rack: 1 });
        }
    }

    pub fn record(&mut self, record: Record) {
        let undo = self.undo.is_some().then(|| self.undo_for(&record));
        self.undo.iter_mut().zip(undo).for_each(|(list, undo)| list.push(undo));
        if let Record::Partition(id, new) = &record
            && let Some(old) = self.cluster.partition(*id)
        {
            self.shifts.observe(*id, old, new);
        }
        self.apply(&record);
        self.notes.follow(&record);
        self.pending.records.push(record);
    }

    fn apply(&mut self, record: &Record) {
        match record {
            Record::Partition(id, new) => {
                self.index.replace(*id, self.cluster.partition(*id), Some(new));
                self.watch(*id, Some(new));
            }
            Record::RemoveTopic(topic) => {
                let topic = self.cluster.topic(*topic).expect("the topic is known").clone();
                for (id, old) in topic.partitions() {
                    self.index.replace(id, Some(old), None);
                    self.watch(id, None);
                }
                self.index.forget_topic(topic.id);
            }
            Record::Broker(_) | Record::RemoveBroker(_) => self.brokers_changed_at = self.now,
            Record::Genesis(_)
            | Record::Controllers(_)
            | Record::Access(_)
            | Record::Topic { .. }
            | Record::LogStart(..)
            | Record::Throttle(_)
            | Record::Quota(_) => {}
        }
        self.cluster.apply(record);
    }

    pub fn resize(&mut self, id: PartitionId, size: Size) {
        if let Some(partition) = self.cluster.partition(id) {
            self.index.resize(id, partition, size);
        }
    }

    /// Notes what a partition needs, and starts and stops the clocks that run for it.
    fn watch(&mut self, id: PartitionId, partition: Option<&Partition>) {
        self.racks.watch(&self.cluster, id, partition);
        match partition.filter(|partition| partition.leader.is_none()) {
            Some(it) if self.vacancies.get(&id).is_some_and(|known| known.epoch == it.epoch) => {}
            Some(it) => {
                let (reports, up_to_date) = Default::default();
                let vacancy = Vacancy { epoch: it.epoch, since: self.now, reports, up_to_date };
                self.vacancies.insert(id, vacancy);
            }
            None => drop(self.vacancies.remove(&id)),
        }
        if partition.is_some_and(is_displaced) {
            self.displaced.entry(id).or_insert(self.now);
        } else {
            self.displaced.remove(&id);
        }
    }

    /// Records a broker. The caller must then revise whatever that affects.
    pub fn put_broker(&mut self, broker: Broker) {
        if self.cluster.broker(broker.id) != Some(&broker) {
            self.record(Record::Broker(Box::new(broker)));
        }
    }

    pub fn review_broker(&mut self, broker: NodeId) {
        self.review(self.index.partitions_on(broker));
    }

    pub fn review(&mut self, partitions: impl IntoIterator<Item = PartitionId>) {
        partitions.into_iter().for_each(|id| self.revise(id, |_, _| {}));
    }

    /// Edits a partition, lets the rules settle it, and records it if it has changed at all.
    pub fn revise(&mut self, id: PartitionId, edit: impl FnOnce(&mut Partition, &View)) {
        let (old, view) = (self.partition(id), self.view(id));
        let mut new = old.clone();
        edit(&mut new, &view);
        self.settle(id, &mut new);
        if new != *old {
            new.version = old.version.next();
            self.record(Record::Partition(id, new));
        }
    }

    pub fn settle(&self, id: PartitionId, partition: &mut Partition) {
        let asked = self.cluster.topic(id.topic).expect("the topic is known").settings.min_isr;
        let capped = |partition: &Partition| partition.replication_factor().min(asked.into()) as u8;
        let view = self.view(id);
        rules::review(partition, &view);
        partition.min_isr = capped(partition);
        rules::advance_move(partition, &view);
        partition.min_isr = capped(partition);
    }
}

impl<'a> View<'a> {
    /// What the replica has said of itself since the partition lost its leader.
    pub fn candidate(&self, replica: &Replica) -> Option<&'a Candidate> {
        let (disk_session, candidate) = self.vacancy?.reports.get(&replica.id)?;
        (self.draft.disk_session(replica) == Some(*disk_session)).then_some(candidate)
    }

    /// When power fails, disks often report errors just before their broker dies, and come back
    /// with it. So a comparison passes over a failed disk only once its broker has outlived it.
    fn may_return_from_failure(&self, replica: &Replica) -> bool {
        let cluster = self.draft.cluster();
        let is_live = cluster.broker(replica.node).is_some_and(|it| it.state == BrokerState::Live);
        let is_recent = self.vacancy.is_some_and(|it| self.draft.now - it.since < OUTLIVING);
        cluster.disk_state(replica) == Some(DiskState::Failed) && (is_recent || !is_live)
    }
}

impl Surroundings for View<'_> {
    fn fitness(&self, replica: &Replica) -> Fitness {
        if self.may_return_from_failure(replica) {
            return Fitness::Away;
        }
        self.draft.fitness(place(replica))
    }

    fn report(&self, replica: &Replica) -> Option<Report> {
        let &Candidate { position, committed, complete, .. } = self.candidate(replica)?;
        Some(Report { position, committed, complete })
    }

    fn is_out_of_patience(&self) -> bool {
        self.vacancy.is_some_and(|it| self.draft.now - it.since >= self.draft.comparison_wait)
    }

    fn burden(&self, replica: &Replica) -> u32 {
        self.draft.index.broker(replica.node).leaders
    }
}
