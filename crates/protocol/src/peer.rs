//! Messages between nodes.
//!
//! # What the network promises
//!
//! The network promises very little. A message arrives intact or not at all, and at most once.
//! Messages from one node to another on one [`Channel`] arrive in order while a connection lasts.
//! When it breaks, any number are lost, and delayed messages may arrive after newer ones. Every
//! protocol here detects that itself.

pub mod admin;
mod ask_id;
pub mod backfill;
pub mod bulk_rate;
pub mod control;
mod frame;
pub mod pull;
pub mod share;
pub mod status_query;
mod time;
pub mod transaction;

pub use frame::{BadFrame, Greeting, Hello, Unsendable};

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_model::metadata::Position;

#[derive(Clone, Debug)]
pub enum Message {
    ToController(control::FromBroker),
    ToBroker(control::FromController),
    /// Raft traffic between controllers, in their own encoding.
    Quorum(Bytes),
    Pull(pull::Pull),
    Feed(pull::Feed),
    BacklogReport(pull::BacklogReport),
    RangeRequest(backfill::RangeRequest),
    RangeReply(backfill::RangeReply),
    /// The source is still reading the chunk for this request.
    RangeDelayed(backfill::RangeRequest),
    Transaction(transaction::Message),
    /// A transaction message that a third broker passes on, because the direct link is broken.
    Detour {
        from: NodeId,
        to: NodeId,
        message: Box<transaction::Message>,
    },
    /// Handled by the `node` crate itself, and not by the broker or controller state machine.
    StatusQuery(status_query::Message),
    /// Asks a broker for a [`Pong`](Self::Pong), to learn whether it is running.
    Ping,
    Pong,
    /// Follows a `Pong` if the sender's metadata, which is at this position, has the receiver down.
    Fenced(Position),
    /// The version of the sender's users and ACLs. It answers a report of an earlier one.
    AccessVersion(control::AccessClaim),
    AccessReport(Box<control::AccessReport>),
    /// Brokers of level 6 send this and the next, and they are ignored.
    CloseAhead(u64),
    ClientClaim {
        client: u64,
        is_held: bool,
    },
}

/// A class of traffic. Each has its own connection, so that none queues behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    Control,
    Live,
    Bulk,
}

impl Message {
    pub fn channel(&self) -> Channel {
        match self {
            Self::ToController(_) | Self::ToBroker(_) | Self::Quorum(_) | Self::StatusQuery(_) => {
                Channel::Control
            }
            Self::Pull(_) | Self::Feed(_) | Self::BacklogReport(_) | Self::Transaction(_) => {
                Channel::Live
            }
            Self::Ping | Self::Pong | Self::Fenced(_) | Self::Detour { .. } => Channel::Live,
            Self::AccessVersion(_) | Self::AccessReport(_) => Channel::Live,
            Self::CloseAhead(_) | Self::ClientClaim { .. } => Channel::Live,
            Self::RangeRequest(_) | Self::RangeReply(_) | Self::RangeDelayed(_) => Channel::Bulk,
        }
    }

    /// Whether the controller handles this message, on a node that is both broker and controller.
    pub fn is_for_controller(&self) -> bool {
        matches!(self, Self::ToController(_) | Self::Quorum(_))
    }
}

hawser_format::schema! {
    enum Message {
        0 ToController(message: control::FromBroker),
        1 ToBroker(message: control::FromController),
        2 Quorum(encoded: Bytes),
        3 Pull(pull: pull::Pull),
        4 Feed(feed: pull::Feed),
        5 BacklogReport(report: pull::BacklogReport),
        6 RangeRequest(request: backfill::RangeRequest),
        7 RangeReply(reply: backfill::RangeReply),
        8 Transaction(message: transaction::Message),
        9 StatusQuery(message: status_query::Message),
        10 Ping,
        11 Pong,
        15 AccessVersion(claim: control::AccessClaim),
        16 AccessReport(report: Box<control::AccessReport>),
        25 RangeDelayed(request: backfill::RangeRequest),
        29 Detour { 0 from: NodeId, 1 to: NodeId, 2 message: Box<transaction::Message> },
        30 Fenced(position: Position),
        80 CloseAhead(client: u64) [since 6],
        81 ClientClaim { 0 client: u64, 1 is_held: bool } [since 6],
    }
    enum Channel { 0 Control, 1 Live, 2 Bulk }
}
