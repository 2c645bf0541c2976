//! What the replicas on a failed disk knew to be committed. It can show up another replica as old.
//!
//! # Invariant
//!
//! Every heartbeat from which the controller could learn that a disk is gone has its last words.

use std::collections::BTreeMap;

use hawser_model::Nonce;
use hawser_model::metadata::Broker;
use hawser_protocol::peer::control::LastWord;

#[derive(Default)]
pub struct LastWords {
    by_opening: BTreeMap<Nonce, Vec<LastWord>>,
}

impl LastWords {
    pub fn keep(&mut self, opening: Nonce, words: Vec<LastWord>) {
        self.by_opening.insert(opening, words);
    }

    /// Forgets those of the openings that the metadata no longer has in use.
    pub fn still_due(&mut self, own: Option<&Broker>) -> Vec<LastWord> {
        self.by_opening.retain(|&opening, _| {
            let mut disks = own.into_iter().flat_map(|own| own.disks.values());
            disks.any(|disk| disk.opening == opening && disk.state.is_in_use())
        });
        self.by_opening.values().flatten().copied().collect()
    }
}
