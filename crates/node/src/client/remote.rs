//! The brokers of one cluster that speaks Kafka's protocol, with a connection to each that is in use.
//!
//! # Invariant
//!
//! Nothing is asked of a broker of another cluster, whatever an address has come to lead to. A connection
//! that has failed is dropped, so no late response is taken for another.

mod digests;
mod groups;
mod hidden;
mod share_groups;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_mirror::survey::{Catalog, ListedTopic, catalog_of};
use hawser_model::NodeId;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::find_coordinator_response::Coordinator;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    ApiKey, ApiVersionsRequest, FindCoordinatorRequest, MetadataRequest,
};

use super::{Connection, Credentials, Resource, address_of};
use crate::threads;

const METADATA_VERSION: i16 = 12;
const DESCRIBE_CONFIGS_VERSION: i16 = 4;
const FIND_COORDINATOR_VERSION: i16 = 4;
/// How many groups one request asks about.
const GROUPS_AT_ONCE: usize = 200;
const HEAD_START: Duration = Duration::from_millis(200);

pub struct Remote {
    bootstrap: Vec<String>,
    credentials: Credentials,
    /// See [`cluster_id`].
    cluster: String,
    /// The brokers that were up at the last listing.
    addresses: BTreeMap<NodeId, String>,
    open: BTreeMap<String, Connection>,
    /// The address that last gave a listing.
    lister: Option<String>,
    /// Whether share groups' starts count among the groups' offsets.
    pub reads_share_groups: bool,
    /// The partitions, by share group and topic, that were last described without a start. Kafka does so both
    /// before the first acknowledgement and when it cannot reach its share coordinator.
    pub untold_starts: BTreeMap<String, BTreeSet<(String, u32)>>,
}

/// Kafka's cluster id. Hawser gives its cluster's name, which another may share, so the id of its metadata
/// log is added.
pub fn cluster_id(connection: &mut Connection) -> Result<String> {
    let served = connection.call(&ApiVersionsRequest::default(), 0)?.api_keys;
    let serves = |key: ApiKey, version| {
        served.iter().any(|it| it.api_key == key as i16 && it.max_version >= version)
    };
    ensure!(
        serves(ApiKey::Metadata, METADATA_VERSION) && serves(ApiKey::Fetch, Remote::FETCH_VERSION),
        "that is not the port of a broker of Kafka 3.1 or later, which can fetch by topic id"
    );
    let metadata = connection.call(&metadata_request(Some(&[])), METADATA_VERSION)?;
    let name = metadata.cluster_id.context("that broker names no cluster")?;
    // To this client id a Hawser broker names itself as the controller. Kafka has no such config.
    let own = connection.setting(
        Resource::Broker,
        &metadata.controller_id.to_string(),
        "hawser.identity",
    )?;
    let log = own.as_deref().and_then(|it| it.split_once('/')).map(|(log, _)| log);
    ensure!(log != Some(""), "that broker has not joined its cluster yet");
    Ok(log.map_or(name.to_string(), |log| format!("{name}/{log}")))
}

fn metadata_request(topics: Option<&[&str]>) -> MetadataRequest {
    let named = |name: &&str| {
        MetadataRequestTopic::default().with_name(Some(StrBytes::from((*name).to_owned()).into()))
    };
    let topics = topics.map(|names| names.iter().map(named).collect());
    MetadataRequest::default().with_topics(topics).with_allow_auto_topic_creation(false)
}

impl Remote {
    pub const FETCH_VERSION: i16 = 13;
    pub const LIST_OFFSETS_VERSION: i16 = 7;

    pub fn new(bootstrap: Vec<String>, credentials: Credentials, cluster: String) -> Self {
        let (addresses, open, lister, untold_starts) = Default::default();
        Self {
            bootstrap,
            credentials,
            cluster,
            addresses,
            open,
            lister,
            reads_share_groups: true,
            untold_starts,
        }
    }

    /// The cluster of the first address that answers.
    pub fn find(bootstrap: Vec<String>, credentials: Credentials) -> Result<Self> {
        let (.., cluster) = first_to_answer(&bootstrap, &credentials, None)?;
        Ok(Self::new(bootstrap, credentials, cluster))
    }

    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    pub fn addresses(&self) -> &BTreeMap<NodeId, String> {
        &self.addresses
    }

    fn coordinators(&mut self, groups: &[String]) -> Result<Vec<Coordinator>> {
        let mut found = Vec::new();
        for names in groups.chunks(GROUPS_AT_ONCE) {
            let keys = names.iter().map(|it| it.clone().into()).collect();
            let request = FindCoordinatorRequest::default().with_coordinator_keys(keys);
            found.extend(self.call_any(&request, FIND_COORDINATOR_VERSION)?.coordinators);
        }
        Ok(found)
    }

    /// Lists the named topics, or all, and learns the brokers' addresses.
    pub fn catalog(&mut self, topics: Option<&[&str]>) -> Result<Catalog> {
        let metadata = self.call_any(&metadata_request(topics), METADATA_VERSION)?;
        let brokers = metadata.brokers.iter().filter_map(|it| {
            Some((NodeId::from_wire(*it.node_id)?, address_of(&it.host, it.port)))
        });
        self.addresses = brokers.collect();
        self.open.retain(|address, _| {
            self.lister.iter().chain(self.addresses.values()).any(|it| it == address)
        });
        Ok(catalog_of(metadata))
    }

