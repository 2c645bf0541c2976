//! What the broker needs in order to run a coordinator, and to find the right one.

use hawser_model::Instant;

use crate::{Context, Entry, Unreadable};

/// The state machine of a group coordinator or a transaction coordinator.
pub trait Machine: Default {
    /// Applies the next entry of the log.
    fn replay(&mut self, entry: &Entry) -> Result<(), Unreadable>;

    /// Entries that followed those replayed so far may have been lost.
    fn replay_truncation(&mut self) {}

    /// Starts the timers, once the whole log is replayed.
    fn resume(&mut self, context: &mut Context);

    /// Handles the timers that have expired, as many as the workload admits.
    fn wake(&mut self, context: &mut Context);

    fn next_wake(&self) -> Option<Instant>;
}

/// Which of a topic's partitions coordinates a group or a transactional id. The same as in Kafka,
/// which goes by Java's string hash.
pub fn partition_for(key: &str, partitions: u32) -> u32 {
    let step = |hash: i32, unit: u16| hash.wrapping_mul(31).wrapping_add(unit.into());
    key.encode_utf16().fold(0, step).checked_abs().unwrap_or(0).unsigned_abs() % partitions
}
