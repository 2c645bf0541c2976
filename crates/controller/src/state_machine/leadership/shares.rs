//! Gives a broker only as many of its leaders as it has shown that it can take.
//!
//! A broker that is short of CPU shows it in two ways: it holds writes back, so that their queue grows in
//! its clients, or the [slow disks' detector](crate::state_machine::slow_disks) finds all its replicas late. It is then *limited*: it hands
//! leaders to its peers until that stops. It gets them back a few at a time, and so does one whose disk has been marked as slow.
//!
//! # Invariant
//!
//! Only the leader changes. The preferred leaders stay, so the [balancer](crate::state_machine::balance) sees
//! no change, and a new controller, which knows no limits, gives all back and finds the limits again.
//! Overload that most of a broker's peers share moves nothing, and a limited broker succeeds no other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::BrokerState;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::DebtReport;

use super::elect_preferred;
use super::leaders::Leaders;
use crate::rules;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::reporter::EventText;
use crate::state_machine::traffic::Meters;

/// A broker's waits are judged over this time. One stall of up to half of it counts for nothing.
const WATCHED: Duration = Duration::from_secs(3);
/// A broker is overloaded if for most of that time it holds writes this long, and this many times as long as its peers.
const LEAST_WAIT: Duration = Duration::from_millis(25);
const MUCH_LONGER: u32 = 4;
/// Clients find a new leader within this time, and the waits then show what the last change did.
const SETTLES_IN: Duration = Duration::from_secs(2);
/// The part of what it leads that a broker hands over each time. It must have room to work off its backlog too.
const CUT: f64 = 1.0 / 2.0;
/// If it is still late with this part of its share, its leaders are not the cause.
const LEAST_LEVEL: f64 = 1.0 / 8.0;
/// A debt to which nothing is added falls to 87% in [`SETTLES_IN`].
const STILL_OWED_PERCENT: u32 = 90;
/// It gets back this part of its share at a time, and half as much within a quarter of the level at which it failed.
const RAISE: f64 = 1.0 / 8.0;
const NEAR_FAILURE: f64 = 1.0 / 4.0;
/// For how long it stays there. That doubles each time it fails after a raise, and halves with each raise that it bears.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);
const LONGEST_PATIENCE: Duration = Duration::from_secs(256);
/// A broker that has not been limited for this long starts with the first patience again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Shares {
    /// For the live brokers.
    signs: BTreeMap<NodeId, Signs>,
    /// For the brokers that are limited, or were lately.
    limits: BTreeMap<NodeId, Limit>,
}

#[derive(Default)]
struct Signs {
    /// When the broker reported, and for how long it had then held back its oldest write. Never empty.
    waits: VecDeque<(Instant, Duration)>,
    /// When it was last judged for those.
    judged_at: Instant,
    /// When it was last judged for being late, and its debt then.
    debt: Option<(Instant, u32)>,
}

struct Limit {
    /// The part of its share that it led when it last failed.
    failed_at: f64,
    patience: Duration,
    is_raised: bool,
    /// How many raises it has had since it came near that level.
    near_raises: u32,
    changed_at: Instant,
    is_announced: bool,
}

impl Shares {
    pub fn hear(&mut self, from: NodeId, held_for: Duration, now: Instant) {
        let waits = &mut self.signs.entry(from).or_default().waits;
        while waits.pop_front_if(|it| now - it.0 > WATCHED).is_some() {}
        waits.push_back((now, held_for));
    }

    /// Call it before a disk of this broker is marked as slow.
    pub fn note_mark(&mut self, pending: &mut PendingImage, meters: &Meters, id: NodeId) {
        if pending.settings().auto_leader_rebalance {
            self.fail(pending, id, Leaders::of(pending, meters, id).level());
        }
    }

