//! Whether a broker that asks for no login may take its cluster for an open one, before its metadata has caught up.
//!
//! # Invariant
//!
//! It may not if the latest copy of the metadata on its disks has ACLs, nor while a disk that is still being
//! opened may have the only copy. With no copy at all it may, or nobody could recover an open cluster.

use std::collections::BTreeSet;

use hawser_access::User;
use hawser_broker::{DiskEvent, DiskSlot, Event};
use hawser_model::metadata::Position;

#[derive(Default)]
pub struct StoredAcls {
    opening: BTreeSet<DiskSlot>,
    /// The position of the latest copy, and whether its ACLs bind strangers.
    latest: Option<(Position, bool)>,
}

impl StoredAcls {
    pub fn note(&mut self, event: &Event) {
        let Event::Disk { slot, event } = event else { return };
        match event {
            DiskEvent::Opening { is_configured: true, .. } => _ = self.opening.insert(*slot),
            DiskEvent::Unreadable { .. } => _ = self.opening.remove(slot),
            DiskEvent::Opened(disk) => {
                self.opening.remove(slot);
                let copy = disk.metadata().map(|it| (it.position, !User::is_open(it.access())));
                self.latest = self.latest.max(copy);
            }
            _ => {}
        }
    }

    pub fn are_awaited(&self) -> bool {
        self.latest.is_none() && !self.opening.is_empty()
    }

    pub fn leave_it_open(&self) -> bool {
        self.latest.map_or(self.opening.is_empty(), |(_, do_bind)| !do_bind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stranger_is_served_while_a_disk_may_yet_show_acls() {
        let (mut stored, slot) = (StoredAcls::default(), DiskSlot(0));
        let (path, disk_session) = Default::default();
        let event = DiskEvent::Opening { path, disk_session, is_configured: true };
        stored.note(&Event::Disk { slot, event });
        assert!(!stored.leave_it_open());

        stored.note(&Event::Disk { slot, event: DiskEvent::Unreadable { reason: String::new() } });
        assert!(stored.leave_it_open());
    }
}
