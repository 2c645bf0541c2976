//! Moves replicas off disks that are lost, long absent or being drained, most under-replicated
//! first.
//!
//! # Invariant
//!
//! There is no queue to lose. Each round works out afresh which replicas should go, so a new
//! controller carries on, a target that dies is replaced like any other replica, and a disk that
//! recovers before its turn is simply not reached.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState, MoveReason, Topic};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::Decider;
use super::draft::Draft;
use super::index::place;
use super::mover::{Mover, Obstacle, Queue, staying_brokers, target_places};
use super::placement::usable_brokers;
use crate::notes::Note;
use crate::rules::{self, Fitness};

/// A new replica holds little, so its disk is given up on sooner than others.
const NEWCOMER_GRACE: Duration = Duration::from_secs(30);
/// With more than one broker in this many away, the fault is likelier to be a rack's power or the
/// network than the brokers, and rebuilding all their replicas would only swamp the rest.
const MASS_OUTAGE_ONE_IN: usize = 3;
/// Bounds the work of a round. Those passed over come first in a later one.
const FAILURES_PER_ROUND: usize = 64;

#[derive(Default)]
pub struct Repair {
    /// Since when each disk has been unable to keep its replicas in sync.
    unfit_since: BTreeMap<Place, Instant>,
    is_mass_outage: bool,
    rounds: usize,
    /// Partitions with a replica that, when last tried, had nowhere to go.
    pub homeless: BTreeSet<PartitionId>,
}

/// What is to become of the replicas on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Stay,
    Leave(MoveReason),
    /// They are rebuilt if it has not recovered after this long.
    Grace(Duration),
    SelfHealingIsOff,
    MassOutage,
}

impl Decider {
    pub(super) fn repair(&mut self) {
        self.survey_disks();
        self.repair.rounds += 1;
        let mut doomed = BTreeMap::new();
        for (place, disk) in self.draft.index.occupied_disks() {
            if let Fate::Leave(reason) = self.fate(place) {
                disk.partitions
                    .iter()
                    .for_each(|&id| doom(&self.draft, &mut doomed, id, place, reason));
            }
        }
        for &id in &self.draft.index.moving {
            for place in self.failing_newcomers(id) {
                doom(&self.draft, &mut doomed, id, place, MoveReason::Repair);
            }
        }
        self.repair.homeless.retain(|id| doomed.contains_key(id));
        let short = self.short_partitions();
        if !doomed.is_empty() || !short.is_empty() {
            let mut mover = Mover::new(&mut self.draft, &self.settings, Queue::Urgent);
            self.repair.evacuate_in_order(&mut mover, &doomed);
            short.into_iter().for_each(|id| add_replica(&mut mover, id));
        }
    }

    fn survey_disks(&mut self) {
        let (draft, now) = (&self.draft, self.draft.now);
        let places = draft.cluster().brokers().flat_map(places_of);
        let since = |place| self.repair.unfit_since.get(&place).copied().unwrap_or(now);
        let unfit = places.filter(|&place| draft.fitness(place) != Fitness::Healthy);
        self.repair.unfit_since = unfit.map(|place| (place, since(place))).collect();
        let brokers = draft.cluster().brokers();
        let away = brokers.filter(|broker| broker.state != BrokerState::Live).count();
        self.repair.is_mass_outage =
            away > 1 && away * MASS_OUTAGE_ONE_IN > draft.cluster().brokers().count();
        let unfit = self.repair.unfit_since.keys().copied();
        for place in unfit.filter(|&place| self.is_forgettable(place)).collect::<Vec<_>>() {
            let mut broker = self.broker(place.broker).clone();
            broker.disks.remove(&place.disk);
            self.draft.put_broker(broker);
            self.draft.note(Note::ForgetDisk(place));
        }
    }

    /// Whether a disk has been taken out of its broker, and nothing is left on it.
    fn is_forgettable(&self, place: Place) -> bool {
        let is_long_gone = self.unfit_for(place) >= self.settings.repair_grace
            && self.broker(place.broker).state == BrokerState::Live;
        self.draft.index.disk(place).partitions.is_empty()
            && match self.draft.disk_state(place) {
                Some(DiskState::Absent) => is_long_gone,
                state => state == Some(DiskState::Replaced),
            }
    }

    fn unfit_for(&self, place: Place) -> Duration {
        self.repair.unfit_since.get(&place).map_or(Duration::ZERO, |&since| self.draft.now - since)
    }

    pub(super) fn fate(&self, place: Place) -> Fate {
        let fitness = self.draft.fitness(place);
        let grace_left = self.settings.repair_grace.saturating_sub(self.unfit_for(place));
        match self.draft.disk_state(place) {
            _ if self.draft.notes().is_draining(place) => Fate::Leave(MoveReason::Drain),
            _ if fitness == Fitness::Healthy => Fate::Stay,
            // These can never come back by themselves, so they do not count as self-healing.
            None | Some(DiskState::Replaced) => Fate::Leave(MoveReason::Repair),
            _ if !self.settings.self_heal => Fate::SelfHealingIsOff,
            Some(DiskState::Failed) => Fate::Leave(MoveReason::Repair),
            _ if self.repair.is_mass_outage => Fate::MassOutage,
            _ if grace_left.is_zero() => Fate::Leave(MoveReason::Repair),
            _ => Fate::Grace(grace_left),
        }
    }

