//! Marks the disks whose replicas are much slower than their peers, and takes the mark off again.
//!
//! Leaders time their replicas, and report each disk's *debt*: for how long its replicas have lately
//! been late. A slow broker or link shows as a debt on each of that broker's disks. The verdict is
//! given here, since only the controller hears all leaders and can bound how much is marked.
//! Where the cause may be overload, the broker first [gives up its leaders](Shares), which costs no replica.
//!
//! # Invariant
//!
//! A disk is marked only if its debt is a stall timeout beyond several times that of its broker's peers,
//! or its waits are several times theirs and have lasted, or it stalls again and again where few others do. So brokers that are late by turns, as on a crowded machine, excuse each other. No disk is marked if
//! that would make more than a fifth of the brokers, rounded up, have a marked one. The marks are in
//! the metadata. A new controller knows no more than those, and starts each probation afresh.
//!
//! A disk that repair has emptied is trusted again only once it has passed a [`trial`].

mod testimony;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState};
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::{Place, Slowness};
use hawser_protocol::peer::control::DebtReport;

use self::testimony::Testimony;
use self::trial::{Trial, Verdict};
use super::leadership::Shares;
use super::pending::PendingImage;
use super::repair::{Laggards, places_of};
use super::reporter::EventText;
use super::traffic::Meters;
use crate::rules::Health;

/// A disk that stalls again within this time after a stall is slow.
const RELAPSE_WITHIN: Duration = Duration::from_secs(30);
const BROKERS_PER_SLOW_ONE: usize = 5;
/// For how long a marked disk must keep up. That doubles each time it is marked, up to the longest.
const FIRST_PROBATION: Duration = Duration::from_secs(5);
const LONGEST_PROBATION: Duration = Duration::from_secs(640);
/// A disk that has not been slow for this long starts with the first probation again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct SlowDisks {
    /// Each leading broker's last report, unless that was empty.
    reports: BTreeMap<NodeId, Vec<DebtReport>>,
    /// For the disks that are marked, or were lately.
    probations: BTreeMap<Place, Probation>,
    /// For the disks that are stalled, or were within [`RELAPSE_WITHIN`].
    stalls: BTreeMap<Place, Stalls>,
}

struct Stalls {
    last_seen: Instant,
    has_recovered: bool,
    /// The longest time between two of them.
    longest_gap: Duration,
}

struct Probation {
    length: Duration,
    last_slow: Instant,
    slowness: Slowness,
    /// Whether its own replicas have kept up with any write since it was last slow.
    is_tried: bool,
    trial: Trial,
}

impl Probation {
    fn new(length: Duration, now: Instant, slowness: Slowness) -> Self {
        Self { length, last_slow: now, slowness, is_tried: false, trial: Trial::default() }
    }
}

impl SlowDisks {
    pub fn hear(&mut self, from: NodeId, debts: &[DebtReport]) {
        match debts {
            [] => self.reports.remove(&from),
            _ => self.reports.insert(from, debts.to_vec()),
        };
    }

    /// `None` unless the disk is marked.
    pub fn slowness(&self, pending: &PendingImage, place: Place) -> Option<Slowness> {
        let known = || self.probations.get(&place).map(|it| it.slowness).unwrap_or_default();
        pending.is_slow(place).then(known)
    }

    pub fn run(
        &mut self,
        pending: &mut PendingImage,
        shares: &mut Shares,
        meters: &Meters,
        laggards: &Laggards,
    ) {
        if !pending.cluster().marks_slow_disks() {
            return;
        }
        self.reports.retain(|&from, _| pending.cluster().is_up(from));
        self.probations.retain(|&disk, it| {
            pending.is_slow(disk) || pending.now() - it.last_slow < FORGOTTEN_AFTER
        });
        trial::call_off_disturbed(pending);
        let testimony = Testimony::new(pending, &self.reports);
        let marked =
            pending.cluster().brokers().filter(|it| it.disks.values().any(|it| it.is_slow));
        for id in Vec::from_iter(marked.map(|it| it.id)) {
            self.review_marks(pending, &testimony, id);
        }
        let relapsed = self.note_stalls(pending);
        let mut late = testimony.outliers(pending);
        for id in BTreeSet::from_iter(late.iter().map(|it| it.1.place.broker)) {
            let own = late.iter().filter(|it| it.1.place.broker == id);
            let worst = own.max_by_key(|it| it.1.percent).expect("it has a debt");
            if testimony.may_be_overload(pending, &worst.1)
                && shares.relieve(pending, meters, &worst.1)
            {
                late.retain(|it| it.1.place.broker != id);
            }
        }
        let late = late.into_iter().map(|it| it.1).filter(|it| it.stands_out);
        let untimed = relapsed.into_iter().chain(laggards.fallen_disks(pending));
        let suspects = late.chain(untimed.map(DebtReport::none)).collect();
        self.mark_the_slowest(pending, suspects, shares, meters);
    }

    /// Returns the disks that are stalled for the second time or more, unless too many brokers have stalls.
    fn note_stalls(&mut self, pending: &PendingImage) -> Vec<Place> {
        let (now, mut relapsed) = (pending.now(), Vec::new());
        for broker in live_brokers(pending) {
            for (&disk, _) in broker.disks.iter().filter(|it| it.1.state == DiskState::Stalled) {
                let (place, first) = (
                    Place { broker: broker.id, disk },
                    Stalls { last_seen: now, has_recovered: false, longest_gap: Duration::ZERO },
                );
                let stalls = self.stalls.entry(place).or_insert(first);
                stalls.longest_gap = stalls.longest_gap.max(now - stalls.last_seen);
                stalls.last_seen = now;
                relapsed.extend(stalls.has_recovered.then_some(place));
            }
        }
        self.stalls.retain(|&place, it| {
            it.has_recovered |= pending.health(place) == Health::Healthy;
            now - it.last_seen < RELAPSE_WITHIN
        });
        let brokers = BTreeSet::from_iter(self.stalls.keys().map(|it| it.broker));
        if brokers.len() <= most_slow_brokers(pending) { relapsed } else { Vec::new() }
    }

