//! A group's configs, as far as delivery goes by them.

use std::time::Duration;

/// They may change from one call to the next.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub lock: Duration,
    pub delivery_limit: u16,
    /// Kafka's `share.partition.max.record.locks`, in offsets.
    pub span: u64,
    pub has_dead_letters: bool,
}
