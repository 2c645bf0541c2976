//! What is left of the producers whose state has expired in one partition.
//!
//! # Invariant
//!
//! A producer that has expired here is never taken for one that has not. Until there are too many,
//! each is listed with the epoch, the sequence and the transaction at which it stopped. So one
//! producer's expiry changes nothing for any other, and one that comes back goes on exactly where
//! it left off.

use std::collections::BTreeMap;

use hawser_model::{ProducerEpoch, ProducerId, Sequence, TransactionSerial};
use hawser_protocol::batch::Stamp;
use serde::{Deserialize, Serialize};

use super::bloom_filter::BloomFilter;
use super::{Producer, Verdict};

/// Under a megabyte of memory. Short-lived producers would otherwise pile up for ever.
const MOST_LISTED: usize = 16_384;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expired {
    Listed(BTreeMap<ProducerId, Stop>),
    /// Too many to list.
    Filtered(BloomFilter),
    /// Any producer may have had state here.
    Unknown,
}

/// Where an expired producer stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stop {
    epoch: ProducerEpoch,
    next_sequence: Sequence,
    last_marker: Option<TransactionSerial>,
}

impl Default for Expired {
    fn default() -> Self {
        Self::Listed(BTreeMap::new())
    }
}

impl Expired {
    pub fn add(&mut self, producer: &Producer) {
        let Producer { id, epoch, next_sequence, .. } = *producer;
        let last_marker = producer.last_marker().or(self.last_marker(id));
        match self {
            Self::Listed(stopped_at) => {
                stopped_at.insert(id, Stop { epoch, next_sequence, last_marker });
                if stopped_at.len() > MOST_LISTED {
                    *self = Self::Filtered(BloomFilter::of(stopped_at.keys().copied()));
                }
            }
            Self::Filtered(filter) => filter.insert(id),
            Self::Unknown => {}
        }
    }

    /// The last transaction that a producer had ended here when it expired, if that is still known.
    pub fn last_marker(&self, id: ProducerId) -> Option<TransactionSerial> {
        let Self::Listed(stopped_at) = self else { return None };
        stopped_at.get(&id)?.last_marker
    }

    /// For a producer that has no state in this partition.
    pub fn judge(&self, stamp: Stamp) -> Verdict {
        let Some(sequence) = stamp.sequence else { return Verdict::Next };
        let stopped_at = match self {
            Self::Listed(stopped_at) => stopped_at.get(&stamp.id).copied(),
            Self::Filtered(filter) if !filter.may_contain(stamp.id) => None,
            _ if sequence == Sequence::ZERO => None,
            Self::Filtered(_) | Self::Unknown => return Verdict::Unverifiable,
        };
        match stopped_at.map(|stop| (stop.epoch, stop.next_sequence)) {
            Some((epoch, _)) if stamp.epoch < epoch => Verdict::Fenced,
            Some((epoch, next)) if stamp.epoch == epoch && next == sequence => Verdict::Next,
            // A retry from before the expiry, or a client that has restarted its sequence.
            Some((epoch, next)) if stamp.epoch == epoch && next.is_after(sequence) => {
                Verdict::Unverifiable
            }
            _ if sequence == Sequence::ZERO => Verdict::Next,
            Some(_) => Verdict::OutOfOrder,
            None => Verdict::UnknownProducer,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(id: usize, sequence: u32) -> Stamp {
        let (id, epoch) = (ProducerId::new(id as u64), ProducerEpoch::new(0));
        Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) }
    }

    #[test]
    fn long_after_the_list_has_overflowed_most_newcomers_are_still_told_from_the_expired() {
        const EXPIRED: usize = 200_000;
        let mut expired = Expired::default();
        (0..EXPIRED).for_each(|id| expired.add(&Producer::new(stamp(id, 0))));

        let is_in_doubt = |id: &usize| expired.judge(stamp(*id, 9)) == Verdict::Unverifiable;
        assert_eq!((0..EXPIRED).filter(is_in_doubt).count(), EXPIRED);
        let mistaken = (EXPIRED..2 * EXPIRED).filter(is_in_doubt).count();
        assert!(mistaken < EXPIRED / 50, "{mistaken} newcomers were taken for expired producers");
    }
}
