//! Asks the controller to advance the log start offsets of the partitions that this broker leads.
//!
//! # Invariant
//!
//! This module deletes nothing. A proposal names its leader epoch and its reason, and the
//! controller refuses it if either is out of date. A refused or unanswered proposal is dropped,
//! since retention checks the log again later, and DeleteRecords is retried. Records are deleted
//! only when the metadata shows the new log start offset.

use std::time::Duration;

use hawser_model::metadata::LogStart;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::peer::admin::{DeletionReason, Request, StartProposal};

use crate::Broker;
use crate::broker::Then;

const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(2);

/// One request to the controller is in flight at a time. The next carries all the proposals that
/// have been queued in the meantime.
#[derive(Default)]
pub struct StartProposals {
    queued: Vec<(StartProposal, Then<()>)>,
    is_asking: bool,
}

impl Broker {
    /// Proposes to delete the committed records before `offset`, if the replica leads. When `then`
    /// is called, the log start offset shows whether the controller agreed.
    pub(crate) fn propose_log_start(
        &mut self,
        replica_id: ReplicaId,
        offset: Offset,
        reason: DeletionReason,
        then: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        let proposal = self.replicas.get(replica_id).and_then(|hosted| {
            let (epoch, log) = (hosted.replica.leader()?.epoch(), &hosted.replica.log);
            let start = LogStart { epoch, offset: offset.min(log.committed()) };
            let partition = hosted.replica.partition;
            (start.offset > log.start()).then_some(StartProposal { partition, start, reason })
        });
        let Some(proposal) = proposal else { return then(self) };
        self.start_proposals.queued.push((proposal, Box::new(|broker, ()| then(broker))));
    }

    pub(crate) fn send_start_proposals(&mut self) {
        let proposals = &mut self.start_proposals;
        if proposals.is_asking || proposals.queued.is_empty() {
            return;
        }
        proposals.is_asking = true;
        let (proposals, waiters): (_, Vec<_>) = proposals.queued.drain(..).unzip();
        self.ask(Request::AdvanceLogStarts(proposals), WAIT_FOR_CONTROLLER, |broker, _| {
            broker.start_proposals.is_asking = false;
            waiters.into_iter().for_each(|then| then(broker, ()));
        });
    }
}
