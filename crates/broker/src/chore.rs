//! Work that the broker has done on another thread, since it may decompress or compress a client's records.
//!
//! # Invariant
//!
//! A chore depends only on what it was given, so the simulator can run it at any time.

use std::ops::Range;

use hawser_model::{Offset, TopicId};
use hawser_protocol::batch::Submitted;

pub struct Chore {
    /// The chores of different topics take turns.
    pub topic: TopicId,
    work: Box<dyn FnOnce() -> ChoreResult + Send>,
}

/// For [`Event::ChoreDone`](crate::Event::ChoreDone).
#[derive(Debug)]
pub enum ChoreResult {
    /// The offsets without a record in some compacted batches, up to the offset that is given too.
    Gaps(Vec<Range<Offset>>, Offset),
    /// A batch of dead letters. `None` if it would be too large for its topic.
    Composed(Option<Box<Submitted>>),
    /// `None` if the batch is corrupt.
    Checked(Option<Box<Submitted>>),
}

impl Chore {
    pub(crate) fn new(topic: TopicId, work: impl FnOnce() -> ChoreResult + Send + 'static) -> Self {
        Self { topic, work: Box::new(work) }
    }

    pub fn run(self) -> ChoreResult {
        (self.work)()
    }
}

impl std::fmt::Debug for Chore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a chore for {:?}", self.topic)
    }
}
