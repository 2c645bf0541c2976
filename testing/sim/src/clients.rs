//! Simulated Kafka clients. They reach brokers only through encoded requests on connections.
//!
//! What can be judged from the wire is left to [`crate::checks`]. A client checks what only it
//! can know, such as that a batch which was refused as out of order was in fact the next.

mod admin;
mod committed_reader;
mod committer;
mod consumer;
mod forgetful;
mod hauler;
mod member;
mod operator;
mod oversizer;
mod prober;
mod producer;
mod quorum_operator;
mod rack_reader;
pub mod requests;
mod resequencer;
mod routes;
mod script;
pub mod share;
mod topic_plan;
mod transactor;

pub use self::admin::Admin;
pub use self::committed_reader::committed_reader;
pub use self::committer::committer;
pub use self::consumer::Consumer;
pub use self::forgetful::forgetful_producer;
pub use self::hauler::hauler;
pub use self::member::{member, onlooker};
pub use self::operator::Operator;
pub use self::oversizer::{CONFIG_BYTES, oversizer};
pub use self::prober::Prober;
pub use self::producer::Producer;
pub use self::quorum_operator::QuorumOperator;
pub use self::rack_reader::rack_reader;
pub use self::requests::{EARLIEST, LATEST, Target};
pub use self::resequencer::resequencer;
pub use self::routes::{RECREATED_TOPIC, Route, Routes};
pub use self::script::{Role, Script};
pub use self::topic_plan::{TOPIC_SETTINGS, TopicPlan};
pub use self::transactor::{Claim, transactor};
use crate::world::{Client, Port};
