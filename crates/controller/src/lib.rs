//! Elections, placement, moves and repair, decided by one controller and agreed through Raft.

mod settings;

use std::sync::Arc;

use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::peer::Message;
use hawser_storage::fs::FileSystem;
use hawser_storage::{OpenError, Owner};

pub use settings::Settings;

pub struct Controller {}

#[derive(Debug)]
pub enum Event {
    Message {
        from: NodeId,
        message: Message,
    },
    /// The node's connection was reset and a new one refused: its process is dead.
    PeerDown(NodeId),
    /// The oldest unfinished [`Effect::Persist`] is durable.
    Persisted,
    /// The process is about to exit. If this controller is the active one, it hands over.
    Stop,
}

#[derive(Debug)]
pub enum Effect {
    Send {
        to: NodeId,
        message: Message,
    },
    /// Where a broker can be reached from now on.
    Locate {
        node: NodeId,
        address: hawser_model::metadata::Address,
    },
    /// To be given to [`Store::persist`], in order. If that fails, the controller must be dropped.
    Persist(Write),
}

/// Something for the store to make durable.
#[derive(Debug)]
pub struct Write {}

/// What the store held when it was opened.
pub struct Stored {}

/// The controller's log and snapshot on its disk. Blocking.
pub struct Store {}

impl Store {
    pub fn open(_fs: Arc<dyn FileSystem>, _owner: &Owner) -> Result<(Self, Stored), OpenError> {
        todo!()
    }

    pub fn persist(&mut self, _write: Write) -> std::io::Result<()> {
        todo!()
    }
}

impl Controller {
    /// `seed` is the only source of randomness.
    pub fn new(
        _id: NodeId,
        _voters: &[NodeId],
        _settings: Settings,
        _stored: Stored,
        _seed: u64,
        _now: Now,
    ) -> Self {
        todo!()
    }

    /// Whether this is the controller that decides. After [`Event::Stop`], exit once it is not.
    pub fn is_active(&self) -> bool {
        todo!()
    }

    /// Takes all the events that have arrived, perhaps none. Returns when to call again at latest.
    pub fn step(
        &mut self,
        _now: Now,
        _events: impl IntoIterator<Item = Event>,
        _out: &mut Vec<Effect>,
    ) -> Instant {
        todo!()
    }
}
