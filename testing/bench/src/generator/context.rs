//! What a producer borrows from the worker thread that drives it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;

use bytes::BytesMut;
use kafka_protocol::messages::{BrokerId, TopicName};
use kafka_protocol::protocol::StrBytes;
use mio::{Registry, Token};

use super::event::Event;
use super::socket::Socket;
use super::tally::Tally;
use super::{Micros, Run, Shared};

const SCRATCH_BYTES: usize = 16 * 1024;

pub type Alarms = BinaryHeap<Reverse<(Micros, LinkId)>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId {
    pub slot: usize,
    pub broker: BrokerId,
}

pub struct Context<'a> {
    pub shared: &'a Shared,
    pub now: Micros,
    pub tally: Tally,
    /// This thread's own copy, so that threads do not contend for its reference count.
    pub topic: TopicName,
    pub batches: BytesMut,
    pub frame: BytesMut,
    pub scratch: Vec<u8>,
    registry: Registry,
    pub alarms: Alarms,
}

impl<'a> Context<'a> {
    pub fn new(shared: &'a Shared, run: &Run, registry: Registry, alarms: Alarms) -> Self {
        Self {
            shared,
            now: run.start,
            tally: Tally::new(run.window.clone()),
            topic: TopicName(StrBytes::from_string(shared.topic.to_string())),
            batches: BytesMut::new(),
            frame: BytesMut::new(),
            scratch: vec![0; SCRATCH_BYTES],
            registry,
            alarms,
        }
    }

    pub fn set_alarm(&mut self, at: Micros, link: LinkId) {
        self.alarms.push(Reverse((at, link)));
    }

    pub fn connect(&self, link: LinkId) -> io::Result<Socket> {
        Socket::connect(self.shared.routes.brokers[&link.broker], &self.registry, link.into())
    }

    pub fn acknowledge(
        &mut self,
        broker: BrokerId,
        partition: u32,
        base: i64,
        events: impl Iterator<Item = Event>,
    ) {
        let is_untouched = self.shared.touched.get(partition as usize) == Some(&false);
        let events = events.inspect(|event| {
            self.tally.note_ack(broker, event.due, self.now);
            if is_untouched {
                self.tally.note_untouched_ack(event.due, self.now);
            }
        });
        let stall =
            self.shared.acknowledged[partition as usize].lock().note(events, base, self.now);
        self.tally.note_stall(stall, self.now);
    }

    pub fn read_clock(&mut self) {
        self.now = self.shared.clock.now();
    }
}

impl From<LinkId> for Token {
    fn from(link: LinkId) -> Self {
        Self(link.slot << 32 | link.broker.0 as usize)
    }
}

impl From<Token> for LinkId {
    fn from(token: Token) -> Self {
        Self { slot: token.0 >> 32, broker: BrokerId(token.0 as i32) }
    }
}
