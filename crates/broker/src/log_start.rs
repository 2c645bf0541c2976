//! Asks the controller to advance the log start offsets of the partitions that this broker leads.
//!
//! # Invariant
//!
//! This module deletes nothing. A proposal names its leader epoch and its reason, and the
//! controller refuses it if either is out of date. A refused or unanswered proposal is dropped,
//! since retention checks the log again later, and DeleteRecords is retried. Records are deleted
//! only when the metadata shows the new log start offset.

use std::time::Duration;

use hawser_model::Offset;
use hawser_model::metadata::LogStart;
use hawser_protocol::peer::admin::{DeletionReason, Request, StartProposal};

use crate::env::Env;
use crate::outbox::Outbox;
use crate::replicas::Hosted;
use crate::waiter::{Outcome, ReplicaTask, Waiter};

const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(2);

/// One request to the controller is in flight at a time. The next carries all the proposals that
/// have been queued in the meantime.
#[derive(Default)]
pub struct StartProposals {
    queued: Vec<(StartProposal, Waiter)>,
    /// Who waits for the request in flight. Empty if there is none.
    asking: Vec<Waiter>,
}

impl StartProposals {
    /// Proposes to delete the committed records before `offset`, if the replica leads. When the
    /// wait ends, the log start offset shows whether the controller agreed.
    pub fn propose(
        &mut self,
        out: &mut Outbox,
        hosted: Option<&Hosted>,
        offset: Offset,
        reason: DeletionReason,
        waiter: Waiter,
    ) {
        let proposal = hosted.and_then(|Hosted { replica, .. }| {
            let (epoch, log) = (replica.leader()?.epoch(), &replica.log);
            let start = LogStart { epoch, offset: offset.min(log.committed()) };
            let partition = replica.partition;
            (start.offset > log.start()).then_some(StartProposal { partition, start, reason })
        });
        match proposal {
            Some(proposal) => self.queued.push((proposal, waiter)),
            None => out.wake(waiter, Outcome::Due),
        }
    }

    pub fn send(&mut self, env: &mut Env) {
        if self.asking.is_empty() && !self.queued.is_empty() {
            let proposals;
            (proposals, self.asking) = self.queued.drain(..).unzip();
            let request = Request::AdvanceLogStarts(proposals);
            env.ask(request, WAIT_FOR_CONTROLLER, ReplicaTask::AdvanceLogStarts);
        }
    }

    pub fn finish(&mut self, out: &mut Outbox) {
        self.asking.drain(..).for_each(|waiter| out.wake(waiter, Outcome::Due));
    }
}
