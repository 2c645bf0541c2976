//! Sends the controller what leaders propose about tiered storage.
//!
//! One request is in flight at a time, and the next carries all that has been proposed meanwhile.
//! Nobody waits for the answer: the metadata shows what was granted, and the rest is proposed again.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, Tiered, TopicFolder, Uploaded};
use hawser_protocol::peer::admin::{Request, TierChange, TierProposal};

use super::Led;
use crate::env::Env;
use crate::waiter::TierTask;

pub const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Proposals {
    pointers: BTreeMap<ManifestName, Box<TierProposal>>,
    purged: Vec<TopicFolder>,
    is_asking: bool,
}

impl Proposals {
    /// Proposes to replace the partition's present pointer.
    pub fn advance(
        &mut self,
        led: Led,
        uploaded: &Uploaded,
        local_start: Offset,
        expired_end: Offset,
    ) {
        let earlier = self.pointers.get(&uploaded.manifest).map(|it| &it.tiered);
        let (earlier_start, earlier_end) =
            earlier.map(|it| (it.local_start, it.expired_end)).unwrap_or_default();
        let local_start = local_start.min(uploaded.end).max(earlier_start);
        let expired_end = led.recorded(expired_end).min(uploaded.end).max(earlier_end);
        let proposal = TierProposal {
            partition: led.id,
            epoch: led.partition.epoch,
            base: led.uploaded().map(|it| it.manifest),
            tiered: Tiered { uploaded: uploaded.clone(), local_start, expired_end },
        };
        self.pointers.insert(uploaded.manifest, proposal.into());
    }

    pub fn purged(&mut self, folder: TopicFolder) {
        self.purged.push(folder);
    }

    pub fn send(&mut self, env: &mut Env) {
        if self.is_asking || self.pointers.is_empty() && self.purged.is_empty() {
            return;
        }
        self.is_asking = true;
        let pointers = std::mem::take(&mut self.pointers).into_values().map(TierChange::Advance);
        let changes = pointers.chain(self.purged.drain(..).map(TierChange::Purged)).collect();
        env.ask(Request::Tier(changes), WAIT_FOR_CONTROLLER, TierTask::Proposed);
    }

    pub fn finish(&mut self) {
        self.is_asking = false;
    }
}
