//! All that passes between a broker and the shell that runs it.

use std::net::IpAddr;

use hawser_access::{Rights, User};
use hawser_model::metadata::{Address, Controller, Quotas};
use hawser_model::{NodeId, Nonce};
use hawser_protocol::kafka::{Request, Response};
use hawser_protocol::peer::{Message, admin};
use hawser_storage::{Command, Completion};

use crate::RecoveredDisk;

/// A client's connection. Never reused by one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub connection: ConnectionId,
    /// Counts the connection's requests.
    pub serial: u64,
}

/// One opening of one disk. Never reused by one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskSlot(pub u32);

#[derive(Debug)]
pub enum Event {
    /// Precedes the connection's requests. Clients are let in only after [`Effect::Ready`].
    Connected {
        connection: ConnectionId,
        client: IpAddr,
        user: User,
    },
    /// A connection's requests come in order, without waiting for earlier answers.
    Request {
        id: RequestId,
        request: Request,
    },
    Disconnected(ConnectionId),
    /// A question for the controller from the HTTP interface, answered by [`Effect::Answer`].
    Ask {
        id: u64,
        rights: Rights,
        request: admin::Request,
    },
    Message {
        from: NodeId,
        message: Message,
    },
    /// The node's connection was reset and a new one refused: its process is dead.
    PeerDown(NodeId),
    Disk {
        slot: DiskSlot,
        event: DiskEvent,
    },
    /// Hand over, close the disks, then [`Effect::Exit`].
    Stop,
}

#[derive(Debug)]
pub enum DiskEvent {
    /// The shell has begun to open it. Those of the configuration come in the broker's first step.
    Opening {
        path: String,
        disk_session: Nonce,
    },
    Opened(Box<RecoveredDisk>),
    Unreadable {
        reason: String,
    },
    /// One of its threads is waiting for a file descriptor or for memory. Repeated while it waits.
    Shortage,
    Completed(Completion),
}

#[derive(Debug)]
pub enum Effect {
    /// Each request gets exactly one, even if its connection has closed. They come in any order;
    /// the shell sends them in the order of their requests.
    Respond {
        id: RequestId,
        response: Response,
    },
    /// `None` if no controller answered in time.
    Answer {
        id: u64,
        reply: Option<admin::Reply>,
    },
    /// Never to this broker itself, but perhaps to the controller on the same node.
    Send {
        to: NodeId,
        message: Message,
    },
    /// Where a broker can be reached from now on.
    Locate {
        node: NodeId,
        address: Address,
    },
    /// The controllers that the metadata now lists.
    Controllers(Vec<Controller>),
    Disk {
        slot: DiskSlot,
        command: Command,
    },
    /// What the shell is to hold clients to from now on.
    Limit(Quotas),
    /// The broker is registered and its disks are attached. Comes once.
    Ready,
    /// The broker has stopped, cleanly or for this reason.
    Exit(Result<(), String>),
}
