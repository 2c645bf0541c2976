//! The I/O layer around the state machines: sockets, threads, clocks and HTTP.
//!
//! Nothing here decides anything about data. It turns what happens into events, hands them to the
//! broker or the controller in batches, and carries out the effects that come back.
//!
//! | thread | runs |
//! |---|---|
//! | main | signals and the control links, which therefore never wait behind data |
//! | `http` | the HTTP port, so that a flood of requests there holds up nothing else |
//! | `broker` | the broker's state machine, its clients' connections and the live links |
//! | `network-N` | those connections instead, while the broker's thread is saturated, and the links if it still is |
//! | `shards-N` | help the broker's thread to settle the replicas of a large step |
//! | `bulk`, or `bulk-haste` during a repair | the backfill links |
//! | `status`, `log` | status queries between nodes for the console and metrics; the text log |
//! | `chores` | the broker's work that runs a codec: dead letters, and the gaps in compacted batches |
//! | `decode` | requests that are too costly to decode on a thread that serves connections |
//! | `helper` | the hashing of passwords, the lookup of host names, snapshots of the metadata, and other rare work that blocks |
//! | `handshakes`, `peer-handshakes`, `certificates` | the TLS handshakes of clients and of the peer port, and the reloading of TLS files |
//! | `lobby` | the handshakes and logins of a crowd of new clients instead, at a lower priority |
//! | `jwks` | fetches the keys that sign OAuth tokens |
//! | `journal-N` | the journals of all disks, with only as many threads awake as those need |
//! | `maintenance-N`, `reads-N` | the other work queues of disk N |
//! | `tiering`, `object-store` | tiered storage's operations, and their requests to the store, if there is one |
//! | `mirror-*` | a mirror's requests to its source, if the cluster has one |
//! | `founding` | looks for the order to found a cluster, until the controller has one |
//! | `controller`, `store`, `metadata` | the controller's state machine, disk and links to brokers |

pub mod api;
mod authenticator;
mod broker_loop;
pub mod client;
mod clients;
mod clock;
pub mod config;
mod console;
mod controller_loop;
mod controller_store;
mod disks;
mod dynamic;
mod eviction_pool;
pub mod founding;
mod http;
mod inspector;
mod io_threads;
mod lifecycle;
mod listener;
mod listings;
mod log;
mod login_throttle;
mod mailbox;
mod metadata_queue;
mod metrics;
mod mirrors;
mod node;
mod open_files;
mod pace;
mod peers;
mod preflight;
mod process;
mod relay;
mod rest;
mod secrets;
mod shortage;
mod socket;
mod status_query;
mod threads;
mod tiering;
mod tls;
mod usage;
mod workers;

pub use authenticator::{jwks, tokens};
pub use disks::folders::CONTROLLER_FOLDER;
pub use node::run;
pub use preflight::check;
pub use process::{keep_files_private, processor_time};
pub use tls::{crypto_provider, key_stores, pem_files};
