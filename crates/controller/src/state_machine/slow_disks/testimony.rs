//! Weighs what the leaders say of a disk against what they say of its broker's peers.
//!
//! # Invariant
//!
//! No broker can excuse itself, or have another marked while it is marked itself.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::DebtReport;

use super::{has_mark, live_brokers, may_be_marked};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::repair::places_of;

/// The stall timeout, in the unit of a debt.
const LIMIT_PERCENT: u32 = 100;
/// A debt is excused up to this multiple of the peers' debts.
const BAD_LUCK: u32 = 4;
/// A debt is a share of the time, so where all are often late, none can be a multiple of the others'.
/// One of this size is excused only by peers whose own late writes wait more than a third as long.
const LASTING_PERCENT: u32 = 250;
const MUCH_LONGER: u32 = 3;
/// A cluster is busy if a suspect's peers take this long over a write. Where they are quicker, commits gain so
/// much by not waiting for it that the mark comes first.
const BUSY_WAIT: Duration = Duration::from_millis(50);

/// A report, with the broker that made it.
type Accusation = (NodeId, DebtReport);

/// The reports about each broker's disks.
pub struct Testimony(BTreeMap<NodeId, Vec<Accusation>>);

/// What the other brokers' debts excuse.
struct Excuse {
    percent: u32,
    wait: Duration,
}

impl Testimony {
    /// A broker whose link is slow finds the others late, so a marked one is heard only about itself.
    pub fn new(pending: &PendingImage, reports: &BTreeMap<NodeId, Vec<DebtReport>>) -> Self {
        let mut about = BTreeMap::<_, Vec<_>>::new();
        for (&from, debts) in reports {
            let is_credible = !has_mark(pending, pending.broker(from));
            for debt in debts.iter().filter(|it| is_credible || it.place.broker == from) {
                about.entry(debt.place.broker).or_default().push((from, *debt));
            }
        }
        Self(about)
    }

    /// The debts of unmarked disks that are beyond what their peers' excuse.
    pub fn outliers(&self, pending: &PendingImage) -> Vec<Accusation> {
        let is_outlier = |&(from, debt): &Accusation| {
            debt.percent >= LIMIT_PERCENT && may_be_marked(pending, debt.place) && {
                let excuse = self.excuse(pending, debt.place.broker, from);
                (debt.percent - LIMIT_PERCENT) / BAD_LUCK >= excuse.percent
                    || debt.percent >= LASTING_PERCENT && debt.wait >= excuse.wait * MUCH_LONGER
            }
        };
        live_brokers(pending).flat_map(|it| self.about(it.id)).copied().filter(is_outlier).collect()
    }

    /// Whether all the broker's disks are late, in a cluster that is itself far from prompt. There its leaders
    /// may be all that is wrong with it, and a replica that is not waited for falls behind, and must be backfilled.
    pub fn may_be_overload(&self, pending: &PendingImage, debt: &DebtReport) -> bool {
        let id = debt.place.broker;
        let is_late_too = |place| {
            pending.index().disk(place).in_sync == 0
                || self.worst_about(place).is_some_and(|it| it.1.percent >= debt.percent / BAD_LUCK)
        };
        debt.peers_wait >= BUSY_WAIT && places_of(pending.broker(id)).all(is_late_too)
    }

    /// A marked disk keeps up while most leaders find that it keeps pace, and its debt is under half of the limit,
    /// or neither that nor its waits are beyond its peers'.
    pub fn keeps_up(&self, pending: &PendingImage, place: Place) -> bool {
        let is_late = self.worst_about(place).is_some_and(|&(from, debt)| {
            let excuse = self.excuse(pending, place.broker, from);
            debt.percent > LIMIT_PERCENT / 2
                && (debt.percent > excuse.percent || debt.wait >= excuse.wait * MUCH_LONGER)
        });
        let reports = self.about(place.broker).iter().filter(|it| it.1.place == place);
        let [against, in_favour] = [false, true]
            .map(|verdict| reports.clone().filter(|it| it.1.keeps_pace == Some(verdict)).count());
        !is_late && (against == 0 || in_favour > against)
    }

    /// Whether any leader has lately timed a write on this marked disk.
    pub fn has_timed(&self, place: Place) -> bool {
        self.about(place.broker).iter().any(|it| it.1.place == place && it.1.keeps_pace.is_some())
    }

    pub fn worst_about(&self, place: Place) -> Option<&Accusation> {
        let debts = self.about(place.broker).iter().filter(|it| it.1.place == place);
        debts.max_by_key(|it| it.1.percent)
    }

    fn about(&self, broker: NodeId) -> &[Accusation] {
        self.0.get(&broker).map_or(&[], Vec::as_slice)
    }

    /// The greatest debt, and the longest wait, among the unmarked disks of the brokers that share partitions with the suspect.
    /// If there are more than two of those, one may be slow by itself, and is passed over. The
    /// suspect's own word counts only if it is also the accuser.
    fn excuse(&self, pending: &PendingImage, suspect: NodeId, accuser: NodeId) -> Excuse {
        let worst_of = |&peer: &NodeId| {
            let counts = |(from, debt): &&Accusation| {
                (*from != suspect || *from == accuser) && !pending.is_slow(debt.place)
            };
            let debts = self.about(peer).iter().filter(counts);
            debts.fold((0, Duration::ZERO), |most, (_, it)| {
                (most.0.max(it.percent), most.1.max(it.wait))
            })
        };
        let peers = pending.index().broker(suspect).peers.keys().filter(|&&it| it != suspect);
        let (percents, waits) = peers.map(worst_of).unzip();
        Excuse { percent: greatest_shared(percents), wait: greatest_shared(waits) }
    }
}

fn greatest_shared<T: Copy + Default + Ord>(mut values: Vec<T>) -> T {
    values.sort_unstable_by_key(|&it| Reverse(it));
    values.get(usize::from(values.len() > 2)).copied().unwrap_or_default()
}
