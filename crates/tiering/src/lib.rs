//! Tiered storage's objects, and the operations on them.
//!
//! An object holds whole batches of one partition, and is never changed. Its head carries the
//! partition's *manifest*, which leads to every earlier object, so the name of the newest object
//! stands for the whole history.
//!
//! [`Tiering`] takes a [`Command`], makes [`Request`]s of a store, and returns a [`Reply`]. It does
//! no I/O and has no clock or thread, so the server and the simulator run the same code.
//!
//! # Invariant
//!
//! A name has the checksum of its object's head, and the head has those of its blocks and of earlier
//! heads. Nothing that the store returns is used before it has passed that chain.

mod cache;
mod command;
mod condition;
mod doubts;
mod engine;
mod horizons;
mod keys;
mod losses;
mod manifest;
mod object;
mod objects;
mod port;
mod read;
mod read_ahead;
mod search;
mod store;
mod unended;
mod write;

pub use command::{
    Aborted, Command, Failure, Horizon, Horizons, NewObject, Note, ObjectSummary, Reply,
};
pub use command::{FolderSummary, History, TopicDescription, UNKNOWN_TIME, Withheld, Write};
pub use engine::{Job, Output, Tiering};
pub use keys::{copy_mark, drop_mark, fork_mark, object_key, signs_folder, topic_folder};
pub use object::{Head, reseal};
pub use objects::Limits;
pub use store::{Call, MemoryStore, Request, Response, StoreError};
