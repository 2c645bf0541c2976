//! Empties the folders of topics that were deleted, or whose tiering was turned off.
//!
//! # Invariant
//!
//! Only a folder that the metadata lists as dropped is emptied, and only once this broker's disks have
//! stored that. It is emptied twice, since an upload that was under way may land after the first time.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;
use hawser_model::metadata::{Position, TopicFolder, Witness};
use hawser_tiering::Command;

use super::proposals::Proposals;
use super::store::Store;
use crate::clock::Every;
use crate::env::Env;
use crate::view::View;
use crate::waiter::{Outcome, TierTask};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// Each broker leaves the work to the one before it for this long.
const STAGGER: Duration = Duration::from_secs(5);
const MOST_PURGERS: usize = 3;
pub const WAIT_FOR_LATE_UPLOADS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Purges {
    folders: BTreeMap<TopicFolder, Purge>,
    under_way: Option<TopicFolder>,
    looking: Every,
}

struct Purge {
    /// The folder was dropped at or before this position of the metadata log.
    dropped_by: Option<Position>,
    due: Instant,
    was_emptied: bool,
}

impl Purges {
    /// The work falls to the running brokers with the lowest ids, since one may have the wrong store. Two that both
    /// do it do no harm.
    pub fn tick(&mut self, env: &mut Env, store: &mut Store, stored: Option<Witness>) {
        let (cluster, now) = (&env.view.cluster, env.view.now());
        if self.under_way.is_some() || !self.looking.is_due(LOOK_EVERY, now) {
            return;
        }
        let able = cluster.brokers().filter(|it| it.is_up() && it.has_object_store);
        let mut known = std::mem::take(&mut self.folders);
        let dropped = cluster.dropped_folders();
        let rank = able.take(MOST_PURGERS).position(|it| it.id == env.view.config.id);
        let Some(rank) = rank.filter(|_| !dropped.is_empty()) else { return };
        let dropped_by = cluster.witness().map(|it| it.last_structural);
        for folder in dropped {
            let new = Purge { dropped_by, due: now + STAGGER * rank as u32, was_emptied: false };
            self.folders.insert(*folder, known.remove(folder).unwrap_or(new));
        }
        let stored = stored.map(|it| it.position);
        let mut due =
            self.folders.iter().filter(|(_, it)| it.due <= now && it.dropped_by <= stored);
        if let Some((&folder, _)) = due.next() {
            self.under_way = Some(folder);
            store.call(env, Command::Purge { folder }, TierTask::Purged);
        }
    }

    pub fn finish(&mut self, view: &View, proposals: &mut Proposals, outcome: Outcome) {
        let folder = self.under_way.take().expect("a purge is under way");
        let purge = self.folders.get_mut(&folder).expect("its folder is kept meanwhile");
        let is_empty = outcome.of_tier().is_ok();
        if is_empty && std::mem::replace(&mut purge.was_emptied, true) {
            proposals.purged(folder);
        }
        purge.due = view.now() + if is_empty { WAIT_FOR_LATE_UPLOADS } else { RETRY_AFTER };
    }
}
