//! The events and effects that pass between a controller and the I/O layer that runs it.

use hawser_model::NodeId;
use hawser_model::metadata::{Address, Controller};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromController;

use crate::{ImageSnapshot, Snapshot, Write};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every event is a message")]
pub enum Event {
    Message {
        from: NodeId,
        message: Message,
    },
    /// The node's connection was reset and a new one refused: its process is dead.
    PeerDown(NodeId),
    /// The same, of a node that is only a broker. The I/O layer may have taken `address` from a second
    /// process with that id, whose end says nothing of the registered one.
    BrokerDown {
        node: NodeId,
        address: Address,
    },
    /// The oldest unfinished [`Effect::Persist`] is durable.
    Persisted,
    /// Answers [`Effect::Encode`].
    Encoded(Snapshot),
    /// News from [`Store::review_space`](crate::Store::review_space).
    StoreFull(bool),
    /// An operator has said that the cluster is new. See [`Controller::found`](crate::Controller::found).
    Found,
    /// The process is about to exit. If this controller is the active one, it hands over.
    Stop,
}

#[derive(Debug)]
pub enum Effect {
    Send {
        to: NodeId,
        message: Message,
    },
    /// Where a node can be reached from now on.
    Locate {
        node: NodeId,
        address: Address,
    },
    /// The controllers that the metadata now lists.
    Controllers(Vec<Controller>),
    /// To be given to [`Store::persist`], in order. If that fails, the controller must be dropped.
    ///
    /// [`Store::persist`]: crate::Store::persist
    Persist(Write),
    /// To be encoded on another thread, since that takes long in a large cluster.
    Encode(Box<ImageSnapshot>),
}

impl Effect {
    pub(crate) fn tell(broker: NodeId, message: FromController) -> Self {
        Self::Send { to: broker, message: Message::ToBroker(message) }
    }
}
