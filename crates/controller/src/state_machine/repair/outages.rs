//! For how long each disk has been unable to keep its replicas in sync.
//!
//! # Invariant
//!
//! Only a lasting recovery clears a disk's clock. So the outages of a broker that keeps crashing add up.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::peer::admin::Place;

use super::places_of;
use crate::state_machine::pending::PendingImage;

/// A recovery has lasted after this time, or after a repair grace if that is shorter.
const LASTING: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Outages(BTreeMap<Place, Clock>);

struct Clock {
    /// The sum of the outages, up to when the disk was last seen in one.
    out_for: Duration,
    seen_out_at: Instant,
    is_out: bool,
    has_relapsed: bool,
}

pub fn lasting_recovery(pending: &PendingImage) -> Duration {
    LASTING.min(pending.settings().repair_grace)
}

impl Outages {
    pub fn refresh(&mut self, pending: &mut PendingImage) {
        let (now, grace) = (pending.now(), pending.settings().repair_grace);
        for disk in pending.cluster().brokers().flat_map(places_of) {
            if pending.is_fit(disk) {
                self.0.entry(disk).and_modify(|it| it.is_out = false);
                continue;
            }
            let out_for = Duration::ZERO;
            let first = Clock { out_for, seen_out_at: now, is_out: true, has_relapsed: false };
            let clock = self.0.entry(disk).or_insert(first);
            match std::mem::replace(&mut clock.is_out, true) {
                true => clock.out_for += now - clock.seen_out_at,
                false => clock.has_relapsed = true,
            }
            clock.seen_out_at = now;
        }
        self.0.retain(|&disk, it| {
            pending.disk_state(disk).is_some()
                && (it.is_out || now - it.seen_out_at < lasting_recovery(pending))
        });
        let overdue = self.0.iter().filter(|it| it.1.out_for >= grace);
        pending.moves.given_up = overdue.clone().filter(|it| it.1.is_out).map(|it| *it.0).collect();
        pending.moves.relapsing = overdue.filter(|it| it.1.has_relapsed).map(|it| *it.0).collect();
    }

    /// The disks that were unfit at the last refresh.
    pub fn disks(&self) -> impl Iterator<Item = Place> {
        self.0.iter().filter(|it| it.1.is_out).map(|it| *it.0)
    }

    /// Zero if the disk is fit just now.
    pub fn out_for(&self, pending: &PendingImage, disk: Place) -> Duration {
        let clock = self.0.get(&disk).filter(|_| !pending.is_fit(disk));
        clock.map_or(Duration::ZERO, |it| match it.is_out {
            true => it.out_for + (pending.now() - it.seen_out_at),
            false => it.out_for,
        })
    }
}
