//! Who a client is, and what it may do. It decides, and does no I/O.

mod user;

pub use user::{Proof, User};
