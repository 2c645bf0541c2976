//! The brokers that the active controller refuses, whole or in part, for the metadata that they have seen.
//!
//! # Invariant
//!
//! The state machine hears only of brokers and disks that our history accounts for. The epochs and
//! ids of any other would mean something else than ours. Such a disk is never written to.

use std::collections::BTreeMap;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::MetadataWait;
use hawser_protocol::peer::control::{FromBroker, FromController};

use crate::image::MetadataImage;
use crate::quorum::Quorum;
use crate::waits::{self, Missing};
use crate::witnesses::of_sender;

#[derive(Default)]
pub struct Refusals {
    /// For each refused broker, what confirms that we still led when it spoke. Otherwise it may only
    /// have heard our successor.
    confirmations: BTreeMap<NodeId, u64>,
}

impl Refusals {
    /// Takes the disks that must not be attached out of a message. False if all of it is refused.
    pub fn admit(&mut self, from: NodeId, said: &mut FromBroker, quorum: &mut Quorum) -> bool {
        let is_refused = |seen: Option<_>| seen.is_some_and(|it| !quorum.image().accounts_for(it));
        let is_stranger = is_refused(of_sender(said));
        let withheld = match said {
            FromBroker::Heartbeat(it) => {
                it.opened_disks.extract_if(.., |disk| is_refused(disk.witness)).count()
            }
            FromBroker::Register(_) => 0,
            _ => return !is_stranger,
        };
        if is_stranger || withheld > 0 {
            self.confirmations.entry(from).or_insert_with(|| quorum.confirm());
        } else {
            self.confirmations.remove(&from);
        }
        !is_stranger
    }

    pub fn wait(&self, now: Instant, quorum: &Quorum) -> Option<MetadataWait> {
        self.confirmations.first_key_value()?;
        let (image, witnesses) = (quorum.image(), quorum.witnesses());
        let is_confirmed =
            |id| self.confirmations.get(&id).is_some_and(|&it| quorum.is_confirmed(it));
        let refused = witnesses.all().filter(|it| is_confirmed(it.0));
        let refused = refused.filter(|it| it.1.seen.iter().any(|&it| !image.accounts_for(it)));
        let brokers = Vec::from_iter(refused.clone().map(|it| it.0));
        if brokers.is_empty() {
            let mut refused = self.confirmations.keys().copied().filter(|&id| is_confirmed(id));
            return refused.find(|&id| witnesses.is_opening(id)).map(waits::for_opening);
        }

        let log = image.cluster.metadata_log_id();
        let seen = refused.clone().flat_map(|it| &it.1.seen);
        let ours = Vec::from_iter(seen.filter(|it| Some(it.metadata_log_id) == log));
        if ours.is_empty() || ours.iter().any(|&&it| !image.has_structure_of(it)) {
            let histories =
                refused.flat_map(|(id, said)| said.offered.iter().map(move |&it| (id, it)));
            let histories = histories.filter(|it| !image.accounts_for(it.1)).collect();
            let is_unused = ours.is_empty() && image.cluster.topics().all(|it| it.is_internal());
            let wait = waits::for_refusal(&brokers, histories, is_unused, !ours.is_empty());
            let undone_by_recovery = image.notes.undone.clone();
            return Some(MetadataWait { term: quorum.latest_term(), undone_by_recovery, ..wait });
        }
        // They have seen only failovers more, which a salvage allows for.
        let missing = Missing::for_recovery(quorum.missing(now), witnesses, &image.cluster);
        let wait = waits::for_recovery(&missing, None);
        let text = format!("some disks are refused, since {}", wait.text);
        Some(MetadataWait { text, is_refusal: true, ..wait })
    }
}

/// What a broker that is not served is told. A process that acts on another history of our own log must
/// exit, since its peers would take its ids for theirs. Any other waits for the operator.
pub fn explain(wait: MetadataWait, said: &FromBroker, image: &MetadataImage) -> FromController {
    let is_astray = of_sender(said).is_some_and(|memory| {
        image.cluster.metadata_log_id() == Some(memory.metadata_log_id)
            && wait.histories.iter().any(|it| it.1 == memory)
    });
    match said {
        FromBroker::Heartbeat(it) if wait.is_refusal && is_astray => {
            FromController::Refused { boot: it.clock.boot, reason: wait.text }
        }
        _ => FromController::Waiting(wait.into()),
    }
}
