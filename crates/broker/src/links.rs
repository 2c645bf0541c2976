//! Finds the running brokers that this one cannot reach, and sends transaction messages around them.
//!
//! A broker pings each broker that it replicates with, or has sent a transaction message or a
//! request for backfill. Its heartbeats name those that do not answer, so that the controller can
//! choose leaders and ISRs that do without the broken links. While it hears no controller, a
//! broker pings the others too, since their answers show whether the cluster goes on without it.
//!
//! # Invariant
//!
//! A wrong verdict costs a failover or a duplicate message, and never a record. While a link is
//! broken, each transaction message that is sent over it also goes through the active controller,
//! which every running broker reaches. While no controller answers, it goes through a third broker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{BrokerEpoch, Instant, NodeId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromBroker;

use crate::clock::Every;
use crate::env::Env;
use crate::event::Effect;
use crate::view::View;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A broker that is paused or cut off altogether is fenced well before its links count as broken.
const STALL_TIMEOUTS_UNTIL_BROKEN: u32 = 2;
/// So that a failover of the controller does not connect every broker to every other.
const MOST_NEW_LINKS_PER_INTERVAL: usize = 4;

#[derive(Default)]
pub struct Links {
    links: BTreeMap<NodeId, Link>,
    pinging: Every,
    detours: usize,
    /// The position of another broker's metadata that has this one fenced.
    fenced_by: Option<Position>,
    /// The last verdict of [`Self::may_hide_a_leader`], with the metadata and the brokers that it was for.
    far_side: Option<(Position, BTreeSet<NodeId>, bool)>,
}

#[derive(Default)]
struct Link {
    /// When the oldest unanswered ping was sent, and to which process.
    unanswered: Option<(Instant, BrokerEpoch)>,
    is_broken: bool,
    /// Whether it has carried more than pings.
    is_used: bool,
}

impl Links {
    pub fn unreachable(&self) -> Vec<NodeId> {
        let broken = self.links.iter().filter(|(_, link)| link.is_broken && link.is_used);
        broken.map(|(&node, _)| node).collect()
    }

    /// Whether most other running brokers are out of reach, or later metadata than this broker's has
    /// it fenced. A broker that has not been pinged yet counts as within reach.
    pub fn show_exclusion(&self, view: &View) -> bool {
        self.links.values().filter(|it| it.is_broken).count() * 2 > running_others(view).count()
            || self.fenced_by > Some(view.cluster.position)
    }

    /// Whether the brokers that are out of reach would be enough to take a partition's writes, if they
    /// and the controllers were running. From here that looks the same as if they had all died.
    pub fn may_hide_a_leader(&mut self, view: &View) -> bool {
        let (cluster, position) = (&view.cluster, view.cluster.position);
        let far =
            BTreeSet::from_iter(self.links.iter().filter(|it| it.1.is_broken).map(|it| *it.0));
        match &self.far_side {
            _ if far.is_empty() => false,
            Some((at, nodes, verdict)) if (*at, nodes) == (position, &far) => *verdict,
            _ => {
                // A broker that was down may have come back on the other side.
                let brokers = far.len() + cluster.brokers().filter(|it| !it.is_up()).count();
                let verdict = cluster.partitions().any(|(_, it)| {
                    usize::from(it.min_isr) <= brokers
                        && it.holders().any(|it| far.contains(&it.node))
                });
                self.far_side.insert((position, far, verdict)).2
            }
        }
    }

    pub fn learn_of_fencing(&mut self, position: Position) {
        self.fenced_by = self.fenced_by.max(Some(position));
    }

    pub fn take_pong(&mut self, env: &mut Env, from: NodeId) {
        let Some(link) = self.links.get_mut(&from) else { return };
        link.unanswered = None;
        if std::mem::take(&mut link.is_broken) {
            tracing::info!(broker = %from, "a broker can be reached again");
            env.controller.request_heartbeat();
        }
    }

