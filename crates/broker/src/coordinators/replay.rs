//! Applies one batch of a coordinator's log to its state.
//!
//! # Invariant
//!
//! A batch that this build cannot read stops the load, unless an operator has named that very batch.
//! It then counts as lost, like one that an unclean election has given up.

use hawser_coordinator::{Entry, Unreadable};
use hawser_protocol::batch::{Batch, Outcome};

use super::topics::Kind;

/// Returns false if the load must stop. `index` is the partition's, and `outcome` that of the batch's transaction.
pub fn replay<M: Kind>(
    machine: &mut M,
    index: u32,
    outcome: Option<Outcome>,
    skipped: &[String],
    batch: &Batch,
) -> bool {
    let Err(error) = apply(machine, outcome, batch) else { return true };
    let name = format!("{}-{index}@{}", M::TOPIC, batch.header.base);
    let is_skipped = skipped.contains(&name);
    if is_skipped {
        tracing::warn!(batch = name, "skipping a batch that the coordinator cannot read: {error}");
        machine.replay_truncation();
    } else {
        tracing::error!(
            "the coordinator cannot load its partition, because this build cannot read a record in \
             it: {error}. The record is intact and is left as it is. Run the build that wrote it, \
             or give its batch up by adding {name:?} to broker.coordinator.skipped_batches"
        );
    }
    is_skipped
}

fn apply(
    machine: &mut impl Kind,
    outcome: Option<Outcome>,
    batch: &Batch,
) -> Result<(), Unreadable> {
    // The producer state knows how a transaction ended, even if an unclean election lost its marker.
    match Entry::from_batch(batch)? {
        Entry::Transactional(producer, records) => match outcome {
            Some(Outcome::Commit) => machine.replay(&Entry::Records(records)),
            Some(Outcome::Abort) => Ok(()),
            None => machine.replay(&Entry::Transactional(producer, records)),
        },
        entry => machine.replay(&entry),
    }
}

#[cfg(test)]
mod tests {
    use hawser_coordinator::Groups;
    use hawser_model::{LeaderEpoch, Offset, Timestamp};
    use hawser_protocol::batch::Builder;

    use super::*;

    #[test]
    fn an_unreadable_batch_stops_the_load_until_an_operator_names_it() {
        let (time, key_of_unknown_type) = (Timestamp::default(), [0x77, 0x77]);
        let batch = Builder::new().record(time, Some(&key_of_unknown_type), Some(b"")).finish();
        let batch = batch.place(Offset::new(17), LeaderEpoch::default(), time);
        let goes_on =
            |skipped: &str| replay(&mut Groups::default(), 3, None, &[skipped.into()], &batch);

        assert!(!goes_on("__consumer_offsets-3@16"));
        assert!(goes_on("__consumer_offsets-3@17"));
    }
}
