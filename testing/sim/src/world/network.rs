//! The links between nodes, which keep no more than [`hawser_protocol::peer`] promises.
//!
//! # Invariant
//!
//! A message arrives intact or not at all, and at most once. It is encoded and decoded on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use hawser_model::{Map, NodeId};
use hawser_protocol::peer::{Channel, Message};
use tracing::debug;

use super::{Count, Sim};
use crate::agenda::{Time, micros, millis, seconds};

/// A sender tries a dead peer no more often than this.
const REDIAL_INTERVAL: Duration = millis(100);

/// The chance that each thing befalls one message, between nodes or to and from a client.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Its connection breaks, losing it and perhaps those that follow.
    pub breaks: f64,
    /// It is held up, and so are those behind it.
    pub stalls: f64,
    /// It turns up long after those that were sent later.
    pub straggles: f64,
}

impl Weather {
    pub const CALM: Self = Self { breaks: 0.0, stalls: 0.0, straggles: 0.0 };
}

/// What makes one direction of a link slow. The default adds nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkPace {
    pub delay: Duration,
    /// Each channel has this much to itself.
    pub bytes_per_second: Option<u32>,
}

#[derive(Debug)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    /// `None` is a refused connection, which shows that the process of `from` is dead.
    pub message: Option<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObstacleId(u64);

struct Obstacle {
    stops: Box<dyn Fn(&Packet) -> bool>,
    /// `None` if what it stops is lost.
    held: Option<Vec<Packet>>,
}

#[derive(Default)]
pub struct Network {
    links: Map<(NodeId, NodeId, Channel), Link>,
    paces: Map<(NodeId, NodeId), LinkPace>,
    obstacles: BTreeMap<ObstacleId, Obstacle>,
    obstacles_made: u64,
    /// The links, from and to, that no obstacle stops for now.
    mended: Vec<(NodeId, NodeId)>,
}

#[derive(Default)]
struct Link {
    last_arrival: Time,
    broken_until: Time,
    next_dial: Time,
}

impl Sim {
    /// Loses every such packet, until it is cleared.
    pub fn lose(&mut self, stops: impl Fn(&Packet) -> bool + 'static) -> ObstacleId {
        self.obstruct(Obstacle { stops: Box::new(stops), held: None })
    }

    /// Keeps every such packet back, and lets them all through when it is cleared.
    pub fn hold(&mut self, stops: impl Fn(&Packet) -> bool + 'static) -> ObstacleId {
        self.obstruct(Obstacle { stops: Box::new(stops), held: Some(Vec::new()) })
    }

    /// Lets later packets pass, and hands over those held so far.
    pub fn take_held(&mut self, id: ObstacleId) -> Vec<Packet> {
        self.network.obstacles.remove(&id).and_then(|obstacle| obstacle.held).unwrap_or_default()
    }

    pub fn held(&self, id: ObstacleId) -> &[Packet] {
        self.network.obstacles[&id].held.as_deref().unwrap_or_default()
    }

    pub fn clear(&mut self, id: ObstacleId) {
        for packet in self.take_held(id) {
            self.deliver(packet);
        }
    }

    /// Sets the pace of both directions, for the messages that are sent from now on.
    pub fn pace_link(&mut self, one: NodeId, other: NodeId, pace: LinkPace) {
        self.network.paces.extend([((one, other), pace), ((other, one), pace)]);
    }

    pub fn clear_all(&mut self) {
        self.network.paces.clear();
        while let Some(&id) = self.network.obstacles.keys().next() {
            self.clear(id);
        }
    }

    /// Lets this node reach these others past every obstacle, until it is called again.
    pub(crate) fn mend_only(&mut self, node: NodeId, others: impl IntoIterator<Item = NodeId>) {
        self.network.mended = others.into_iter().flat_map(|it| [(node, it), (it, node)]).collect();
    }

    fn obstruct(&mut self, obstacle: Obstacle) -> ObstacleId {
        self.network.obstacles_made += 1;
        let id = ObstacleId(self.network.obstacles_made);
        self.network.obstacles.insert(id, obstacle);
        id
    }

