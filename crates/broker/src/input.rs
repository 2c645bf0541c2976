//! The events that the I/O layer gives a broker.

use std::net::IpAddr;

use hawser_access::audit::Author;
use hawser_access::{Rights, User};
use hawser_mirror::calls;
use hawser_model::{NodeId, Nonce, Now, Offset, PartitionId};
use hawser_protocol::kafka::Request;
use hawser_protocol::kafka::share_fetch::Withheld;
use hawser_protocol::peer::{Message, admin};
use hawser_share::Holder;
use hawser_storage::Completion;

use crate::chore::ChoreResult;
use crate::config::ListenerId;
use crate::event::{ConnectionId, DiskSlot, Greeting, RequestId};
use crate::recovered_disk::RecoveredDisk;

#[derive(Debug)]
pub enum Event {
    /// Comes before the connection's requests. Clients are accepted only after [`Effect::Ready`](crate::Effect::Ready) or
    /// [`Effect::AwaitsOperator`](crate::Effect::AwaitsOperator).
    Connected {
        connection: ConnectionId,
        client: IpAddr,
        user: User,
        listener: ListenerId,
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
    /// Nothing has been heard of the client's machine for several seconds, although it was asked.
    Silent(ConnectionId),
    Disconnected(ConnectionId),
    /// Answers an [`Effect::Probe`](crate::Effect::Probe), with the time at which the client still waited.
    Probed {
        id: u64,
        at: Option<Now>,
    },
    /// A request to the controller from the HTTP interface, answered by [`Effect::Answer`](crate::Effect::Answer).
    Ask {
        id: u64,
        rights: Rights,
        /// `None` if the node asks on its own behalf.
        author: Option<Author>,
        request: admin::Request,
        /// The index of the metadata log that the client had heard of when it sent this, if it says so.
        seen: Option<u64>,
    },
    /// How long ago the first record from this offset on was appended, for [`Effect::Age`](crate::Effect::Age).
    AskAge {
        id: u64,
        place: (PartitionId, Offset),
    },
    /// From a mirror's threads, answered by [`Effect::MirrorAnswer`](crate::Effect::MirrorAnswer).
    MirrorCall {
        id: u64,
        call: calls::Call,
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
    Tier {
        id: u64,
        result: Result<hawser_tiering::Reply, hawser_tiering::Failure>,
    },
    ChoreDone {
        id: u64,
        result: ChoreResult,
    },
    /// These records of a ShareFetch's response are not sent. It comes before that connection's next request.
    Withheld {
        holder: Holder,
        records: Vec<Withheld>,
    },
    /// Begins a controlled shutdown: the broker hands over its leaderships, closes its disks, and
    /// then emits [`Effect::Exit`](crate::Effect::Exit).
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