    /// Takes leaders from a broker whose replicas are all late. False if it is still late, and has no more to give.
    pub fn relieve(
        &mut self,
        pending: &mut PendingImage,
        meters: &Meters,
        debt: &DebtReport,
    ) -> bool {
        let (id, now) = (debt.place.broker, pending.now());
        let Some(signs) = self.signs.get_mut(&id).filter(|_| may_cut(pending)) else {
            return false;
        };
        if signs.debt.is_some_and(|it| now - it.0 < SETTLES_IN) {
            return true;
        }
        let before =
            signs.debt.replace((now, debt.percent)).filter(|it| now - it.0 < 2 * SETTLES_IN);
        if before.is_some_and(|it| debt.percent < it.1.saturating_mul(STILL_OWED_PERCENT) / 100) {
            return true;
        }
        let leaders = Leaders::of(pending, meters, id);
        let event =
            EventText::broker_overloaded(id, "its writes take", [debt.wait, debt.peers_wait]);
        leaders.level() > LEAST_LEVEL && self.cut(pending, (id, &leaders), Duration::MAX, event)
    }

    pub fn run(&mut self, pending: &mut PendingImage, meters: &Meters) {
        let now = pending.now();
        self.signs.retain(|&id, _| {
            pending.cluster().broker(id).is_some_and(|it| it.state == BrokerState::Live)
        });
        self.limits.retain(|&id, it| {
            if !self.signs.contains_key(&id) || !pending.settings().auto_leader_rebalance {
                pending.set_limited(id, false);
                it.is_announced = false;
            }
            pending.is_limited(id) || now - it.changed_at < FORGOTTEN_AFTER
        });
        for id in Vec::from_iter(self.signs.keys().copied()) {
            let changed_at = self.limits.get(&id).map(|it| it.changed_at).unwrap_or_default();
            if now - changed_at.max(self.signs[&id].judged_at) < SETTLES_IN {
                continue;
            }
            if let Some(waits) = self.overload(pending, id).filter(|_| may_cut(pending)) {
                self.signs.entry(id).and_modify(|it| it.judged_at = now);
                let event = EventText::broker_overloaded(id, "it holds writes back for", waits);
                let leaders = Leaders::of(pending, meters, id);
                self.cut(pending, (id, &leaders), LEAST_WAIT.min(waits[0] / MUCH_LONGER), event);
            } else if pending.is_limited(id) && !self.is_strained(pending, id) {
                self.raise(pending, meters, id);
            }
        }
    }

    /// The wait that the broker has reached or passed in this share of its reports.
    fn wait(&self, id: NodeId, share: f64) -> Duration {
        let mut waits = Vec::from_iter(self.signs[&id].waits.iter().map(|it| it.1));
        waits.sort_unstable_by_key(|&it| Reverse(it));
        waits[(waits.len() as f64 * share) as usize]
    }

    /// That of the median peer, for half of the time.
    fn peers_wait(&self, pending: &PendingImage, id: NodeId) -> Duration {
        let peers = pending.index().broker(id).peers.keys();
        let peers = peers.filter(|it| self.signs.contains_key(it));
        let mut waits = Vec::from_iter(peers.map(|&it| self.wait(it, 0.5)));
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied().unwrap_or_default()
    }

    /// Whether over half of the broker's peers hold writes back too, or did until they were limited. How long
    /// each holds them is then a matter of chance.
    fn is_overload_shared(&self, pending: &PendingImage, id: NodeId) -> bool {
        let peers = pending.index().broker(id).peers.keys();
        let peers = peers.filter(|it| self.signs.contains_key(it));
        let is_short =
            |&&it: &&NodeId| pending.is_limited(it) || self.wait(it, 1.0 / 3.0) >= LEAST_WAIT;
        2 * peers.clone().filter(is_short).count() > peers.count()
    }

