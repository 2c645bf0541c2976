//! Authentication and authorization: who a client or a node is, and what it may do.
//!
//! This crate makes decisions and does no I/O: the node crate supplies the bytes and the random
//! numbers. The users and ACLs themselves are part of the cluster's metadata.

mod accounts;
pub mod audit;
mod decoy;
pub mod http;
mod name_rules;
mod node_secret;
mod offer;
mod rights;
pub mod sasl;
pub mod scram;
mod secret;
mod subject;
mod user;
mod verified;

pub use accounts::{Accounts, Refused};
pub use hawser_model::metadata::Operation;
pub use name_rules::NameRules;
pub use node_secret::{Handshake, NodeSecret, Side};
pub use offer::Offer;
pub use rights::{Resource, Rights};
pub use secret::{Random, Secret};
pub use user::{Proof, User};
