//! Notices elections and shrinking ISRs, as any client could.
//!
//! No election is missed, since each raises an epoch. A replica that leaves its ISR and is
//! back before the next look is.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::admin::persist;
use crate::generator::Shared;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// Counts of partitions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unrest {
    pub new_epochs: usize,
    pub shrunk: usize,
}

pub fn watch(shared: &Shared, until: Instant) -> Result<Unrest> {
    watch_while(shared, until, || true)
}

pub fn watch_while(shared: &Shared, until: Instant, goes_on: impl Fn() -> bool) -> Result<Unrest> {
    let look = || persist(|| shared.admin.layout(&shared.topic)).map(|it| it.partitions);
    let (first, mut elected, mut shrunk) = (look()?, BTreeSet::new(), BTreeSet::new());
    while let Some(left) = until.checked_duration_since(Instant::now()).filter(|_| goes_on()) {
        sleep(LOOK_INTERVAL.min(left));
        for (before, now) in first.iter().zip(look()?) {
            if now.leader_epoch > before.leader_epoch {
                elected.insert(now.partition_index);
            }
            if now.isr_nodes.len() < before.isr_nodes.len() {
                shrunk.insert(now.partition_index);
            }
        }
    }
    Ok(Unrest { new_epochs: elected.len(), shrunk: shrunk.len() })
}