    /// `peers` gives the brokers that this one replicates with. `time` is that of the [overload
    /// detector](crate::overload_detector), since pings queue behind records.
    pub fn tick(
        &mut self,
        env: &mut Env,
        peers: impl FnOnce(&View) -> BTreeSet<NodeId>,
        time: Instant,
    ) {
        if !self.pinging.is_due(PING_INTERVAL, env.view.now()) {
            return;
        }
        peers(env.view).into_iter().for_each(|node| _ = self.use_link(node));
        if env.controller.is_unreachable(env.view.now()) {
            self.reach_further(env.view);
        } else {
            self.fenced_by = None;
            self.links.retain(|_, link| link.is_used);
        }
        let timeout = STALL_TIMEOUTS_UNTIL_BROKEN * env.view.config.settings.stall_timeout;
        self.links.retain(|&node, link| {
            let Some(broker) = env.view.cluster.broker(node).filter(|it| it.is_up()) else {
                return false;
            };
            link.unanswered.take_if(|(_, epoch)| *epoch != broker.broker_epoch);
            let (since, _) = *link.unanswered.get_or_insert((time, broker.broker_epoch));
            let was_broken = std::mem::replace(&mut link.is_broken, time - since >= timeout);
            if link.is_broken && !was_broken {
                tracing::warn!(broker = %node, "a running broker cannot be reached from this one");
                env.controller.request_heartbeat();
            }
            env.out.send(node, Message::Ping);
            true
        });
    }

    /// Each broker begins with those after its own id, so that none is everyone's first. One whose
    /// last pings have mostly had no answer may be cut off, and asks all the rest at once.
    fn reach_further(&mut self, view: &View) {
        let silent = self.links.values().filter(|it| it.unanswered.is_some()).count();
        let most =
            if silent * 2 > self.links.len() { usize::MAX } else { MOST_NEW_LINKS_PER_INTERVAL };
        let (after, before): (Vec<_>, Vec<_>) = running_others(view)
            .filter(|it| !self.links.contains_key(it))
            .partition(|&it| it > view.config.id);
        let next = after.into_iter().chain(before).take(most);
        self.links.extend(next.map(|node| (node, Link::default())));
    }

    fn use_link(&mut self, node: NodeId) -> &Link {
        let link = self.links.entry(node).or_default();
        link.is_used = true;
        link
    }

    /// Notes the links that the step has used, and has others pass on the transaction messages that
    /// met a broken one.
    pub fn relay(&mut self, env: &mut Env) {
        let mut stranded = Vec::new();
        for effect in env.out.effects() {
            let Effect::Send { to, message } = effect else { continue };
            match message {
                Message::Transaction(message) => {
                    let is_due = self.use_link(*to).is_broken;
                    stranded.extend(is_due.then(|| (*to, Box::new(message.clone()))));
                }
                Message::RangeRequest(_) => _ = self.use_link(*to),
                _ => {}
            }
        }
        for (to, message) in stranded {
            if env.controller.is_unreachable(env.view.now())
                && let Some(via) = self.next_go_between(env.view)
            {
                let (from, message) = (env.view.config.id, message.clone());
                env.out.send(via, Message::Detour { from, to, message });
            }
            let witness = env.view.cluster.witness().map(Box::new);
            env.controller.send(env.view, env.out, FromBroker::Relay { to, message, witness });
        }
    }

    /// The brokers within reach take turns, since any of them may lack the onward link.
    fn next_go_between(&mut self, view: &View) -> Option<NodeId> {
        let is_cut_off = |node: &NodeId| self.links.get(node).is_some_and(|it| it.is_broken);
        let near = Vec::from_iter(running_others(view).filter(|it| !is_cut_off(it)));
        let via = near[self.detours.checked_rem(near.len())?];
        self.detours += 1;
        self.use_link(via);
        Some(via)
    }
}

fn running_others(view: &View) -> impl Iterator<Item = NodeId> {
    view.cluster.brokers().filter(|it| it.is_up() && it.id != view.config.id).map(|it| it.id)
}

pub fn answer_ping(env: &mut Env, from: NodeId) {
    let cluster = &env.view.cluster;
    env.out.send(from, Message::Pong);
    if !cluster.is_up(from) {
        env.out.send(from, Message::Fenced(cluster.position));
    }
}
