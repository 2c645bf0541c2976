//! Notices the producers that no hand-over can bring to another broker unharmed. The controller is told, and
//! leaves their topics' leaders where they are unless it has a better reason than balance.
//!
//! - With `acks=0` a client hears of no refusal, so what it sends to the former leader is lost.
//! - KafkaJS repeats a `send` only to the brokers that have not answered it, which may leave the successor out.
//! - librdkafka hangs in an abort if one of the transaction's batches is refused meanwhile.
//! - Without idempotence, a client that has several batches in flight may repeat them behind later ones.

use std::time::Duration;

use hawser_model::{Instant, Offset};

use crate::event::ConnectionId;

/// Stock clients ask for the leaders at least this often. One that has been silent for longer has no former one in mind.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
pub enum Writer {
    Fragile,
    WithoutIdempotence(ConnectionId),
}

/// For one partition.
#[derive(Clone, Copy, Default)]
pub struct FragileWriters {
    /// The latest batch that has no producer id, and where it came from.
    latest: Option<(ConnectionId, Offset)>,
    remembered_until: Instant,
}

impl FragileWriters {
    /// Notes a batch that has been appended at `base`, while the high watermark was `committed`.
    pub fn note(&mut self, writer: Writer, (committed, base): (Offset, Offset), now: Instant) {
        let is_fragile = match writer {
            Writer::Fragile => true,
            Writer::WithoutIdempotence(connection) => {
                let earlier = self.latest.replace((connection, base));
                earlier.is_some_and(|it| it.0 == connection && it.1 >= committed)
            }
        };
        if is_fragile {
            self.remembered_until = now + REMEMBERED_FOR;
        }
    }

    pub fn are_recent(&self, now: Instant) -> bool {
        now < self.remembered_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_without_idempotence_is_fragile_only_for_a_while_after_it_had_two_batches_in_flight()
    {
        let (mut writers, now) = (FragileWriters::default(), Instant::default());
        let mut write = |connection, committed, base| {
            let offsets = (Offset::new(committed), Offset::new(base));
            writers.note(Writer::WithoutIdempotence(ConnectionId(connection)), offsets, now);
            writers.are_recent(now)
        };
        assert_eq!([write(1, 0, 0), write(1, 1, 1), write(2, 1, 2)], [false; 3]);
        assert!(write(2, 2, 3));
        assert!(!writers.are_recent(now + REMEMBERED_FOR));
    }
}
