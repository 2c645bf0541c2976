//! Gives leadership back to preferred copies, a few at a time.

use hawser_model::{Map, NodeId, PartitionId};

use super::Decider;
use super::draft::Draft;
use crate::rules;

/// Each handover costs its clients a retry, and a broker that has just started is cold.
const RETURNS_PER_BROKER_PER_ROUND: u32 = 8;

impl Decider {
    pub(super) fn return_leadership(&mut self) {
        if !self.settings.return_leadership {
            return;
        }
        let (draft, mut returns) = (&self.draft, Map::<NodeId, u32>::default());
        let is_due = |&(&id, &since): &(&PartitionId, &_)| {
            draft.now - since >= self.settings.leadership_return_delay && {
                let count = returns.entry(draft.partition(id).members[0].node).or_default();
                *count += 1;
                *count <= RETURNS_PER_BROKER_PER_ROUND
            }
        };
        let due: Vec<_> = draft.displaced.iter().filter(is_due).map(|(&id, _)| id).collect();
        due.into_iter().for_each(|id| elect_preferred(&mut self.draft, id));
    }
}

/// The preferred member must be in sync.
pub fn elect_preferred(draft: &mut Draft, id: PartitionId) {
    draft.revise(id, |partition, _| {
        rules::set_leader(partition, Some(rules::target(partition)[0].copy));
    });
}
