//! Status queries: questions that one node asks others, for the console and for metrics.
//!
//! They are asked only while somebody is viewing the console or scraping metrics, change nothing,
//! and may go unanswered. The answers are not confirmed with a quorum, so they are for people to
//! read and never for code to act on.

mod lag;
mod overview;
mod stats;
mod usage;

use std::sync::Arc;

use hawser_model::{Offset, PartitionId, TopicId};

pub use lag::{
    Deliveries, Extent, GroupDetails, GroupLag, Obstruction, PartitionLag, Rebalance, TopicLag,
    UnfinishedTransaction, UnfinishedTransactions,
};
pub use overview::{ClusterEvent, Overview, PartitionView, ReplicaView, Severity, TopicSummary};
pub use stats::{BrokerStats, DiskStats, SecondStats};
pub use usage::{Busiest, Load, PartitionLoad, Usage, UsageRow};

#[derive(Clone, Debug)]
pub enum Message {
    Question {
        id: u64,
        question: Question,
    },
    /// `answer` is `None` from a node that cannot answer, such as a standby controller.
    Answer {
        id: u64,
        answer: Option<Answer>,
    },
}

#[derive(Clone, Debug)]
pub enum Question {
    /// For the active controller.
    Overview,
    /// For the active controller: a page of a topic's partitions.
    Partitions { topic: TopicId, first: u32 },
    /// For the active controller: topics that its overview may leave out.
    Topics(TopicSearch),
    /// For the active controller: the busiest brokers and partitions, of all topics or of one.
    Busiest { topic: Option<String> },
    /// For a broker: its traffic in each of the last `seconds` seconds.
    BrokerStats { seconds: u32 },
    /// For a broker: the groups that it coordinates.
    Groups,
    /// For a broker: the committed offset range of each of these partitions that it leads.
    Extents(Vec<PartitionId>),
    /// For a broker: who causes its load, or that of one topic.
    Usage { topic: Option<String> },
    /// For a broker. The asker has checked its visitor's rights.
    Details(Subject),
    /// For a broker: each mirror's lag in the partitions that it leads.
    Mirrors,
    /// Like [`Self::Extents`], but only for the copies whose source has answered a fetch within so many milliseconds.
    FetchedExtents { partitions: Vec<PartitionId>, within_ms: u64 },
    /// For a broker: how long ago the first record from each of these offsets was appended.
    Ages(Vec<(PartitionId, Offset)>),
    /// For a broker: the oldest of the unfinished transactions that it coordinates, as JSON.
    Transactions,
}

#[derive(Clone, Debug)]
pub enum TopicSearch {
    Id(TopicId),
    /// Those whose names contain this, in either case.
    Text(String),
}

#[derive(Clone, Debug)]
pub enum Subject {
    Configs {
        topic: String,
    },
    Members {
        group: String,
    },
    /// A [`GroupDetails`].
    Lag {
        group: String,
    },
    /// With `before`, the last records before that offset, and `from` is only a guess at where they begin.
    Records {
        topic: String,
        partition: u32,
        from: u64,
        before: Option<u64>,
    },
    /// One record, with its fields uncut.
    Record {
        topic: String,
        partition: u32,
        offset: u64,
    },
}

#[derive(Clone, Debug)]
pub enum Answer {
    Overview(Arc<Overview>),
    Partitions(Vec<PartitionView>),
    /// `left_out` counts the further topics that match.
    Topics {
        topics: Vec<TopicSummary>,
        left_out: usize,
    },
    BrokerStats(BrokerStats),
    /// `left_out` counts the groups that did not fit.
    Groups {
        groups: Vec<GroupLag>,
        left_out: usize,
        /// The partitions of `__consumer_offsets` of which this answer says nothing.
        unloaded: Vec<u32>,
    },
    Extents(Vec<Extent>),
    /// In milliseconds, in the order of the question. 0 if no record follows the offset.
    Ages(Vec<Option<u64>>),
    Usage(Usage),
    Busiest(Busiest),
    /// JSON, for the browser.
    Details(String),
    Failed(String),
}

hawser_format::schema! {
    enum Message {
        0 Question { 0 id: u64, 1 question: Question },
        1 Answer { 0 id: u64, 1 answer: Option<Answer> },
    }
    enum Question {
        0 Overview,
        1 Partitions { 0 topic: TopicId, 1 first: u32 },
        2 BrokerStats { 0 seconds: u32 },
        3 Groups,
        4 Extents(list: Vec<PartitionId>),
        5 Usage { 0 topic: Option<String> },
        6 Details(subject: Subject),
        7 Mirrors,
        20 FetchedExtents { 0 partitions: Vec<PartitionId>, 1 within_ms: u64 } [since 5],
        21 Topics(search: TopicSearch) [since 6],
        22 Busiest { 0 topic: Option<String> } [since 6],
        23 Ages(list: Vec<(PartitionId, Offset)>) [since 6],
        24 Transactions [since 6],
    }
    enum TopicSearch { 0 Id(topic: TopicId), 1 Text(text: String) }
    enum Subject {
        0 Configs { 0 topic: String },
        1 Members { 0 group: String },
        2 Records { 0 topic: String, 1 partition: u32, 2 from: u64, 3 before: Option<u64> [since 5, ignorable] },
        3 Record { 0 topic: String, 1 partition: u32, 2 offset: u64 } [since 6],
        4 Lag { 0 group: String } [since 6],
    }
    enum Answer {
        0 Overview(overview: Arc<Overview>),
        1 Partitions(list: Vec<PartitionView>),
        2 BrokerStats(stats: BrokerStats),
        3 Groups { 0 groups: Vec<GroupLag>, 1 left_out: usize, 2 unloaded: Vec<u32> [since 5, ignorable] },
        4 Extents(list: Vec<Extent>),
        5 Usage(usage: Usage),
        6 Details(json: String),
        7 Failed(why: String),
        8 Topics { 0 topics: Vec<TopicSummary>, 1 left_out: usize } [since 6],
        9 Busiest(busiest: Busiest) [since 6],
        10 Ages(list: Vec<Option<u64>>) [since 6],
    }
}
