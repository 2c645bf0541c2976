//! Which cluster, and which of its processes, is at the other end of a connection.
//!
//! An address does not say: with forwarded ports, the address that a broker advertises, or its HTTP
//! port, may lead to another cluster. Nor does a name, since two clusters can have the same one.

use anyhow::{Context, Result, ensure};
use hawser_protocol::kafka::messages::{BrokerId, MetadataRequest};

use super::{Connection, Resource};

pub const METADATA_VERSION: i16 = 12;

#[derive(Clone)]
pub struct Identity {
    pub cluster: String,
    pub broker: BrokerId,
    /// This and `boot` are `None` at a broker of a release that does not tell them.
    metadata_log: Option<String>,
    pub boot: Option<String>,
}

impl Identity {
    pub fn of(connection: &mut Connection) -> Result<Self> {
        let no_topics = MetadataRequest::default().with_topics(Some(Vec::new()));
        let metadata = connection.call(&no_topics, METADATA_VERSION)?;
        // A broker names itself as the controller.
        let broker = metadata.controller_id;
        let told = connection.setting(Resource::Broker, &broker.to_string(), "hawser.identity")?;
        let parts = told.as_deref().and_then(|told| told.split_once('/'));
        let (metadata_log, boot) = parts.map(|(log, boot)| (log.into(), boot.into())).unzip();
        let cluster = metadata.cluster_id.context("that broker names no cluster")?.to_string();
        Ok(Self { cluster, broker, metadata_log, boot })
    }

    pub fn ensure_same_cluster(&self, other: &Self, address: &str) -> Result<()> {
        let logs = self.metadata_log.as_ref().zip(other.metadata_log.as_ref());
        ensure!(
            self.cluster == other.cluster && logs.is_none_or(|(ours, theirs)| ours == theirs),
            "the broker at {address} belongs to another cluster ({:?}) than the one that this \
             command began with ({:?}); check --bootstrap and the brokers' advertise.kafka",
            other.cluster,
            self.cluster
        );
        Ok(())
    }
}
