//! Wakes a librdkafka producer that waits for a group's coordinator which it has forgotten how to reach.
//!
//! Once it has lost all its connections, as in a blackout, librdkafka 2.10 and later destroys its handles of the
//! brokers, but keeps one of them as the group's coordinator. `send_offsets_to_transaction` then sends
//! AddOffsetsToTxn, and waits for that handle past any timeout. It looks for the coordinator again only when one of
//! its connections opens or closes. So the transaction's coordinator closes one, if the offsets do not follow.
//!
//! # Invariant
//!
//! A connection is closed only if its AddOffsetsToTxn has been followed neither by the question with which the
//! group's coordinator admits its offsets, nor by an EndTxn. A client that is not stuck sends its
//! offsets at once.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_coordinator::Granted;
use hawser_model::{FeatureLevel, Instant, PartitionId, ProducerId};

use crate::event::{ConnectionId, Effect};
use crate::generations::Generations;
use crate::outbox::Outbox;
use crate::view::View;

/// Longer than a group's coordinator takes to fail over, and than the second for which librdkafka asks only once.
const OFFSETS_FOLLOW_WITHIN: Duration = Duration::from_secs(3);

/// Before this level a group's coordinator may ask only for a transaction's first offsets.
const EACH_IS_REPORTED_FROM: FeatureLevel = FeatureLevel::new(7);

#[derive(Default)]
pub struct Reminders {
    transactions: Generations<Offsets, ProducerId>,
    /// Ascending.
    deadlines: VecDeque<(Instant, ProducerId)>,
}

/// What a producer's latest transaction has done in the logs of offsets.
struct Offsets {
    of: Granted,
    written: Vec<PartitionId>,
    awaited: Option<(PartitionId, ConnectionId, Instant)>,
}

impl Reminders {
    /// An AddOffsetsToTxn has added this log of offsets.
    pub fn await_offsets(&mut self, of: Granted, log: PartitionId, on: ConnectionId, view: &View) {
        let now = view.now();
        let new = || Offsets { of, written: Vec::new(), awaited: None };
        let offsets = self.transactions.renew(of.producer.id, new(), now);
        if offsets.of != of {
            *offsets = new();
        }
        offsets.written.retain(|_| view.cluster.feature_level() < EACH_IS_REPORTED_FROM);
        if !offsets.written.contains(&log) {
            offsets.awaited = Some((log, on, now + OFFSETS_FOLLOW_WITHIN));
            self.deadlines.push_back((now + OFFSETS_FOLLOW_WITHIN, of.producer.id));
        }
    }

    /// The leader of these partitions has been sent a write of the producer's.
    pub fn note_write(&mut self, producer: ProducerId, partitions: &[PartitionId]) {
        if let Some(Offsets { written, awaited, .. }) = self.transactions.get(producer) {
            written.extend(awaited.take_if(|it| partitions.contains(&it.0)).map(|it| it.0));
        }
    }

    pub fn note_end(&mut self, producer: ProducerId) {
        if let Some(offsets) = self.transactions.get(producer) {
            offsets.awaited = None;
        }
    }

    pub fn tick(&mut self, out: &mut Outbox, now: Instant) {
        while let Some((_, producer)) = self.deadlines.pop_front_if(|it| it.0 <= now) {
            let offsets = self.transactions.get(producer);
            if let Some((_, connection, _)) =
                offsets.and_then(|it| it.awaited.take_if(|it| it.2 <= now))
            {
                tracing::debug!(%producer, "closing the connection of a producer whose offsets do not come");
                out.push(Effect::Close(connection));
            }
        }
    }
}