    /// The broker's wait and its peers', if it is overloaded.
    fn overload(&self, pending: &PendingImage, id: NodeId) -> Option<[Duration; 2]> {
        let reports = &self.signs[&id].waits;
        let (first, last) = (reports.front()?, reports.back()?);
        let is_holding = last.1 >= LEAST_WAIT && last.0 - first.0 >= WATCHED / 2;
        let is_holding = is_holding && !self.is_overload_shared(pending, id);
        let waits = is_holding.then(|| [self.wait(id, 2.0 / 3.0), self.peers_wait(pending, id)])?;
        (waits[0] >= LEAST_WAIT.max(waits[1] * MUCH_LONGER)).then_some(waits)
    }

    /// Whether it is halfway to being overloaded, or its debt is still far beyond its peers'.
    fn is_strained(&self, pending: &PendingImage, id: NodeId) -> bool {
        let overload = LEAST_WAIT.max(self.peers_wait(pending, id) * MUCH_LONGER);
        self.wait(id, 1.0 / 3.0) > overload / 2
            || self.signs[&id].debt.is_some_and(|it| pending.now() - it.0 < 2 * SETTLES_IN)
    }

    fn fail(&mut self, pending: &mut PendingImage, id: NodeId, failed_at: f64) -> &mut Limit {
        let last = self.limits.remove(&id);
        let doubled =
            |it: &Limit| LONGEST_PATIENCE.min(it.patience * (1 + u32::from(it.is_raised)));
        pending.set_limited(id, true);
        self.limits.entry(id).or_insert(Limit {
            failed_at,
            patience: last.as_ref().map_or(FIRST_PATIENCE, doubled),
            is_raised: false,
            near_raises: 0,
            changed_at: pending.now(),
            is_announced: last.is_some_and(|it| it.is_announced),
        })
    }

    /// Successors hold their own writes for no longer than `longest_wait`. False if nothing could be handed over.
    fn cut(
        &mut self,
        pending: &mut PendingImage,
        (id, leaders): (NodeId, &Leaders),
        longest_wait: Duration,
        event: EventText,
    ) -> bool {
        let handovers = leaders.handovers(pending, CUT, |it| {
            self.signs.contains_key(&it)
                && !pending.is_limited(it)
                && self.wait(it, 0.5) <= longest_wait
        });
        if handovers.is_empty() {
            return false;
        }
        if !std::mem::replace(&mut self.fail(pending, id, leaders.level()).is_announced, true) {
            pending.open_event(event);
        }
        for (partition, successor) in handovers {
            pending.revise(partition, |it, _| rules::set_leader(it, Some(successor)));
        }
        true
    }

    fn raise(&mut self, pending: &mut PendingImage, meters: &Meters, id: NodeId) {
        let (now, limit) = (pending.now(), self.limits.get_mut(&id).expect("it is limited"));
        let patience = |borne: u32| limit.patience / (1 << borne.min(8));
        if now - limit.changed_at < limit.near_raises.checked_sub(1).map_or(SETTLES_IN, patience) {
            return;
        }
        let leaders = Leaders::of(pending, meters, id);
        if leaders.are_all_back() && pending.broker(id).disks.values().all(|it| !it.is_slow) {
            if std::mem::take(&mut limit.is_announced) {
                pending.log_event(EventText::broker_bears_its_share(id));
            }
            return pending.set_limited(id, false);
        }
        let room = (limit.failed_at - leaders.level()).abs() - NEAR_FAILURE * limit.failed_at;
        let returning = leaders.returns(pending, room.clamp(RAISE / 2.0, RAISE));
        limit.changed_at = now;
        limit.is_raised |= !returning.is_empty();
        limit.near_raises +=
            u32::from((room < RAISE || limit.near_raises > 0) && !returning.is_empty());
        returning.into_iter().for_each(|it| elect_preferred(pending, it));
    }
}

fn may_cut(pending: &PendingImage) -> bool {
    let settings = pending.settings();
    settings.auto_leader_rebalance && settings.auto_balance && pending.cluster().marks_slow_disks()
}