    /// One broker at a time, since its mark may discredit its word against another.
    fn mark_the_slowest(
        &mut self,
        pending: &mut PendingImage,
        mut outliers: Vec<DebtReport>,
        shares: &mut Shares,
        meters: &Meters,
    ) {
        let has_room = live_brokers(pending).filter(|it| has_mark(pending, it)).count()
            < most_slow_brokers(pending);
        outliers.retain(|it| {
            may_be_marked(pending, it.place)
                && (has_room || has_mark(pending, pending.broker(it.place.broker)))
        });
        let Some(worst) = outliers.iter().max_by_key(|it| it.percent) else { return };
        let id = worst.place.broker;
        let is_found = |place: &Place| outliers.iter().any(|it| it.place == *place);
        let places = Vec::from_iter(places_of(pending.broker(id)).filter(is_found));
        let slowness = slowness_in(worst);
        for &place in &places {
            let doubled = self.probations.get(&place).map(|it| 2 * it.length);
            let length = doubled.unwrap_or(FIRST_PROBATION).min(LONGEST_PROBATION);
            self.probations.insert(place, Probation::new(length, pending.now(), slowness));
        }
        shares.note_mark(pending, meters, id);
        set_marks(pending, &places, true, |paths| {
            EventText::disks_turned_slow(id, paths, slowness)
        });
    }

    /// A disk that stalls must keep up for twice as long as it has between stalls.
    fn review_marks(&mut self, pending: &mut PendingImage, testimony: &Testimony, id: NodeId) {
        let (now, mut recovered, mut untried) = (pending.now(), Vec::new(), Vec::new());
        let marked = places_of(pending.broker(id)).filter(|&it| pending.is_slow(it));
        for place in Vec::from_iter(marked) {
            let inherited = Probation::new(FIRST_PROBATION, now, Slowness::default());
            let probation = self.probations.entry(place).or_insert(inherited);
            let worst = testimony.worst_about(place);
            probation.slowness = worst.map(|it| slowness_in(&it.1)).unwrap_or_default();
            let between_stalls = self.stalls.get(&place).map(|it| it.longest_gap);
            probation.length = probation.length.max(2 * between_stalls.unwrap_or_default());
            if !probation.trial.is_running() {
                if !testimony.keeps_up(pending, place) || pending.health(place) == Health::Degraded
                {
                    (probation.last_slow, probation.is_tried) = (now, false);
                    continue;
                }
                probation.is_tried |= testimony.has_timed(place) && !is_empty(pending, place);
                let left = probation.length.saturating_sub(now - probation.last_slow);
                // Idle replicas that are to stay rejoin their ISRs at no cost, and are timed there.
                let is_left = is_empty(pending, place) || pending.moves.given_up.contains(&place);
                if probation.is_tried || !is_left {
                    probation.slowness.returns_in_seconds = Some(left.as_secs_f64().ceil() as u64);
                    recovered.extend(left.is_zero().then_some(place));
                    continue;
                } else if left > FIRST_PROBATION {
                    continue;
                }
            }
            match probation.trial.advance(pending, testimony, place) {
                Verdict::Passed => recovered.push(place),
                Verdict::Untried => untried.push(place),
                Verdict::Open => {}
            }
        }
        if !recovered.is_empty() {
            set_marks(pending, &recovered, false, |paths| EventText::disks_kept_up(id, paths));
        }
        if !untried.is_empty() {
            untried.iter().for_each(|&it| pending.doubt(it));
            set_marks(pending, &untried, false, |paths| EventText::disks_untried(id, paths));
        }
    }
}

fn live_brokers(pending: &PendingImage) -> impl Iterator<Item = &Broker> {
    pending.cluster().brokers().filter(|it| it.state == BrokerState::Live)
}

fn most_slow_brokers(pending: &PendingImage) -> usize {
    live_brokers(pending).count().div_ceil(BROKERS_PER_SLOW_ONE)
}

fn may_be_marked(pending: &PendingImage, place: Place) -> bool {
    !pending.is_slow(place) && pending.health(place) >= Health::Degraded
}

/// The mark of a disk that has been emptied takes no replica out of an ISR, so it does not count.
fn has_mark(pending: &PendingImage, broker: &Broker) -> bool {
    places_of(broker).any(|it| pending.is_slow(it) && !is_empty(pending, it))
}

fn is_empty(pending: &PendingImage, disk: Place) -> bool {
    pending.index().disk(disk).partitions.len() <= pending.moves.trials.contains_key(&disk).into()
}

fn slowness_in(debt: &DebtReport) -> Slowness {
    let [wait_ms, peers_wait_ms] = [debt.wait, debt.peers_wait].map(|it| it.as_millis() as u64);
    Slowness { wait_ms, peers_wait_ms, returns_in_seconds: None }
}

/// The disks are all of one broker. `event` is given their paths.
fn set_marks(
    pending: &mut PendingImage,
    places: &[Place],
    is_slow: bool,
    event: impl FnOnce(&[String]) -> EventText,
) {
    let (mut broker, mut paths) = (pending.broker(places[0].broker).clone(), Vec::new());
    for place in places {
        let disk = broker.disks.get_mut(&place.disk).expect("the broker lists the disk");
        disk.is_slow = is_slow;
        paths.push(disk.path.clone());
    }
    pending.open_event(event(&paths));
    pending.put_broker(broker);
    pending.review_disks(places);
}
