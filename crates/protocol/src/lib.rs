//! Everything that crosses a wire: Kafka's frames, record batches, and messages between nodes.
//!
//! # Invariant
//!
//! Bytes from outside become a value of this crate's types only after they have been checked.
//! Decoding never panics, and never allocates by a length that the input merely claims.

pub mod batch;
pub mod kafka;
pub mod peer;
mod varint;
