//! Mirrors: copying topics from another cluster, over Kafka's protocol, at the same offsets.
//!
//! This crate decides and does no I/O. A mirror's threads in `node` carry its requests to the source, and its
//! [`calls`] to their own broker.
//!
//! | module | decides |
//! |---|---|
//! | [`fetcher`] | what to fetch from one of the source's brokers, and when a partition must halt |
//! | [`transactions`] | how a transaction ends whose marker the source no longer has |
//! | [`compaction`] | how far a copy may be compacted |
//! | [`window`] | how much may wait for its commit |
//! | [`trust`] | when a copy must be compared with its source |
//! | [`comparison`] | from [`excerpts`] of both, whether they are equal |
//! | [`topics`] | which topics are copied, with which configs, and who fetches each partition from where |
//! | [`groups`] | which offsets of which groups are copied |
//! | [`samples`] | by which names it shows whether the source hides topics or groups |
//! | [`bans`] | which changes of the source's ACLs may have been made for the cut-over |
//! | [`progress`] | from [`survey`]s of both clusters, whether the copy has caught up |
//! | [`rounds`] | how far the copies are known to have whole transactions |
//! | [`endings`] | which transactions a forced promotion leaves in doubt |
//! | [`history`] | what a reversal would lose |

pub mod bans;
pub mod calls;
pub mod caution;
pub mod compaction;
pub mod comparison;
pub mod endings;
pub mod excerpts;
pub mod fetcher;
pub mod groups;
pub mod history;
pub mod progress;
pub mod rounds;
pub mod samples;
pub mod survey;
pub mod topics;
pub mod torn;
pub mod transactions;
pub mod trust;
pub mod window;
