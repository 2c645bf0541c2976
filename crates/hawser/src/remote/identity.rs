//! Which cluster, and which of its processes, is at the other end of a connection.
//!
//! An address does not say: with forwarded ports, the address that a broker advertises
//! may lead to another cluster. Nor does a name, since two clusters can have the same one.

use anyhow::{Context, Result, ensure};
use hawser_node::client::address_of;
use hawser_protocol::kafka::messages::{BrokerId, MetadataRequest};

use super::{Connection, Resource};

pub const METADATA_VERSION: i16 = 12;

#[derive(Clone)]
pub struct Identity {
    pub cluster: String,
    pub broker: BrokerId,
    /// Empty at a broker that waits for the controllers.
    metadata_log: String,
    pub boot: String,
    /// Its address for the listener that was reached, if it has registered.
    pub advertised: Option<String>,
    pub contact: Contact,
}

/// How much a broker hears of its cluster, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    InTouch,
    NoController,
    /// Most other brokers are out of its reach too, or say that it is fenced.
    CutOff,
}

impl Identity {
    pub fn of(connection: &mut Connection) -> Result<Self> {
        let no_topics = MetadataRequest::default()
            .with_topics(Some(Vec::new()))
            .with_allow_auto_topic_creation(false);
        let metadata = connection.call(&no_topics, METADATA_VERSION)?;
        // To this client id a broker names itself as the controller.
        let broker = metadata.controller_id;
        let told =
            connection.settings(Resource::Broker, &broker.to_string(), Some("hawser.identity"))?;
        let value =
            |name: &str| told.configs.iter().find(|it| it.name.as_str() == name)?.value.as_deref();
        let parts = value("hawser.identity").and_then(|told| told.split_once('/'));
        let (metadata_log, boot) = parts.context("that broker is of an earlier release")?;
        let cluster = metadata.cluster_id.context("that broker names no cluster")?.to_string();
        let listed = metadata.brokers.iter().find(|it| it.node_id == broker);
        let advertised = listed.map(|it| address_of(&it.host, it.port));
        let contact = match value("hawser.out.of.touch") {
            _ if metadata_log.is_empty() => Contact::NoController,
            None => Contact::InTouch,
            Some("cluster") => Contact::CutOff,
            Some(_) => Contact::NoController,
        };
        Ok(Self {
            contact,
            cluster,
            broker,
            advertised,
            metadata_log: metadata_log.into(),
            boot: boot.into(),
        })
    }

    pub fn has_joined(&self) -> bool {
        !self.metadata_log.is_empty()
    }

    pub fn ensure_same_cluster(&self, other: &Self, address: &str) -> Result<()> {
        ensure!(
            self.cluster == other.cluster
                && (self.metadata_log == other.metadata_log || !other.has_joined()),
            "the broker at {address} belongs to another cluster ({:?}) than the one that this \
             command began with ({:?}); check --bootstrap and the brokers' advertise.kafka",
            other.cluster,
            self.cluster
        );
        Ok(())
    }
}
