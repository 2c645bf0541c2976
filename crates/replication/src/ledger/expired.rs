//! What is left of the producers whose state has expired in one partition.
//!
//! # Invariant
//!
//! Until there are too many, every producer that has ever expired here is listed, with the epoch and
//! the sequence at which it stopped. So one producer's expiry changes nothing for any other, and
//! one that comes back goes on exactly where it left off.

use std::collections::BTreeMap;

use hawser_model::{ProducerEpoch, ProducerId, Sequence};
use hawser_protocol::batch::Stamp;
use serde::{Deserialize, Serialize};

use super::{Producer, Verdict};

/// About half a megabyte of memory. Short-lived producers would otherwise pile up for ever.
const MOST_LISTED: usize = 16_384;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expired {
    Listed(BTreeMap<ProducerId, (ProducerEpoch, Sequence)>),
    /// Any producer may have had state here.
    Unknown,
}

impl Default for Expired {
    fn default() -> Self {
        Self::Listed(BTreeMap::new())
    }
}

impl Expired {
    pub fn add(&mut self, producer: &Producer) {
        let Self::Listed(stopped_at) = self else { return };
        stopped_at.insert(producer.id, (producer.epoch, producer.next_sequence));
        if stopped_at.len() > MOST_LISTED {
            *self = Self::Unknown;
        }
    }

    /// For a producer that has no state in this partition.
    pub fn judge(&self, stamp: Stamp) -> Verdict {
        let Some(sequence) = stamp.sequence else { return Verdict::Next };
        let stopped_at = match self {
            Self::Listed(stopped_at) => stopped_at.get(&stamp.id).copied(),
            Self::Unknown if sequence == Sequence::ZERO => return Verdict::Next,
            Self::Unknown => return Verdict::Unverifiable,
        };
        match stopped_at {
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
    fn once_the_list_overflows_any_producer_may_have_expired() {
        let mut expired = Expired::default();
        (0..MOST_LISTED).for_each(|id| expired.add(&Producer::new(stamp(id, 0))));
        assert_eq!(expired.judge(stamp(MOST_LISTED, 9)), Verdict::UnknownProducer);

        expired.add(&Producer::new(stamp(MOST_LISTED, 0)));
        assert_eq!(expired.judge(stamp(0, 9)), Verdict::Unverifiable);
    }
}
