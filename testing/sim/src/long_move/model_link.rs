//! A connection that sends chunks in packets at its real [`BulkRate`], as the kernel would. It has no
//! congestion control of its own.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_protocol::peer::Message;
use hawser_protocol::peer::bulk_rate::{BulkRate, INTERVAL, Sample};

use super::model_disk::Queue;
use crate::agenda::Time;

/// A packet holds what the rate allows in such a part of a second.
const PACKETS_PER_S: u64 = 500;

#[derive(Default)]
pub struct PacedConnection {
    rate: BulkRate,
    /// With the bytes that each has left to send.
    unsent: VecDeque<(Message, u64)>,
    is_sending: bool,
    /// When each packet will be through, its size, and how long it will have waited.
    unacknowledged: VecDeque<(Time, u64, Duration)>,
    sampled_at: Time,
}

pub struct Packet {
    pub through: Time,
    pub ends: Option<Message>,
    pub next_at: Time,
}

impl PacedConnection {
    /// Returns true if the connection was idle.
    pub fn push(&mut self, message: Message, bytes: u64, now: Time) -> bool {
        self.unsent.push_back((message, bytes));
        if !self.is_sending {
            self.sampled_at = self.sampled_at.max(now.saturating_sub(INTERVAL));
        }
        !std::mem::replace(&mut self.is_sending, true)
    }

    /// `None` if there is nothing to send.
    pub fn send(&mut self, link: &mut Queue, now: Time) -> Option<Packet> {
        self.sample(now);
        self.is_sending = !self.unsent.is_empty();
        let ((_, left), rate) = (self.unsent.front_mut()?, self.rate.bytes_per_s());
        let bytes = (rate / PACKETS_PER_S).min(*left);
        *left -= bytes;
        let (waited, through) = (link.pass(now, 0) - now, link.pass(now, bytes));
        self.unacknowledged.push_back((through, bytes, waited));
        let ends = self.unsent.pop_front_if(|(_, left)| *left == 0).map(|(message, _)| message);
        let next_at = now + Duration::from_secs_f64(bytes as f64 / rate as f64);
        Some(Packet { through, ends, next_at })
    }

    fn sample(&mut self, now: Time) {
        let (elapsed, queue) = (now - self.sampled_at, Duration::ZERO);
        if elapsed < INTERVAL {
            return;
        }
        let mut sample = Sample { elapsed, acknowledged_bytes: 0, queue, is_repair: false };
        while let Some((_, bytes, waited)) = self.unacknowledged.pop_front_if(|it| it.0 <= now) {
            (sample.acknowledged_bytes, sample.queue) = (sample.acknowledged_bytes + bytes, waited);
        }
        self.rate.adjust(sample);
        self.sampled_at = now;
    }
}
