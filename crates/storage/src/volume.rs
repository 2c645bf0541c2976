//! Numbers the journal's files in the order of their use, which is how they are kept and freed.

use serde::{Deserialize, Serialize};

/// One filling of a journal file. They are numbered in order, which recycled files are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume(u64);

impl Volume {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}
