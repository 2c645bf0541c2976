//! The messages between nodes.

use bytes::BytesMut;
use hawser_model::NodeId;
use hawser_model::metadata::Address;
use hawser_protocol::batch::Compression;
use hawser_protocol::peer::{BadFrame, Channel, Hello, Message};

use crate::samples::*;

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
    }
}

#[test]
fn a_connection_is_read_whole_though_it_comes_byte_by_byte() {
    let message = range_reply(Compression::ALL.map(scans).map(placed).into());
    let mut sent = BytesMut::new();
    hello().encode(&mut sent);
    message.clone().encode(&mut sent).unwrap();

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
    range_reply(vec![placed(scans(Compression::None))]).encode(&mut buffer).unwrap();
    let memory = buffer.as_ptr_range();
    let Ok(Some(Message::RangeReply(reply))) = Message::split(&mut buffer) else { panic!() };
    assert!(memory.contains(&reply.chunk.unwrap().batches[0].body.as_ptr()));
}

#[test]
fn no_flipped_bit_gets_through() {
    let mut sent = BytesMut::new();
    range_reply(vec![placed(scans(Compression::None))]).encode(&mut sent).unwrap();
    for bit in 0..8 * sent.len() {
        let mut corrupt = sent.clone();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        corrupt.extend_from_slice(&sent);
        assert!(!matches!(Message::split(&mut corrupt), Ok(Some(_))), "bit {bit}");
    }
}

#[test]
fn other_protocols_and_other_versions_are_told_apart() {
    assert_eq!(Hello::split(&mut BytesMut::from("GET / HTTP/1.1")), Err(BadFrame::NotHawser));
    assert_eq!(Hello::split(&mut BytesMut::from("HWSR\0\x63")), Err(BadFrame::Version(99)));
}

#[test]
fn a_message_that_no_peer_would_accept_is_an_error_and_leaves_the_connection_intact() {
    let mut batch = placed(scans(Compression::None));
    batch.body = vec![0; 1 << 20].into();
    let mut sent = BytesMut::from("earlier");
    assert!(range_reply(vec![batch; 1025]).encode_head(&mut sent).is_err());
    assert_eq!(sent, "earlier");
}
