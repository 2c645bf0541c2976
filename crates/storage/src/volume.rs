//! Numbers the journal's files in the order of their use, which is how they are kept and freed.

use serde::{Deserialize, Serialize};

/// Fewer would free expired space sooner, but each generation costs every busy replica a segment.
const VOLUMES_PER_GENERATION: u64 = 8;

/// One filling of a journal file. They are numbered in order, which recycled files are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume(u64);

/// Consecutive volumes, which are kept and freed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(u64);

impl Volume {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn generation(self) -> Generation {
        Generation(self.0 / VOLUMES_PER_GENERATION)
    }
}
