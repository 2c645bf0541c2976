//! Work that the broker has done on another thread, since it may decompress or compress a client's records.
//!
//! # Invariant
//!
//! A chore depends only on what it was given, so the simulator can run it at any time.

use hawser_model::TopicId;

use crate::waiter::Outcome;

pub struct Chore {
    /// The chores of different topics take turns.
    pub topic: TopicId,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

/// For [`Event::ChoreDone`](crate::Event::ChoreDone).
#[derive(Debug)]
pub struct ChoreResult(pub(crate) Outcome);

impl Chore {
    pub(crate) fn new(topic: TopicId, work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
        Self { topic, work: Box::new(work) }
    }

    pub fn run(self) -> ChoreResult {
        ChoreResult((self.work)())
    }
}

impl std::fmt::Debug for Chore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a chore for {:?}", self.topic)
    }
}
