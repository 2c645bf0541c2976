//! Notices when a topic is created under the name of one that was deleted.
//!
//! Most clients know a topic by its name, so their producers carry their sequence numbers over to
//! the new topic.
//!
//! # Invariant
//!
//! Each re-creation gets the next number, and each producer id carries the last number that its
//! broker had seen. So a partition can tell whether a producer is older than its topic.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{ProducerId, Recreation};

/// A name that is used again after this many other topics were deleted counts as new.
const MOST_REMEMBERED: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReusedNames {
    /// Oldest first.
    deleted: VecDeque<String>,
    last: Recreation,
}

impl ReusedNames {
    pub fn last(&self) -> Recreation {
        self.last
    }

    /// Whether a producer may have written to an earlier topic under the name of this one.
    pub fn may_predate(&self, producer: ProducerId, topic: Recreation) -> bool {
        producer.recreations_since(self.last).is_none_or(|age| age > self.last.get() - topic.get())
    }

    pub(super) fn deleted(&mut self, name: String) {
        if self.deleted.len() == MOST_REMEMBERED {
            self.deleted.pop_front();
        }
        self.deleted.push_back(name);
    }

    /// `None` if the name is new.
    pub(super) fn created(&mut self, name: &str) -> Option<Recreation> {
        self.deleted.remove(self.deleted.iter().position(|it| it == name)?);
        self.last = Recreation::new(self.last.get() + 1);
        Some(self.last)
    }
}
