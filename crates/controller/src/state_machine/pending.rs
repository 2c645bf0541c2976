//! The pending image: the metadata as it will be once everything decided so far has committed.
//!
//! # Invariant
//!
//! The pending image changes only by records, and each is queued for the log, so replaying the log
//! gives the same cluster. Applying the [`rules`] again would change no partition in it, but for those
//! in the [`backlog`]: whoever changes a broker or a disk has the partitions on it reviewed.
//!
//! Every partition is checked before it is recorded, so a bug in a decision stops this controller
//! before the decision reaches the log.

mod backlog;
mod moves;
mod view;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::Timestamp;
use hawser_model::dynamic::Dynamic;
use hawser_model::metadata::{Broker, BrokerState, Cluster, DiskState, Partition, Record, Replica};
use hawser_model::{Instant, LeaderEpoch, Map, NodeId, Nonce, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::Candidate;
use hawser_storage::fs::Space;

use self::backlog::Backlog;
use self::moves::MoveMemory;
pub use self::view::View;
use super::confirmed_times::ConfirmedTimes;
use super::index::{Index, Size, is_displaced, place};
use super::racks::{Racks, most_in_one_rack};
use super::reporter::{ChangeKind, EventReporter, EventText};
use crate::Settings;
use crate::image::{Decisions, MetadataImage};
use crate::notes::{Note, Notes};
use crate::rules::{self, Environment, Health};

/// A plan is made on a clone, so that it leaves no trace.
#[derive(Clone)]
pub struct PendingImage {
    /// As in this controller's file.
    own_settings: Settings,
    /// With what has been set at run time.
    settings: Settings,
    /// Those whose stores have no space to grow, as of the last request.
    pub full_controllers: Vec<NodeId>,
    cluster: Cluster,
    notes: Notes,
    unproposed: Decisions,
    index: Index,
    backlog: Backlog,
    racks: Racks,
    reporter: EventReporter,
    now: Instant,
    brokers_changed_at: Instant,
    revision: u64,
    elections: BTreeMap<PartitionId, Election>,
    /// Since when each partition's preferred replica has been able to lead, and has not.
    displaced: BTreeMap<PartitionId, Instant>,
    /// Each disk's total and free space, as last reported.
    spaces: Map<Place, Space>,
    /// The running brokers that each broker cannot reach, as last reported. No list is empty.
    unreachable: BTreeMap<NodeId, Vec<NodeId>>,
    /// The brokers that have none of the token issuer's keys, as last reported.
    keyless: BTreeSet<NodeId>,
    /// The brokers that lead [less than their shares](super::leadership::Shares).
    limited: BTreeSet<NodeId>,
    confirmed_times: ConfirmedTimes,
    pub moves: MoveMemory,
}

/// An election in progress: the state of an offline partition during one leader epoch.
#[derive(Clone)]
pub struct Election {
    pub epoch: LeaderEpoch,
    /// The candidates' reports. Each is valid only for the disk session in which it was made.
    pub reports: BTreeMap<ReplicaId, (Nonce, Candidate)>,
    /// The replicas that stopped being holders during this election only because their producer
    /// state was corrupt. Nothing has been committed without them.
    pub up_to_date: BTreeSet<ReplicaId>,
}

impl PendingImage {
    pub fn new(now: Instant, image: &MetadataImage, settings: &Settings) -> Self {
        let mut pending = Self {
            own_settings: settings.clone(),
            settings: settings.with(image.cluster.configs().of_cluster()),
            full_controllers: Vec::new(),
            cluster: Cluster::clone(&image.cluster),
            notes: Notes::default(),
            unproposed: Decisions::default(),
            index: Index::default(),
            backlog: Backlog::default(),
            racks: Racks::default(),
            reporter: EventReporter::default(),
            now,
            brokers_changed_at: now,
            revision: 0,
            elections: BTreeMap::new(),
            displaced: BTreeMap::new(),
            spaces: Map::default(),
            unreachable: BTreeMap::new(),
            keyless: BTreeSet::new(),
            limited: BTreeSet::new(),
            confirmed_times: ConfirmedTimes::default(),
            moves: MoveMemory::default(),
        };
        for (id, partition) in image.cluster.partitions() {
            pending.index.replace(id, None, Some(partition));
            pending.watch(id, Some(partition));
        }
        pending
    }

    /// Brings a standby's pending image up to the committed one, so that taking over costs nothing.
    /// `None` if the changes in between are not available, as after a snapshot was installed.
    pub fn follow(mut self, now: Instant, image: &MetadataImage) -> Option<Self> {
        self.now = now;
        let position = self.cluster.position;
        if position == image.cluster.position {
            return Some(self);
        }
        for change in image.changes_after(position.index).filter(|_| image.contains(position))? {
            change.records.iter().for_each(|record| self.apply(record));
            self.cluster.reach(change.position);
        }
        Some(self)
    }

    /// Called when the controller becomes active. From here on, the pending image runs ahead of the
    /// committed one.
    pub fn take_over(&mut self, image: &MetadataImage) {
        assert_eq!(self.cluster.position, image.cluster.position);
        self.notes = image.notes.clone();
        self.brokers_changed_at = self.now;
        self.inherit_backlog();
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn own_settings(&self) -> &Settings {
        &self.own_settings
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn racks(&self) -> &Racks {
        &self.racks
    }

    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn brokers_changed_at(&self) -> Instant {
        self.brokers_changed_at
    }

    /// Rises with every record, and every change to a partition's size or to what is being drained.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn elections(&self) -> &BTreeMap<PartitionId, Election> {
        &self.elections
    }

    pub fn displaced(&self) -> &BTreeMap<PartitionId, Instant> {
        &self.displaced
    }

    pub fn space(&self, place: Place) -> Option<Space> {
        self.spaces.get(&place).copied()
    }

    pub fn broker(&self, id: NodeId) -> &Broker {
        self.cluster.broker(id).expect("the broker is known")
    }

    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.cluster.partition(id).expect("the partition is known")
    }

    /// The partition's name as an operator knows it: `topic-index`.
    pub fn name(&self, id: PartitionId) -> String {
        format!("{}-{}", self.topic_name(id), id.index)
    }

    pub fn topic_name(&self, id: PartitionId) -> &str {
        &self.cluster.topic(id.topic).expect("the topic is known").name
    }

    pub fn disk_state(&self, place: Place) -> Option<DiskState> {
        Some(self.cluster.broker(place.broker)?.disks.get(&place.disk)?.state)
    }

    pub fn health(&self, place: Place) -> Health {
        let Some(broker) = self.cluster.broker(place.broker) else { return Health::Gone };
        match (broker.state, broker.disks.get(&place.disk).map(|disk| disk.state)) {
            (_, None | Some(DiskState::Failed | DiskState::Replaced)) => Health::Gone,
            (BrokerState::Fenced, _) | (_, Some(DiskState::Absent)) => Health::Away,
            (BrokerState::Live, Some(DiskState::Online)) => Health::Healthy,
            (BrokerState::Live, Some(DiskState::Full)) => Health::Full,
            _ => Health::Degraded,
        }
    }

    pub fn is_slow(&self, place: Place) -> bool {
        self.cluster.is_slow(place.broker, place.disk)
    }

    /// Whether the disk is healthy and not slow, so that its replicas need not go anywhere.
    pub fn is_fit(&self, place: Place) -> bool {
        self.health(place) == Health::Healthy && !self.is_slow(place)
    }

    pub fn is_running(&self, replica: &Replica) -> bool {
        self.health(place(replica)) >= Health::Degraded
    }

    pub fn disk_session(&self, replica: &Replica) -> Option<Nonce> {
        Some(self.cluster.broker(replica.node)?.disks.get(&replica.disk)?.disk_session)
    }

    pub fn view(&self, id: PartitionId) -> View<'_> {
        View { pending: self, election: self.elections.get(&id) }
    }

    /// The records that have not been proposed yet.
    pub fn unproposed(&self) -> &[Record] {
        &self.unproposed.records
    }

    /// Runs `decide`, and asserts that it has recorded and noted nothing if it fails.
    pub fn all_or_nothing<T, E>(
        &mut self,
        decide: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let decided = |it: &Self| (it.unproposed.records.len(), it.unproposed.notes.len());
        let (before, outcome) = (decided(self), decide(self));
        assert!(outcome.is_ok() || decided(self) == before, "a rejected request changed something");
        outcome
    }

    /// Ends a step, and returns its records, notes and events.
    pub fn take_decisions(&mut self, wall: Timestamp) -> Decisions {
        let is_under_replicated = !self.index.under_replicated.is_empty();
        let event_log =
            self.reporter.take_events(self.now, wall, &self.cluster, is_under_replicated);
        Decisions { event_log, ..std::mem::take(&mut self.unproposed) }
    }

    pub fn advance(&mut self, now: Instant) {
        self.now = now;
    }

    /// See [`EventReporter::open_event`].
    pub fn open_event(&mut self, text: EventText) {
        self.reporter.open_event(self.now, &self.cluster, text);
    }

    /// See [`EventReporter::log_event`].
    pub fn log_event(&mut self, text: EventText) {
        self.reporter.log_event(self.now, &self.cluster, text);
    }

    /// Counts a routine change to a broker or to one of its disks, for the event log.
    pub fn count_change(&mut self, kind: ChangeKind, broker: NodeId) {
        self.reporter.change_counts.note(kind, None, Some(broker));
    }

    pub fn leader_changes(&self) -> u64 {
        self.reporter.leader_changes
    }

    pub fn election_mut(&mut self, id: PartitionId) -> Option<&mut Election> {
        self.elections.get_mut(&id)
    }

    pub fn confirmed_times(&self) -> &ConfirmedTimes {
        &self.confirmed_times
    }

    pub fn confirmed_times_mut(&mut self) -> &mut ConfirmedTimes {
        &mut self.confirmed_times
    }

    /// A new process cannot vouch for the stamps of one that is still listed as a leader.
    pub fn confirm_time(&mut self, broker: NodeId, time: Timestamp) {
        if !self.may_lead_as_before(broker) {
            self.confirmed_times.confirm(broker, time);
        }
    }

    pub fn set_space(&mut self, place: Place, space: Space) {
        self.spaces.insert(place, space);
    }

    /// Takes a broker's word for which others it cannot reach.
    pub fn set_unreachable(&mut self, broker: NodeId, others: &[NodeId]) {
        let earlier = match others {
            [] => self.unreachable.remove(&broker),
            _ => self.unreachable.insert(broker, others.to_vec()),
        };
        if earlier.unwrap_or_default() != others {
            self.review_brokers(&[broker]);
        }
    }

    pub fn set_lacks_token_keys(&mut self, broker: NodeId, lacks: bool) {
        let is_news =
            if lacks { self.keyless.insert(broker) } else { self.keyless.remove(&broker) };
        if is_news {
            self.review_brokers(&[broker]);
        }
    }

    pub fn lacks_token_keys(&self, broker: NodeId) -> bool {
        self.keyless.contains(&broker)
    }

    pub fn set_limited(&mut self, broker: NodeId, is_limited: bool) {
        _ = if is_limited { self.limited.insert(broker) } else { self.limited.remove(&broker) };
    }

    pub fn is_limited(&self, broker: NodeId) -> bool {
        self.limited.contains(&broker)
    }

    pub fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        let misses = |from, to| self.unreachable.get(&from).is_some_and(|it| it.contains(&to));
        !misses(one, other) && !misses(other, one)
    }

    /// One end of each broken link between running brokers.
    pub fn ends_of_broken_links(&self) -> impl Iterator<Item = NodeId> {
        let is_up = |id: &NodeId| self.cluster.is_up(*id);
        let broken = self.unreachable.iter().filter(move |it| it.1.iter().any(is_up));
        broken.map(|it| *it.0).filter(is_up)
    }

    /// See [`Racks::refresh`].
    pub fn refresh_racks(&mut self, usable: Vec<NodeId>) {
        self.racks.refresh(&self.cluster, &self.index, usable);
    }

    pub fn note(&mut self, note: Note) {
        if let Some(record) = self.notes.record_of(&note)
            && self.cluster.brokers_store_everything()
        {
            self.record(record);
        }
        self.revision += u64::from(matches!(note, Note::Draining { .. }));
        self.notes.apply(&note);
        self.unproposed.notes.push(note);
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
        self.cluster.withdrawals_for(&record).into_iter().for_each(|it| self.record(it));
        let mut sequel = None;
        if let Record::Partition(id, new) = &record {
            let old = self.cluster.partition(*id);
            assert_sound(old, new);
            old.inspect(|old| self.reporter.change_counts.observe(*id, old, new));
            sequel = self.follow_move(*id, new);
        }
        self.apply(&record);
        self.notes.follow(&record);
        self.unproposed.records.push(record);
        sequel.into_iter().for_each(|note| self.note(note));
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
            Record::Configs { group: None, values } => {
                self.settings = self.own_settings.with(values)
            }
            Record::Genesis(_)
            | Record::FeatureLevel(_)
            | Record::Secret(_)
            | Record::NewFingerprints
            | Record::NewcomersCounted
            | Record::TopicDefaults(_)
            | Record::Configs { .. }
            | Record::Controllers(_)
            | Record::Access(_)
            | Record::Topic { .. }
            | Record::LogStart(..)
            | Record::Tiered(..)
            | Record::FolderPurged(_)
            | Record::Intent(..)
            | Record::Throttle(_)
            | Record::Mirror(_)
            | Record::RemoveMirror(_)
            | Record::LeftDenials { .. }
            | Record::Origin(..)
            | Record::SetAside { .. }
            | Record::Quota(_) => {}
        }
        self.revision += 1;
        self.cluster.apply(record);
    }

    pub fn resize(&mut self, id: PartitionId, size: Size) {
        if let Some(partition) = self.cluster.partition(id) {
            self.index.resize(id, partition, size);
            self.revision += 1;
        }
    }

    /// Updates the sets of partitions that are poorly spread, offline, or not led by their
    /// preferred replica.
    fn watch(&mut self, id: PartitionId, partition: Option<&Partition>) {
        self.racks.watch(&self.cluster, id, partition);
        match partition.filter(|partition| partition.leader.is_none()) {
            Some(it) if self.elections.get(&id).is_some_and(|known| known.epoch == it.epoch) => {}
            Some(it) => {
                let (reports, up_to_date) = Default::default();
                let election = Election { epoch: it.epoch, reports, up_to_date };
                self.elections.insert(id, election);
            }
            None => drop(self.elections.remove(&id)),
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

    pub fn review(&mut self, partitions: impl IntoIterator<Item = PartitionId>) {
        partitions.into_iter().for_each(|id| self.revise(id, |_, _| {}));
    }

    /// Edits a partition, lets the rules settle it, and records it if it has changed at all.
    pub fn revise(&mut self, id: PartitionId, edit: impl FnOnce(&mut Partition, &View)) {
        let (old, view) = (self.partition(id), self.view(id));
        let mut new = old.clone();
        edit(&mut new, &view);
        // A new replica copies only what has not been uploaded.
        if let Some(tiered) = &mut new.tiered
            && new.replicas.iter().any(|it| old.replica(it.id).is_none())
        {
            tiered.spare_all();
        }
        self.settle(id, &mut new);
        self.confirmed_times.note_gap(old, &mut new, self.settings.broker_session_timeout);
        if new != *old {
            new.version = old.version.next();
            self.record(Record::Partition(id, new));
        }
    }

    pub fn settle(&self, id: PartitionId, partition: &mut Partition) {
        let asked = self.cluster.topic(id.topic).expect("the topic is known").settings.min_isr;
        let capped = |it: &Partition| {
            // A lost ISR went by the minimum of its own time, so that rises only once there is a leader.
            let most = if it.evidence.may_list_former_holders { it.min_isr } else { u8::MAX };
            it.most_min_isr().min(asked.min(most).into()) as u8
        };
        let view = self.view(id);
        let may_lead = |it: &&Replica| {
            it.state.is_holder()
                || view.report(it).is_some_and(|it| it.reaches_commit_bound || it.is_fsynced)
        };
        let candidates: Vec<_> =
            partition.replicas.iter().filter(may_lead).map(|it| it.id).collect();
        partition.min_isr = capped(partition);
        rules::review(partition, &view);
        partition.min_isr = capped(partition);
        rules::advance_move(partition, &view);
        partition.min_isr = capped(partition);
        rules::do_without_slow(partition, &view);
        let was_holder = |it: &Replica| !it.state.is_holder() || candidates.contains(&it.id);
        assert!(
            partition.replicas.iter().all(was_holder),
            "the rules made a holder: {partition:?}"
        );
    }
}

/// Asserts what holds for every partition, and for every change to one.
fn assert_sound(old: Option<&Partition>, new: &Partition) {
    let is_led_from_isr = match new.leader {
        Some(leader) => new.in_sync().any(|replica| replica.id == leader),
        None => new.in_sync().next().is_none(),
    };
    assert!(is_led_from_isr, "the leader and the ISR disagree: {new:?}");
    assert!((1..=new.most_min_isr()).contains(&new.min_isr.into()), "bad min ISR: {new:?}");
    let Some(old) = old else { return };
    let least_epoch = if new.leader == old.leader { old.epoch } else { old.epoch.next() };
    assert!(
        new.version > old.version && new.epoch >= least_epoch,
        "an epoch did not rise: {old:?} {new:?}"
    );
}
