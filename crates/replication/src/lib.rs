//! One replica of one partition: its log, its producer state, and its role as leader or follower.
//!
//! Nothing here does I/O or reads a clock. A [`LocalReplica`] is told what happened, and is then
//! asked for the results: changes for its disk, steps for its followers, progress for its leader.
//!
//! Throughout, `committed` is the high watermark and `start` is the log start offset. A *step* is
//! one instruction from a leader to a follower, such as to truncate or to append. The glossary in
//! `docs/internals/architecture.md` defines holder, doubtful, adopt, jump, gap and backfill.

mod backfill;
pub mod commit;
mod compaction;
mod durability;
mod exchange;
mod follower;
mod leader;
mod log;
mod producer_state;
mod replica;
mod tail;
mod uncommitted;

pub use backfill::{Backfill, Sources};
pub use compaction::{CompactionStep, TombstoneRetention};
pub use exchange::Exchange;
pub use follower::Follower;
use hawser_model::prefetch;
pub use leader::{Laps, LateLap, Leader, Peer, Pending, TIMEOUTS_FOR_LAST_COMMIT, TrialLap};
pub use log::{Elsewhere, Limits, Log, RetrySearch, is_given_up};
pub use prefetch::prefetch;
pub use producer_state::{
    Finding, PRODUCER_MEMORY_BYTES, Producer, ProducerState, Transactions, Verdict, abort_marker_in,
};
pub use replica::{LocalReplica, Role};
