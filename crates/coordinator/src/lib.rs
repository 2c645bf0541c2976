//! Consumer groups and transactions, as state machines over replicated partitions.
//!
//! There is one [`Groups`] for each partition of `__consumer_offsets` and one [`Transactions`] for
//! each partition of `__transaction_state`, on the broker that leads it. Requests and the time go
//! in; an [`Output`] of log entries, replies and markers comes out.
//!
//! # Invariant
//!
//! A machine runs ahead of its log: it acts on an entry as soon as it has written it. So the broker
//! lets nothing that a machine says be seen until every entry written so far is committed and its
//! own leadership is confirmed, and it drops the machine if either fails. The next leader replays
//! the log, and so knows all that any client was ever told.

mod alarms;
mod context;
mod entry;
pub mod groups;
mod settings;
pub mod transactions;

pub use context::{Context, Output, Reply, Ticket};
pub use entry::{Entry, Record, Unreadable};
pub use groups::Groups;
pub use settings::Settings;
pub use transactions::Transactions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::kafka::StrBytes;

/// What the broker needs of a coordinator, whatever it coordinates.
pub trait Machine: Default {
    /// Applies the next entry of the log.
    fn replay(&mut self, entry: &Entry) -> Result<(), Unreadable>;

    /// Starts the clocks, once the whole log is replayed.
    fn resume(&mut self, context: &mut Context);

    /// Does what has come due.
    fn wake(&mut self, context: &mut Context);

    fn next_wake(&self) -> Option<Instant>;
}

/// Which of a topic's partitions coordinates a group or a transactional id. The same as in Kafka,
/// which goes by Java's string hash.
pub fn partition_for(key: &str, partitions: u32) -> u32 {
    let step = |hash: i32, unit: u16| hash.wrapping_mul(31).wrapping_add(unit.into());
    key.encode_utf16().fold(0, step).checked_abs().unwrap_or(0).unsigned_abs() % partitions
}

/// A name that a client chose, copied so that it does not pin the request that it came in.
pub type Name = Arc<str>;

fn name(text: &StrBytes) -> Name {
    text.as_str().into()
}

fn wire(text: &str) -> StrBytes {
    text.to_owned().into()
}

/// `None` if negative.
fn milliseconds(value: impl TryInto<u64>) -> Option<Duration> {
    value.try_into().ok().map(Duration::from_millis)
}

/// A pattern that must match a whole name.
fn whole_name_pattern(pattern: &str) -> Result<regex_lite::Regex, regex_lite::Error> {
    // Matching takes time in proportion to the compiled size, on the broker's one thread.
    const MAX_COMPILED_BYTES: usize = 128 << 10;
    let compile =
        |text: &str| regex_lite::RegexBuilder::new(text).size_limit(MAX_COMPILED_BYTES).build();
    // Checked alone first: `a)(b` is no pattern, but would become one inside the brackets.
    compile(pattern)?;
    compile(&format!("^(?:{pattern})$"))
}

/// Gathers partitions under their topics, as Kafka's messages list them. Skips deleted ones.
pub fn by_topic(
    partitions: impl IntoIterator<Item = PartitionId>,
    cluster: &Cluster,
) -> impl Iterator<Item = (&Topic, Vec<i32>)> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions {
        topics.entry(partition.topic).or_default().push(partition.index.cast_signed());
    }
    topics.into_iter().filter_map(|(id, indexes)| Some((cluster.topic(id)?, indexes)))
}
