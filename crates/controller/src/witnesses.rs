//! Judges a broker's message by the metadata that its sender, and each of its disks, has acted on.
//!
//! # Invariant
//!
//! The state machine hears only of brokers and disks that our history accounts for. The epochs and
//! ids of any other would mean something else than ours.

use hawser_model::metadata::Witness;
use hawser_protocol::peer::control::{FromBroker, WitnessReport};

use crate::image::{MetadataImage, Testimony};

/// How a witness stands to the committed log, from the least troubling to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Accounted,
    /// It is of another cluster.
    Foreign,
    /// It is of a branch with structural changes that we lack, and we have made others since.
    Diverged,
    /// It is of a branch that we lack, and that a salvage may allow for.
    Lost,
    /// It is beyond our log. Either we lag, or we have lost it.
    Ahead,
}

pub fn standing(seen: Witness, image: &MetadataImage) -> Standing {
    match image.cluster.metadata_log_id() {
        Some(ours) if ours != seen.metadata_log_id => Standing::Foreign,
        _ if image.accounts_for(seen) => Standing::Accounted,
        ours if ours.is_none() || seen.position > image.applied => Standing::Ahead,
        _ if image.may_reconcile(seen) => Standing::Lost,
        _ => Standing::Diverged,
    }
}

/// The metadata that the message itself rests on.
pub fn of_sender(said: &FromBroker) -> Option<Witness> {
    let report = match said {
        FromBroker::Register(registration) => registration.witness_report,
        FromBroker::Heartbeat(heartbeat) => heartbeat.witness_report,
        FromBroker::Ask { witness, .. } | FromBroker::Relay { witness, .. } => {
            return witness.as_deref().copied();
        }
        FromBroker::Metadata(cluster) => return cluster.witness(),
    };
    if let WitnessReport::Seen(seen) = report { seen } else { None }
}

/// `None` if the message is not one that testifies, or the broker cannot do so yet.
pub fn testimony(said: &FromBroker) -> Option<Testimony> {
    let own = of_sender(said);
    match said {
        FromBroker::Register(it) if it.witness_report != WitnessReport::NotYet => {
            let offered = Vec::from_iter(it.metadata_copy);
            Some(Testimony { boot: it.boot, seen: Vec::from_iter(own), offered })
        }
        FromBroker::Heartbeat(it) => {
            let of_disks = it.opened_disks.iter().filter_map(|disk| disk.witness);
            let in_memory = own.filter(|own| own.position == it.applied);
            let offered = it.metadata_copy.into_iter().chain(in_memory).collect();
            Some(Testimony { boot: it.clock.boot, seen: of_disks.chain(own).collect(), offered })
        }
        _ => None,
    }
}

/// Takes the disks that must not be attached out of a heartbeat, and returns their paths.
pub fn withhold_disks(said: &mut FromBroker, image: &MetadataImage) -> Vec<String> {
    let FromBroker::Heartbeat(heartbeat) = said else { return Vec::new() };
    let disks = &mut heartbeat.opened_disks;
    let withheld = disks.extract_if(.., |it| it.witness.is_some_and(|it| !image.accounts_for(it)));
    withheld.map(|disk| disk.path).collect()
}
