//! Cuts and slow links between nodes. Clients still reach everyone, which is the harder case.

use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::{Channel, Message};
use tracing::info;

use crate::agenda::millis;
use crate::world::{LinkPace, Packet, Sim};

pub fn isolate(sim: &mut Sim, node: NodeId, lasts: Duration) {
    let (mute, deaf) = sim.dice.one_of([(true, true), (true, true), (true, false), (false, true)]);
    info!("isolate node {node} for {lasts:?} (mute: {mute}, deaf: {deaf})");
    sim.coverage().count(if mute && deaf {
        "fault: isolation"
    } else {
        "fault: one-way isolation"
    });
    cut(sim, lasts, move |packet| mute && packet.from == node || deaf && packet.to == node);
}

pub fn split(sim: &mut Sim, lasts: Duration) {
    let side: Vec<NodeId> = sim.setup.nodes().filter(|_| sim.dice.chance(0.5)).collect();
    info!("split {side:?} from the rest for {lasts:?}");
    sim.coverage().count("fault: split");
    cut(sim, lasts, move |packet| side.contains(&packet.from) != side.contains(&packet.to));
}

/// One direction of one pair, or one channel of one node.
pub fn cut_link(sim: &mut Sim, node: NodeId, lasts: Duration) {
    sim.coverage().count("fault: link cut");
    if sim.dice.chance(0.5) {
        let peer = sim.dice.pick(sim.setup.nodes()).expect("there is a node");
        info!("cut the link from {node} to {peer} for {lasts:?}");
        return cut(sim, lasts, move |packet| (packet.from, packet.to) == (node, peer));
    }
    let channel =
        sim.dice.one_of([Channel::Control, Channel::Control, Channel::Live, Channel::Bulk]);
    info!("cut the {channel:?} channel of node {node} for {lasts:?}");
    cut(sim, lasts, move |packet| {
        [packet.from, packet.to].contains(&node)
            && packet.message.as_ref().map(Message::channel) == Some(channel)
    });
}

/// The node's links to the brokers, or all the links between brokers.
pub fn slow_down(sim: &mut Sim, node: NodeId, lasts: Duration) {
    sim.coverage().count("fault: link slow");
    let is_shared = sim.dice.chance(0.3);
    let bytes_per_second = sim.dice.chance(0.5).then(|| sim.dice.number(50_000..=1_000_000));
    let pace = LinkPace { delay: millis(sim.dice.size(10..=300)), bytes_per_second };
    info!("the links of node {node} are {pace:?} for {lasts:?} (and all others: {is_shared})");
    let set = move |sim: &mut Sim, pace| {
        for one in sim.setup.brokers().filter(|_| is_shared).chain([node]) {
            sim.setup.brokers().for_each(|other| sim.pace_link(one, other, pace));
        }
    };
    set(sim, pace);
    sim.after(lasts, move |sim| set(sim, LinkPace::default()));
}

/// A connection may outlast a cut, and then all that was sent meanwhile arrives.
fn cut(sim: &mut Sim, lasts: Duration, stops: impl Fn(&Packet) -> bool + 'static) {
    let obstacle = if sim.dice.chance(0.5) { sim.hold(stops) } else { sim.lose(stops) };
    sim.after(lasts, move |sim| sim.clear(obstacle));
}
