//! The events and effects that pass between a broker and the I/O layer (the node crate, or the
//! simulator).

use std::net::IpAddr;

use hawser_access::{Rights, User};
use hawser_model::metadata::{Address, Controller, Quotas};
use hawser_model::{NodeId, Nonce};
use hawser_protocol::kafka::messages::ApiVersionsRequest;
use hawser_protocol::kafka::{Request, Response};
use hawser_protocol::peer::{Message, admin};
use hawser_storage::{Command, Completion};

use crate::recovered_disk::RecoveredDisk;

/// Identifies a client's connection. A process never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub connection: ConnectionId,
    /// The request's number among those of its connection.
    pub serial: u64,
}

/// Identifies one disk session within this process. A disk that is reopened gets a new slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskSlot(pub u32);

#[derive(Debug)]
pub enum Event {
    /// Comes before the connection's requests. Clients are accepted only after [`Effect::Ready`] or
    /// [`Effect::AwaitsOperator`].
    Connected {
        connection: ConnectionId,
        client: IpAddr,
        user: User,
    },
    /// The client sent an ApiVersions before it logged in, which the I/O layer answered.
    Software {
        connection: ConnectionId,
        greeting: Greeting,
    },
    /// A connection's requests come in order, without waiting for earlier responses.
    Request {
        id: RequestId,
        request: Request,
    },
    Disconnected(ConnectionId),
    /// A request to the controller from the HTTP interface, answered by [`Effect::Answer`].
    Ask {
        id: u64,
        rights: Rights,
        request: admin::Request,
    },
    Message {
        from: NodeId,
        message: Message,
    },
    /// The connection to the node was reset and a new one was refused, so its process is dead.
    PeerDown(NodeId),
    /// This node's controller keeps its store on the disk with this path.
    ControllerDisk(String),
    Disk {
        slot: DiskSlot,
        event: DiskEvent,
    },
    /// Begins a controlled shutdown: the broker hands over its leaderships, closes its disks, and
    /// then emits [`Effect::Exit`].
    Stop,
}

#[derive(Debug)]
pub enum DiskEvent {
    /// The I/O layer has begun to open the disk. For the configured disks, this comes in the
    /// broker's first step.
    Opening {
        path: String,
        disk_session: Nonce,
        /// False for a path that only an operator's request names, which may be mistyped.
        is_configured: bool,
    },
    Opened(Box<RecoveredDisk>),
    Unreadable {
        reason: String,
    },
    /// One of the disk's threads is waiting for a file descriptor or for memory. The event repeats
    /// for as long as it waits.
    Shortage,
    Completed(Completion),
}

#[derive(Debug)]
pub enum Effect {
    /// Each request gets exactly one response, even if its connection has closed. Responses are
    /// emitted in any order, and the I/O layer sends them in the order of their requests.
    Respond {
        id: RequestId,
        response: Response,
    },
    /// Closes a client's connection, if it is still open, once its requests have been answered.
    Close(ConnectionId),
    /// Answers an [`Event::Ask`]. The reply is `None` if no controller answered in time.
    Answer {
        id: u64,
        reply: Option<admin::Reply>,
    },
    /// A message to another node, or to the controller on this node. Never to this broker itself.
    Send {
        to: NodeId,
        message: Message,
    },
    /// The address at which a broker can be reached from now on.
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
    /// The client quotas that the I/O layer must enforce from now on.
    Limit(Quotas),
    /// The topics whose batches the I/O layer must prepare from now on.
    Intakes(crate::intakes::Intakes),
    /// The broker is registered and its disks are attached, or have had time to be. Emitted once.
    Ready,
    /// No controller serves this broker until an operator acts, so the command line must get through.
    AwaitsOperator,
    /// The broker has stopped, either cleanly or for the given reason.
    Exit(Result<(), String>),
}

/// What a client's ApiVersions request says about its software.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub name: String,
    pub version: String,
    pub request_version: i16,
}

impl Greeting {
    pub fn new(request: &ApiVersionsRequest, request_version: i16) -> Self {
        let name = request.client_software_name.to_string();
        Self { name, version: request.client_software_version.to_string(), request_version }
    }
}
