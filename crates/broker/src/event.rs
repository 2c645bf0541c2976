//! The effects that a broker asks of the I/O layer (the node crate, or the simulator), and the ids that
//! they share with its [events](crate::Event).

use std::sync::Arc;

use hawser_mirror::calls;
use hawser_model::NodeId;
use hawser_model::metadata::{Address, Cluster, Controller, Quotas};
use hawser_protocol::kafka::Response;
use hawser_protocol::kafka::messages::ApiVersionsRequest;
use hawser_protocol::peer::{Message, admin};
use hawser_storage::Command;

/// Identifies a client's connection. A process never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub connection: ConnectionId,
    /// The request's number among those of its connection.
    pub serial: u64,
}

/// Whoever waits for the answer to one request.
#[derive(Clone, Copy, Debug)]
pub enum Caller {
    Kafka(RequestId),
    /// By the id of its [`Event::Ask`](crate::Event::Ask).
    Http(u64),
}

/// What a probe must show of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// No news has come that it has closed its connection. This takes no time.
    NotClosed,
    /// Its machine has also acknowledged the answer's first byte. That takes a round trip, and often
    /// 40 ms more. It is fresh only the first time for each request.
    Acknowledged,
    /// The connection is also still open after this long. A proxy acknowledges the byte for a client that has gone,
    /// but passes its closure on.
    StaysOpen(std::time::Duration),
    /// The connection is closed as by [`Effect::Close`], and the client has then closed its own end. So it
    /// will send nothing more there. The probe ends within a bounded time in any case.
    Closed,
}

/// Identifies one disk session within this process. A disk that is reopened gets a new slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskSlot(pub u32);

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
    /// Finds out whether a client still waits. It must get exactly one [`Event::Probed`](crate::Event::Probed).
    Probe {
        id: u64,
        caller: Caller,
        proof: Proof,
    },
    /// Answers an [`Event::Ask`](crate::Event::Ask). The reply is `None` if no controller answered in time.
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
    /// A command for the object store, which must get exactly one [`Event::Tier`](crate::Event::Tier),
    /// even on a node that has no store.
    Tier {
        id: u64,
        command: hawser_tiering::Command,
    },
    /// Must be run off the broker's thread, and get exactly one [`Event::ChoreDone`](crate::Event::ChoreDone).
    Chore {
        id: u64,
        chore: crate::chore::Chore,
    },
    /// The client quotas that the I/O layer must enforce from now on.
    Limit(Quotas),
    /// The topics whose batches the I/O layer must prepare from now on.
    Intakes(crate::intakes::Intakes),
    /// The metadata by which the I/O layer must run mirrors from now on.
    Mirrors(Arc<Cluster>),
    MirrorAnswer {
        id: u64,
        answer: calls::Answer,
    },
    /// Answers an `Event::AskAge`. `None` if the broker cannot tell.
    Age {
        id: u64,
        age: Option<std::time::Duration>,
    },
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