    /// Targets that we chose ourselves, and that have turned out badly.
    fn failing_newcomers(&self, id: PartitionId) -> Vec<Place> {
        let partition = self.draft.partition(id);
        let Some(moving) =
            partition.moving.as_ref().filter(|it| it.reason != MoveReason::Requested)
        else {
            return Vec::new();
        };
        let newcomers = partition.replicas.iter().filter(|it| !moving.original.contains(&it.id));
        let is_failing = |&place: &Place| {
            self.draft.fitness(place) == Fitness::Gone || self.unfit_for(place) >= NEWCOMER_GRACE
        };
        newcomers.map(place).filter(is_failing).collect()
    }

    /// In a cluster that began small, these gain replicas as brokers join: the brokers' own topics,
    /// and those that took the default of a standalone node.
    fn short_partitions(&mut self) -> Vec<PartitionId> {
        let default = usize::from(self.settings.default_replication_factor);
        let possible = default.min(usable_brokers(&self.draft));
        let internal = [Topic::GROUPS, Topic::TRANSACTIONS].into_iter();
        let internal = internal.filter_map(|name| Some(self.draft.cluster().topic_named(name)?.id));
        let mut topics = BTreeSet::from_iter(internal);
        // A node that stays alone may have any number of them, and is spared the search.
        topics.extend(self.draft.notes().growing().take_while(|_| possible > 1));
        let mut short = Vec::new();
        for id in topics {
            let (draft, before) = (&self.draft, short.len());
            let partitions = draft.cluster().topic(id).into_iter().flat_map(Topic::partitions);
            let lacking = partitions.filter(|&(id, partition)| {
                partition.replication_factor() < possible && !draft.notes().is_pinned(id)
            });
            short.extend(lacking.map(|(id, _)| id));
            if possible == default && short.len() == before && draft.notes().is_growing(id) {
                self.draft.note(Note::Growing(id, false));
            }
        }
        short.retain(|&id| self.draft.partition(id).moving.is_none());
        short
    }
}

/// For each partition, the disks of its target that it should leave, and why.
type Doomed = BTreeMap<PartitionId, BTreeMap<Place, MoveReason>>;

fn doom(draft: &Draft, doomed: &mut Doomed, id: PartitionId, place: Place, reason: MoveReason) {
    let partition = draft.partition(id);
    if partition.leader.is_some() && target_places(partition).contains(&place) {
        doomed.entry(id).or_default().entry(place).or_insert(reason);
    }
}

pub fn places_of(broker: &Broker) -> impl Iterator<Item = Place> + '_ {
    broker.disks.keys().map(|&disk| Place { broker: broker.id, disk })
}

impl Repair {
    fn evacuate_in_order(&mut self, mover: &mut Mover, doomed: &Doomed) {
        let mut by_danger = BTreeMap::<_, Vec<_>>::new();
        for (&id, places) in doomed {
            let in_sync = rules::brokers_in_sync(mover.draft.partition(id).replicas.iter());
            by_danger.entry(in_sync).or_default().push((id, places));
        }
        for mut class in by_danger.into_values() {
            let first = self.rounds * FAILURES_PER_ROUND % class.len();
            class.rotate_left(first);
            let mut failures = 0;
            for (id, places) in class {
                let outcome = evacuate(mover, id, places);
                match outcome {
                    Err(Obstacle::Nowhere) => self.homeless.insert(id),
                    _ => self.homeless.remove(&id),
                };
                failures += usize::from(outcome.is_err());
                if failures == FAILURES_PER_ROUND {
                    break;
                }
            }
        }
    }
}

/// Replaces as many as it can of the replicas on `doomed` disks. Fails if any is left.
pub fn evacuate(
    mover: &mut Mover,
    id: PartitionId,
    doomed: &BTreeMap<Place, MoveReason>,
) -> Result<(), Obstacle> {
    let mut outcome = Ok(());
    for (&leaving, &reason) in doomed {
        let partition = mover.draft.partition(id);
        let mut places = target_places(partition);
        let Some(slot) = places.iter().position(|&it| it == leaving) else { continue };
        let reason = match partition.moving.as_ref().map(|moving| moving.reason) {
            // These must not be called off as a repair would be.
            Some(state @ (MoveReason::Requested | MoveReason::Drain)) => state,
            _ => reason,
        };
        let staying = staying_brokers(&places, leaving);
        match mover.find_home(id, &staying, Some(leaving), |_| true) {
            Ok(home) => {
                places[slot] = home;
                mover.start(id, &places, reason);
            }
            Err(obstacle) => outcome = Err(obstacle),
        }
    }
    outcome
}

fn add_replica(mover: &mut Mover, id: PartitionId) {
    let mut places = target_places(mover.draft.partition(id));
    let staying: Vec<_> = places.iter().map(|place| place.broker).collect();
    if let Ok(home) = mover.find_home(id, &staying, None, |_| true) {
        places.push(home);
        mover.start(id, &places, MoveReason::Repair);
    }
}
