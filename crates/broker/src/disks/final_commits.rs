//! The final commit reports of failed disks: how far each replica on such a disk knew its partition
//! to be committed. The controller uses this to detect that another replica was restored from an
//! older image.
//!
//! # Invariant
//!
//! Every heartbeat from which the controller could learn that a disk has failed also carries that
//! disk's final commits.

use std::collections::BTreeMap;

use hawser_model::Nonce;
use hawser_model::metadata::Broker;
use hawser_protocol::peer::control::FinalCommit;

#[derive(Default)]
pub struct FinalCommits {
    by_disk_session: BTreeMap<Nonce, Vec<FinalCommit>>,
}

impl FinalCommits {
    pub fn keep(&mut self, disk_session: Nonce, commits: Vec<FinalCommit>) {
        self.by_disk_session.insert(disk_session, commits);
    }

    /// Whether none was due at the last heartbeat, and no disk has failed since.
    pub fn are_delivered(&self) -> bool {
        self.by_disk_session.values().all(Vec::is_empty)
    }

    /// The reports to send in the next heartbeat. Forgets those of the disk sessions that the
    /// metadata no longer shows in use.
    pub fn still_due(&mut self, own: Option<&Broker>) -> Vec<FinalCommit> {
        self.by_disk_session.retain(|&disk_session, _| {
            let mut disks = own.into_iter().flat_map(|own| own.disks.values());
            disks.any(|disk| disk.disk_session == disk_session && disk.state.is_in_use())
        });
        self.by_disk_session.values().flatten().copied().collect()
    }
}