    pub(super) fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        debug!("to {to}: {message:?}");
        self.checks.message_sent(&message);
        self.meter.add(Count::Messages, 1);
        if from == to {
            return self.in_process(to, micros(10), move |sim| sim.receive(from, to, message));
        }
        if !self.process(from).located.contains(&to) {
            return self.coverage().count("network: no address for a message");
        }
        let mut bytes = BytesMut::new();
        let encode = || message.encode(hawser_model::FeatureLevel::NEWEST, &mut bytes);
        let encoded = self.meter.allocations(Count::WireAllocations, encode);
        encoded.expect("no client can make a message too large to send");
        self.add_to_trace(&bytes);
        let size = bytes.len();
        let message = self.meter.allocations(Count::WireAllocations, || Message::split(&mut bytes));
        let message = message.ok().flatten().expect("a message decodes again");
        if let Some(delay) = self.travel_time(from, to, message.channel(), size) {
            self.after(delay, move |sim| sim.deliver(Packet { from, to, message: Some(message) }));
        }
    }

    /// `None` if the message is lost.
    fn travel_time(
        &mut self,
        from: NodeId,
        to: NodeId,
        channel: Channel,
        bytes: usize,
    ) -> Option<Duration> {
        let (now, dice) = (self.agenda.now(), &mut self.dice);
        let link = self.network.links.entry((from, to, channel)).or_default();
        if dice.chance(self.weather.breaks) {
            link.broken_until = now + dice.time(micros(100)..millis(300));
        }
        if now < link.broken_until {
            debug!("(lost)");
            return None;
        }
        if dice.chance(self.weather.straggles) {
            debug!("(straggles)");
            return Some(dice.time(millis(2)..seconds(10)));
        }
        let stalls = dice.chance(self.weather.stalls);
        let time = if stalls { millis(5)..seconds(2) } else { self.setup.wire_time.clone() };
        let pace = self.network.paces.get(&(from, to)).copied().unwrap_or_default();
        let sending = pace.bytes_per_second.map_or(Duration::ZERO, |it| seconds(bytes as u64) / it);
        link.last_arrival = link.last_arrival.max(now + pace.delay + dice.time(time)) + sending;
        Some(link.last_arrival - now)
    }

    /// Has `peer` find out that the process of `dead` is gone.
    pub(super) fn refuse(&mut self, dead: NodeId, peer: NodeId) {
        let delay = self.dice.time(self.setup.wire_time.start..millis(20));
        self.after(delay, move |sim| sim.deliver(Packet { from: dead, to: peer, message: None }));
    }

    pub fn deliver(&mut self, packet: Packet) {
        let mut obstacles = self.network.obstacles.values_mut();
        if !self.network.mended.contains(&(packet.from, packet.to))
            && let Some(obstacle) = obstacles.find(|obstacle| (obstacle.stops)(&packet))
        {
            if let Some(held) = &mut obstacle.held {
                held.push(packet);
            }
            return;
        }
        let Packet { from, to, message } = packet;
        let life = self.node(to).life;
        match message {
            Some(message) if !self.is_running(to) => self.dial_in_vain(from, to, message.channel()),
            Some(message) => {
                self.run_in_process(to, life, move |sim| sim.receive(from, to, message))
            }
            None => self.run_in_process(to, life, move |sim| {
                debug!("finds that {from} is down");
                sim.tell_broker(to, hawser_broker::Event::PeerDown(from));
                sim.tell_controller(to, hawser_controller::Event::PeerDown(from));
            }),
        }
    }

    fn dial_in_vain(&mut self, from: NodeId, to: NodeId, channel: Channel) {
        let (now, powered) = (self.now(), self.node(to).powered);
        let link = self.network.links.entry((from, to, channel)).or_default();
        if powered && link.next_dial <= now {
            link.next_dial = now + REDIAL_INTERVAL;
            self.refuse(to, from);
        }
    }

    fn receive(&mut self, from: NodeId, to: NodeId, message: Message) {
        tracing::trace!("from {from}: {message:?}");
        self.process(to).located.insert(from);
        if message.is_for_controller() {
            self.tell_controller(to, hawser_controller::Event::Message { from, message });
        } else {
            self.tell_broker(to, hawser_broker::Event::Message { from, message });
        }
    }
}
