//! One copy of one partition: its log, and its part as leader or follower.
//!
//! Nothing here does I/O or reads a clock. A [`Replica`] is told what happened, and is then asked
//! what follows: changes for its disk, steps for its followers, progress for its leader.

mod backfill;
pub mod commit;
mod compaction;
mod durability;
mod exchange;
mod follower;
mod gaps;
mod leader;
mod ledger;
mod log;
mod replica;
mod tail;
mod uncommitted;

pub use backfill::Backfill;
pub use compaction::{CompactionStep, TombstoneRetention};
pub use exchange::Exchange;
pub use follower::Follower;
pub use leader::{Leader, News, Peer};
pub use ledger::{Producer, Verdict};
pub use log::{Limits, Log};
pub use replica::{Replica, Role};
