//! Judges a batch that is due under its own login, although another login's state has gone past it.
//!
//! # Invariant
//!
//! The other state is a stranger's, or the producer's own under a new login. Until it is known to be a stranger's,
//! the batch is appended only on a connection that was opened after one was closed for it, so it is no delayed copy.
//! Nor is it appended before the other login's batches have been searched for its original.

use std::ops::ControlFlow::{self, Break, Continue};

use hawser_coordinator::transactions::MAY_BE_LATE;
use hawser_model::{Instant, Offset, PartitionId, ProducerId};
use hawser_protocol::batch::{Batch, Contents, Stamp};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::Log;

use super::origin::Origin;
use crate::generations::{Generations, Writer};

#[derive(Default)]
pub struct Overtakers(Generations<Overtaker>);

struct Overtaker {
    id: ProducerId,
    /// When a connection was first closed for it.
    closed_at: Option<Instant>,
    /// `None` until a batch of it has been read. Unrelated producers can share a family, and a search through their
    /// batches could take minutes.
    may_be_same_producer: Option<bool>,
}

impl Overtakers {
    /// Returns whether the `other` login's batches must be searched, or breaks off with one that must be read first.
    pub fn judge(
        &mut self,
        (partition, log): (PartitionId, &Log),
        (origin, stamp): (&Origin, Stamp),
        other: ProducerId,
        now: Instant,
    ) -> Result<ControlFlow<Offset, bool>, ErrorCode> {
        let new = || Overtaker { id: other, closed_at: None, may_be_same_producer: None };
        let known = self.0.renew(writer(partition, stamp), new(), now);
        if known.id != other {
            *known = new();
        }
        let latest = log
            .last_state(other)
            .and_then(|it| it.latest_batch())
            .filter(|&it| it >= log.earliest());
        if let (Some(base), None) = (latest, known.may_be_same_producer) {
            let Some(read) = log.in_memory(base..base + 1) else { return Ok(Break(base)) };
            known.identify(origin, read);
        }
        if known.may_be_same_producer == Some(false) {
            return Ok(Continue(false));
        }
        if known.closed_at.is_none_or(|at| origin.opened_at <= at) {
            known.closed_at.get_or_insert(now);
            return Err(MAY_BE_LATE);
        }
        Ok(Continue(latest.is_some() && log.has_passed(Stamp { id: other, ..stamp })))
    }

    /// Takes the batch at which [`Self::judge`] has broken off, if that could be read.
    pub fn take_read(&mut self, partition: PartitionId, origin: &Origin, read: &[Batch]) {
        if let Some(known) = origin.stamp.and_then(|it| self.0.get(writer(partition, it))) {
            known.identify(origin, read.iter());
        }
    }

    /// The other login has used the batch's sequence for other records.
    pub fn note_stranger(&mut self, partition: PartitionId, stamp: Stamp) {
        if let Some(known) = self.0.get(writer(partition, stamp)) {
            known.may_be_same_producer = Some(false);
        }
    }
}

impl Overtaker {
    /// Only a batch's body has the id that its client sent.
    fn identify<'a>(&mut self, origin: &Origin, mut read: impl Iterator<Item = &'a Batch>) {
        self.may_be_same_producer.get_or_insert_with(|| {
            let own =
                read.find(|it| it.header.contents.producer.is_some_and(|it| it.id == self.id));
            let sent = own.and_then(|it| Some(Contents::of(&it.body).ok()?.producer?.id));
            sent.is_none() || sent == origin.aliases.map(|it| it.sent)
        });
    }
}

fn writer(partition: PartitionId, stamp: Stamp) -> Writer {
    (partition, stamp.id, stamp.epoch)
}
