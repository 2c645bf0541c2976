//! Adapts the recognition of retries to the client library on one connection.
//!
//! A batch with the same sequence and contents as an earlier one, but other timestamps, can mean two
//! things. KafkaJS and many hand-written clients read their clock again when they retry. franz-go
//! never does, but it restarts its sequences after `PurgeTopicsFromProducing`, and may then send
//! the same payload as new records. The batch cannot tell which it is, so the client's name must.

use std::sync::atomic::{AtomicBool, Ordering};

use super::{Request, RequestBody};

/// What franz-go calls itself in ApiVersions, which it sends first on every connection.
const FRANZ_GO: &str = "kgo";

#[derive(Debug, Default)]
pub struct ClientSoftware {
    restarts_sequences: AtomicBool,
}

impl ClientSoftware {
    /// Must be given each of the connection's requests, in order.
    pub fn take_in(&self, request: &mut Request) {
        match &mut request.body {
            RequestBody::ApiVersions(hello) => {
                let is_franz_go = hello.client_software_name.as_str() == FRANZ_GO;
                self.restarts_sequences.store(is_franz_go, Ordering::Relaxed);
            }
            RequestBody::Produce(produce) if self.restarts_sequences.load(Ordering::Relaxed) => {
                let batches = produce.partitions.iter_mut().flat_map(|it| &mut it.batch);
                batches.for_each(|batch| batch.fingerprints = batch.fingerprints.with_timestamps());
            }
            _ => {}
        }
    }
}
