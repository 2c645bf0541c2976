//! What a partition remembers of the expired producers that are neither in its table nor in its
//! archive, because the cluster had no archives yet.
//!
//! # Invariant
//!
//! Such a producer is never mistaken for one that has never written here. Until there are too many,
//! each is listed with its epoch, its sequence and its last marker, and continues exactly where it
//! left off. No batch is accepted below a known sequence, or at one that is no longer known.

use std::collections::BTreeMap;

use hawser_model::ProducerId;
use hawser_protocol::batch::Stamp;

use super::bloom_filter::BloomFilter;
use super::producer::FinalState;
use super::{Producer, Verdict};

#[derive(Clone, Debug)]
pub enum Expired {
    Listed(BTreeMap<ProducerId, FinalState>),
    /// There are too many to list, so only their ids are kept, in a Bloom filter.
    Filtered(BloomFilter),
    /// The producer state was lost, so any producer may have written here.
    Unknown,
}

impl Default for Expired {
    fn default() -> Self {
        Self::Listed(BTreeMap::new())
    }
}

impl Expired {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Listed(it) if it.is_empty())
    }

    /// Drops what is listed of a producer, since the archive has a later state.
    pub fn supersede(&mut self, id: ProducerId) {
        if let Self::Listed(final_states) = self {
            final_states.remove(&id);
        }
    }

    /// The state that a producer had when it expired, without its last five batches.
    pub fn recall(&self, id: ProducerId) -> Option<Producer> {
        let Self::Listed(final_states) = self else { return None };
        Some(Producer::resuming(id, *final_states.get(&id)?))
    }

    /// The state to start from for a producer that has no live state in this partition.
    pub fn first_state(&self, stamp: Stamp) -> Producer {
        self.recall(stamp.id).unwrap_or_else(|| Producer::new(stamp))
    }

    /// Checks the stamp of a producer that has no live state in this partition.
    pub fn judge(&self, stamp: Stamp) -> Verdict {
        let producer = self.first_state(stamp);
        match producer.judge(stamp) {
            // A retry from before the expiry, or a client that has restarted its sequence.
            Verdict::OutOfOrder if producer.has_passed(stamp) => Verdict::SequenceUsed,
            verdict => verdict,
        }
    }

    /// The verdict on a sequence other than 0 from a producer of which no batch is known.
    pub fn judge_unknown(&self, id: ProducerId) -> Verdict {
        match self {
            Self::Filtered(filter) if filter.may_contain(id) => Verdict::Forgotten,
            Self::Listed(_) | Self::Filtered(_) => Verdict::OutOfOrder,
            Self::Unknown => Verdict::Unverifiable,
        }
    }
}

hawser_format::schema! {
    enum Expired {
        0 Listed(map: BTreeMap<ProducerId, FinalState>),
        1 Filtered(filter: BloomFilter),
        2 Unknown,
    }
}
