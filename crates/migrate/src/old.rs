//! Reads a broker's disk of feature level 2 or 3, and changes nothing.
//!
//! # Invariant
//!
//! A frame is read only where the start of its file, an intact header or the checkpoint says that one
//! begins. Frames of level 2 have no key, so a search behind damage could find some that a client has
//! put in a record.

pub mod frames;
pub mod journal;
pub mod schema;
