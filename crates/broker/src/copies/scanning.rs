//! Reads back the log of a replica that may be all that is left of its partition.
//!
//! # Invariant
//!
//! Only a replica that is not a holder is read, only while its partition has no leader, and with
//! one read at a time. So no election but an unclean one ever waits for this.

use std::time::Duration;

use hawser_model::CopyId;

use crate::Broker;

const RETRY_AFTER: Duration = Duration::from_millis(250);

impl Broker {
    pub(super) fn scan_if_due(&mut self, copy: CopyId) {
        if !self.copies.leaderless.contains(&copy) {
            return;
        }
        let held = self.copies.held.get_mut(&copy).expect("it is being settled");
        let member = self.cluster.partition(held.replica.partition).and_then(|it| it.member(copy));
        let range = held.replica.log.unscanned();
        if held.is_scanning || range.is_empty() || member.is_none_or(|it| it.standing.is_holder()) {
            return;
        }
        held.is_scanning = true;
        self.read_headers(copy, range.clone(), move |broker, found| {
            // The disk may have been reopened meanwhile, and the replica with it.
            let is_awaited =
                |held: &&mut super::Held| held.replica.log.unscanned().start == range.start;
            match (broker.copies.get_mut(copy).filter(is_awaited), found) {
                (Some(held), Ok(found)) => {
                    held.replica.log.take_scan(&found);
                    broker.scan_on(copy);
                }
                _ => {
                    let later = broker.clock.now() + RETRY_AFTER;
                    broker.timers.set(later, move |broker| broker.scan_on(copy));
                }
            }
        });
    }

    fn scan_on(&mut self, copy: CopyId) {
        if let Some(held) = self.copies.edit(copy) {
            held.is_scanning = false;
        }
    }
}
