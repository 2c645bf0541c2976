//! The messages between nodes.

use bytes::{Bytes, BytesMut};
use hawser_model::metadata::Address;
use hawser_model::{FeatureLevel, FeatureLevels, NodeId};
use hawser_protocol::batch::Compression;
use hawser_protocol::peer::{BadFrame, Channel, Greeting, Hello, Message};

use crate::samples::*;

const LEVEL: FeatureLevel = FeatureLevel::NEWEST;

fn hello() -> Hello {
    let address = Address { host: "one".into(), port: 9095 };
    Hello {
        cluster: "depot".into(),
        node: NodeId::new(1),
        to: NodeId::new(2),
        address,
        channel: Channel::Bulk,
        boot: Default::default(),
        is_probe: false,
        tunnel_to: None,
    }
}

#[test]
fn a_connection_is_read_whole_though_it_comes_byte_by_byte() {
    let message = range_reply(Compression::ALL.map(scans).map(placed).into());
    let mut sent = BytesMut::new();
    hello().encode(LEVEL, &mut sent);
    message.clone().encode(LEVEL, &mut sent).unwrap();

    let (mut buffer, mut greeted, mut received) = (BytesMut::new(), None, Vec::new());
    for byte in sent {
        buffer.extend([byte]);
        match greeted {
            None => greeted = Hello::split(&mut buffer).unwrap(),
            Some(_) => received.extend(Message::split(&mut buffer).unwrap()),
        }
    }
    assert_eq!(greeted, Some(hello()));
    assert_eq!(format!("{received:?}"), format!("{:?}", [message]));
}

#[test]
fn batches_share_the_buffer_that_they_came_in() {
    let mut buffer = BytesMut::new();
    range_reply(vec![placed(scans(Compression::None))]).encode(LEVEL, &mut buffer).unwrap();
    let memory = buffer.as_ptr_range();
    let Ok(Some(Message::RangeReply(reply))) = Message::split(&mut buffer) else { panic!() };
    assert!(memory.contains(&reply.chunk.unwrap().batches[0].body.as_ptr()));
}

#[test]
fn no_flipped_bit_gets_through() {
    let mut sent = BytesMut::new();
    range_reply(vec![placed(scans(Compression::None))]).encode(LEVEL, &mut sent).unwrap();
    for bit in 0..8 * sent.len() {
        let mut corrupt = sent.clone();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        corrupt.extend_from_slice(&sent);
        assert!(!matches!(Message::split(&mut corrupt), Ok(Some(_))), "bit {bit}");
    }
}

#[test]
fn other_protocols_and_other_versions_are_told_apart() {
    let agreed = |bytes: &[u8; 8]| Greeting::decode(*bytes)?.agreed_level();
    assert_eq!(agreed(b"GET / HT"), Err(BadFrame::NotHawser));
    assert_eq!(agreed(b"HWSR\0\x63\0\x01"), Ok(FeatureLevel::NEWEST));
    let later = FeatureLevels { oldest: FeatureLevel::new(98), newest: FeatureLevel::new(99) };
    assert_eq!(agreed(b"HWSR\0\x63\0\x62"), Err(BadFrame::NoCommonLevel(later)));
}

#[test]
fn the_format_of_messages_between_nodes_has_not_changed() {
    hawser_golden::check::<Hello>("hello");
    // A batch's body travels after the head of its frame, as the file `connection` shows.
    hawser_golden::check::<Message>("message");

    let levels = FeatureLevels { oldest: FeatureLevel::new(4), newest: FeatureLevel::new(5) };
    let mut sent = BytesMut::from(&Greeting(levels).encode()[..]);
    hello().encode(FeatureLevel::OLDEST, &mut sent);
    let reply = range_reply(vec![placed(scans(Compression::None))]);
    reply.encode(FeatureLevel::OLDEST, &mut sent).unwrap();
    hawser_golden::check_bytes("connection", &sent);
}

#[test]
fn a_message_that_no_peer_would_accept_is_an_error_and_leaves_the_connection_intact() {
    let mut batch = placed(scans(Compression::None));
    batch.body = vec![0; 1 << 20].into();
    let mut sent = BytesMut::from("earlier");
    assert!(range_reply(vec![batch; 1025]).encode_head(LEVEL, &mut sent).is_err());
    assert_eq!(sent, "earlier");
}

#[test]
fn small_batches_leave_their_buffer_for_few_allocations_of_a_bounded_size() {
    const BUFFER_BYTES: usize = 128 << 10;
    let sizes = [100, 1000, 7, 9000, 16_384, 20_000, 70_000, 3000].into_iter().chain([1000; 64]);
    let source = Bytes::from_iter((0..BUFFER_BYTES).map(|n| (n * n / 3) as u8));
    let batches = Vec::from_iter(sizes.enumerate().map(|(from, size)| {
        let mut batch = placed(scans(Compression::None));
        batch.body = source.slice(from..from + size);
        batch
    }));
    let mut message = range_reply(batches.clone());

    message.unshare(BUFFER_BYTES, &mut Default::default());

    let mut copies = Vec::new();
    message.for_each_batch(|it| copies.push(it.clone()));
    assert_eq!(copies, batches);
    for copy in &copies {
        let is_shared = source.as_ptr_range().contains(&copy.body.as_ptr());
        assert_eq!(is_shared, copy.body.len() == 70_000);
    }
    // Each allocation becomes unique with the last of its batches.
    drop(message);
    let (mut allocations, mut bytes) = (Vec::new(), 0);
    for copy in copies.into_iter().skip(8) {
        bytes += copy.body.len();
        allocations.extend(copy.body.is_unique().then(|| std::mem::take(&mut bytes)));
    }
    assert!(
        allocations.len() <= 5 && allocations.iter().all(|&it| it <= 16 << 10),
        "{allocations:?}"
    );
}
