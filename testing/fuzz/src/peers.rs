//! Messages between nodes.

use bytes::{Bytes, BytesMut};
use hawser_controller::{Controller, Event, Settings, Stored};
use hawser_model::metadata;
use hawser_model::{FeatureLevel, NodeId, Now};
use hawser_protocol::batch::Compression;
use hawser_protocol::peer::{Greeting, Hello, Message};

use crate::cluster::address;
use crate::{MIB, Target, batches, golden, join, split};

/// A frame's head, and then the bodies of its batches, each from its attributes on.
pub const PEER_MESSAGE: Target =
    Target { name: "peer-message", run: decode_frame, seeds: frames, max_heap_bytes: 4 * MIB };

/// What a controller that has just started is sent by another.
pub const QUORUM_MESSAGE: Target = Target {
    name: "quorum-message",
    run: tell_controller,
    seeds: || golden::samples("controller", "quorum-message"),
    max_heap_bytes: MIB,
};

fn decode_frame(input: &[u8]) {
    _ = input.first_chunk().map(|&bytes| Greeting::decode(bytes).and_then(Greeting::agreed_level));
    _ = (Hello::split(&mut input.into()), Message::split(&mut input.into()));
    _ = Hello::split(&mut frame(input));
    let Ok(Some(message)) = Message::split(&mut frame(input)) else { return };

    let encode = |message: Message| {
        let mut bytes = BytesMut::new();
        message.encode(FeatureLevel::NEWEST, &mut bytes).expect("what was received can be sent");
        bytes
    };
    let once = encode(message);
    let again = Message::split(&mut once.clone()).expect("what was sent can be received");
    assert_eq!(again.map(encode), Some(once), "a message changed on its way");
}

fn frame(input: &[u8]) -> BytesMut {
    let parts = split(input);
    let bodies: Vec<_> = parts[1..].iter().map(|part| batches::body_with_crc(part)).collect();
    let mut head = parts[0].to_vec();
    head.extend(bodies.iter().flat_map(|body| (body.len() as u32).to_be_bytes()));
    let bodies = bodies.concat();
    let lengths = [head.len(), bodies.len()].map(|length| (length as u32).to_be_bytes()).concat();
    let crc = crc_fast::crc32_iscsi(&[&lengths[..], &head].concat()).to_be_bytes();
    BytesMut::from(&[&lengths[..], &crc, &head, &bodies].concat()[..])
}

fn frames() -> Vec<Vec<u8>> {
    let samples = ["hello", "message"].map(|name| golden::samples("protocol", name)).concat();
    let body = batches::input_for(&batches::sample(Compression::None).finish());
    // On a connection, the greeting states the feature level and no frame does.
    let heads = samples.iter().map(|sample| sample[1..].to_vec());
    let with_batch = |head: Vec<u8>| {
        let seed = join(&[head.clone(), body.clone()]);
        if Message::split(&mut frame(&seed)).is_ok() { seed } else { head }
    };
    heads.map(with_batch).collect()
}

fn tell_controller(input: &[u8]) {
    let ids = [1, 2, 3].map(NodeId::new);
    let voters = ids.map(|id| metadata::Controller::voter(id, address(id))).into();
    let (settings, stored, now) = (Settings::default(), Stored::default(), Now::default());
    let mut controller = Controller::new(ids[0], voters, settings, stored, 0, now);
    let message = Message::Quorum(Bytes::copy_from_slice(input));
    let events = [message.clone(), message].map(|message| Event::Message { from: ids[1], message });
    controller.step(now, events, &mut Vec::new());
}
