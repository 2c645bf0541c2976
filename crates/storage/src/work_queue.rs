//! A disk's work, divided into queues so that each can have an I/O thread.

/// A kind of work. Each queue is run by one thread at a time, and none waits for another's I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkQueue {
    /// Makes writes durable.
    Journal,
    /// Takes checkpoints, sorts, stores backfill, compacts, applies retention and scrubs.
    /// It has work once every [tick](crate::Options::tick), even without commands.
    Maintenance,
    Reads,
    /// Saves the copy of the metadata, for which the writes of all the broker's disks may be waiting.
    Metadata,
}

impl WorkQueue {
    pub const ALL: [Self; 4] = [Self::Journal, Self::Maintenance, Self::Reads, Self::Metadata];
}
