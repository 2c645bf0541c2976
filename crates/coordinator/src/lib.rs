//! Consumer groups and transactions, as state machines over replicated partitions.
//!
//! There is one [`Groups`] for each partition of `__consumer_offsets` and one [`Transactions`] for
//! each partition of `__transaction_state`, on the broker that leads it. Requests and the time go
//! in; an [`Output`] of log entries, replies and markers comes out.
//!
//! # Invariant
//!
//! A coordinator runs ahead of its log: it acts on an entry as soon as it has written it. So the
//! broker holds back every reply and marker until every entry written so far is committed and its
//! own leadership is confirmed, and it drops the coordinator if either fails. The next leader
//! replays the log, and so knows all that any client was ever told.

mod alarms;
mod context;
mod entry;
pub mod groups;
mod listing;
mod machine;
mod memory_budget;
mod pattern;
mod record;
mod settings;
pub mod transactions;
mod wire;
mod workload;

pub use context::{Context, Granted, Output, Reply, Ticket};
pub use entry::Entry;
pub use groups::Groups;
pub use listing::Cursor;
pub use machine::{Machine, partition_for};
pub use pattern::{BadPattern, Pattern};
pub use record::{Record, Unreadable};
pub use settings::Settings;
pub use transactions::Transactions;
pub use wire::{Name, by_topic};
pub use workload::Workload;