    /// Lists topics, and says why that may be out of date unless every broker lists the same. A broker that Kafka has
    /// deposed goes on listing itself as a leader, and serving its old log. The others do not list it.
    pub fn agreed_catalog(
        &mut self,
        takes: impl Fn(&str, &ListedTopic) -> bool,
    ) -> Result<(Catalog, Option<String>)> {
        let taken =
            |all: Catalog| Catalog::from_iter(all.into_iter().filter(|(name, it)| takes(name, it)));
        let mut is_first = true;
        loop {
            let catalog = taken(self.catalog(None)?);
            let requests = self.addresses.keys().map(|it| (*it, metadata_request(None))).collect();
            let mut answers = self.call_each(&requests, METADATA_VERSION);
            let fewer = answers.iter().find(|(_, it)| it.brokers.len() < self.addresses.len());
            if let Some((broker, _)) = fewer.filter(|_| std::mem::take(&mut is_first)) {
                self.lister = self.addresses.get(broker).cloned();
                continue;
            }
            let doubt = self.addresses.keys().find_map(|broker| match answers.remove(broker) {
                Some(it) => (taken(catalog_of(it)) != catalog)
                    .then(|| format!("broker {broker} lists others")),
                None => Some(format!("broker {broker} does not answer")),
            });
            return Ok((catalog, doubt));
        }
    }

    /// The next listing is to come from another broker, since this one may have been cut off from its cluster.
    pub fn doubt_listing(&mut self) {
        let later =
            self.addresses.values().skip_while(|it| Some(*it) != self.lister.as_ref()).skip(1);
        self.lister = later.chain(self.addresses.values()).next().cloned();
    }

    pub fn call_any<C: Call>(&mut self, request: &C, version: i16) -> Result<C::Response> {
        if let Some(address) = self.lister.clone().filter(|it| self.open.contains_key(it)) {
            match self.call_at(&address, request, version) {
                Ok(answer) => return Ok(answer),
                Err(_) => self.doubt_listing(),
            }
        }
        let known = self.lister.iter().chain(self.addresses.values());
        let addresses = Vec::from_iter(known.chain(&self.bootstrap).cloned());
        let (address, connection, _) =
            first_to_answer(&addresses, &self.credentials, Some(&self.cluster))?;
        self.open.insert(address.clone(), connection);
        self.lister = Some(address.clone());
        self.call_at(&address, request, version)
    }

    pub fn call<C: Call>(
        &mut self,
        broker: NodeId,
        request: &C,
        version: i16,
    ) -> Result<C::Response> {
        let address =
            self.addresses.get(&broker).with_context(|| format!("broker {broker} is down"))?;
        self.call_at(&address.clone(), request, version)
    }

    pub fn call_at<C: Call>(
        &mut self,
        address: &str,
        request: &C,
        version: i16,
    ) -> Result<C::Response> {
        let mut connection = self.take_connection(address)?;
        let answer = connection.call(request, version)?;
        self.open.insert(address.to_owned(), connection);
        Ok(answer)
    }

    /// The brokers work on their requests at the same time. Those that fail are left out.
    fn call_each<C: Call>(
        &mut self,
        requests: &BTreeMap<NodeId, C>,
        version: i16,
    ) -> BTreeMap<NodeId, C::Response> {
        let asked = Vec::from_iter(requests.iter().filter_map(|(broker, request)| {
            let mut connection = self.take_connection(&self.addresses.get(broker)?.clone()).ok()?;
            connection.send(request, version).ok().map(|()| (*broker, connection))
        }));
        let answers = asked.into_iter().filter_map(|(broker, mut connection)| {
            let answer = connection.receive::<C>(version).ok()?;
            self.open.insert(connection.address().to_owned(), connection);
            Some((broker, answer))
        });
        answers.collect()
    }

    fn take_connection(&mut self, address: &str) -> Result<Connection> {
        match self.open.remove(address) {
            Some(connection) => Ok(connection),
            None => Ok(connect(address, &self.credentials, Some(&self.cluster))?.0),
        }
    }
}

/// Returns the cluster's id too, which must be the `wanted` one if there is one.
fn connect(
    address: &str,
    credentials: &Credentials,
    wanted: Option<&str>,
) -> Result<(Connection, String)> {
    let mut connection = Connection::open(address, credentials)?;
    let found = cluster_id(&mut connection)?;
    let wanted = wanted.unwrap_or(&found);
    ensure!(
        found == wanted,
        "the broker at {address} is of the cluster {found:?}, and not of {wanted:?}"
    );
    Ok((connection, found))
}

/// Tries each address in turn, but gives none more than a head start, so that a silent broker holds nothing up.
fn first_to_answer(
    addresses: &[String],
    credentials: &Credentials,
    wanted: Option<&str>,
) -> Result<(String, Connection, String)> {
    let ((sender, outcomes), mut failure) = (mpsc::channel(), None);
    let mut untried =
        addresses.iter().enumerate().filter(|(place, it)| !addresses[..*place].contains(it));
    let mut sender = Some(sender);
    loop {
        match untried.next().zip(sender.clone()) {
            Some(((_, address), sender)) => {
                let (address, credentials, wanted) =
                    (address.clone(), credentials.clone(), wanted.map(str::to_owned));
                threads::spawn_small("connect".to_owned(), move || {
                    let outcome = connect(&address, &credentials, wanted.as_deref());
                    // Another address may have answered sooner.
                    _ = sender
                        .send(outcome.map(|(connection, cluster)| (address, connection, cluster)));
                })?;
            }
            None => sender = None,
        }
        match outcomes.recv_timeout(HEAD_START) {
            Ok(Ok(answered)) => return Ok(answered),
            Ok(Err(error)) => _ = failure.get_or_insert(error),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                return Err(failure.context("give the address of a broker")?);
            }
        }
    }
}
