//! Holds back clients' changes until brokers' disks have shown that the controllers were not restored.
//!
//! Restored controllers give way to a disk that has seen more, unless they have made a structural
//! change meanwhile. The two histories could then not be joined. Brokers repeat the requests that
//! are held back, until those time out.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::{Operation, Request};
use hawser_protocol::peer::control::Heartbeat;

use crate::image::MetadataImage;

/// After a restart of the quorum, changes wait this long for half of the brokers. The first to be
/// back may have been down when the controllers were backed up.
const WAIT_FOR_HALF: Duration = Duration::from_secs(300);

pub struct FirstDisks {
    /// The brokers that have reported an attached disk in this term.
    shown: BTreeSet<NodeId>,
    waits_for_half_until: Instant,
}

impl FirstDisks {
    /// A controller that takes over during the wait for half of the brokers begins it again.
    pub fn new(now: Instant, image: &MetadataImage) -> Self {
        let unheard = image.cluster.brokers().filter(|it| image.notes.is_unheard(it.id)).count();
        let must_wait = image.follows_restart || 2 * unheard > image.cluster.brokers().len();
        let waits_for_half_until = if must_wait { now + WAIT_FOR_HALF } else { now };
        Self { shown: BTreeSet::new(), waits_for_half_until }
    }

    pub fn hear(&mut self, from: NodeId, heartbeat: &Heartbeat) {
        if heartbeat.disks.iter().any(|disk| disk.state.is_in_use()) {
            self.shown.insert(from);
        }
    }

    /// A change of voters may come from a backup, and its end is a structural change too.
    pub fn holds_back_voters(&self, now: Instant, cluster: &Cluster) -> bool {
        self.shown.is_empty() && cluster.brokers().len() > 0 || self.awaits_half(now, cluster)
    }

    fn awaits_half(&self, now: Instant, cluster: &Cluster) -> bool {
        now < self.waits_for_half_until && 2 * self.shown.len() < cluster.brokers().len()
    }

    pub fn holds_back(
        &self,
        now: Instant,
        from: NodeId,
        request: &Request,
        cluster: &Cluster,
    ) -> bool {
        let is_diskless = (cluster.broker(from))
            .is_some_and(|it| it.disks.values().all(|disk| !disk.state.is_in_use()));
        let awaits_any = self.shown.is_empty() && is_diskless;
        match request {
            Request::Status | Request::Barrier | Request::AdvanceLogStarts(_) => false,
            Request::Operate { operations, dry_run }
                if *dry_run || operations.iter().all(gives_up_on_the_absent) =>
            {
                awaits_any
            }
            _ => awaits_any || self.awaits_half(now, cluster),
        }
    }
}

/// Whether this is how an operator deals with brokers that are gone, so that it cannot wait for them.
fn gives_up_on_the_absent(operation: &Operation) -> bool {
    use Operation::{ElectSurvivor, ElectUnclean, RemoveBroker, RemoveDisk};
    matches!(operation, RemoveBroker(_) | RemoveDisk(_) | ElectUnclean(_) | ElectSurvivor(_))
}
