//! The cluster that a command is aimed at, and what can be asked of any of its brokers.
//!
//! # Invariant
//!
//! A command deals with one cluster: that of the first broker which answers it. Nothing is asked of
//! a broker of any other, and a request over HTTP names the process that it is meant for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_model::PartitionId;
use hawser_node::api::{self};
use hawser_node::client::{Remote, address_of, cluster_id};
use hawser_protocol::kafka::messages::describe_configs_response::DescribeConfigsResult;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseTopic;
use hawser_protocol::kafka::messages::{BrokerId, MetadataRequest, MetadataResponse};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{MetadataWait, Operation, Plan, Reply, Request, Status};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::identity::{Contact, Identity, METADATA_VERSION};
use super::{Connection, Login, Resource, http, id_of, name_of};

/// How long an operation is repeated while a new active controller waits for the brokers' reports.
const LOADING_TIMEOUT: Duration = Duration::from_secs(10);
/// The plan of a rebalance takes a few seconds for 120,000 partitions.
const PLANNING_TIMEOUT: Duration = Duration::from_secs(120);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// The options that every command which talks to a cluster takes.
#[derive(Default, clap::Args)]
pub struct Target {
    /// The Kafka addresses of one or more brokers
    #[arg(long, short, global = true, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(env = "HAWSER_BOOTSTRAP", default_value = "127.0.0.1:9092")]
    bootstrap: Vec<String>,
    /// Print JSON, one value to a line
    #[arg(long, global = true)]
    pub json: bool,
    #[command(flatten)]
    login: Login,
    /// Which of `bootstrap` to try first.
    #[arg(skip)]
    last_to_answer: AtomicUsize,
    #[arg(skip)]
    first_to_answer: OnceLock<Box<Identity>>,
}

/// The error of a status that no controller gives, since all wait for something.
#[derive(Debug)]
pub struct ControllersWait(pub MetadataWait);

impl std::fmt::Display for ControllersWait {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0.text)
    }
}

impl Target {
    /// `bootstrap` is separated by commas.
    pub fn at(bootstrap: &str) -> Self {
        Self { bootstrap: bootstrap.split(',').map(str::to_owned).collect(), ..Self::default() }
    }

    pub(super) fn connect(&self, address: &str) -> Result<Connection> {
        Ok(self.reach(address)?.0)
    }

    fn reach(&self, address: &str) -> Result<(Connection, Contact)> {
        let mut connection = Connection::open(address, &self.login.for_kafka()?)?;
        let identity = Identity::of(&mut connection)?;
        let first = match identity.has_joined() {
            true => self.first_to_answer.get_or_init(|| identity.clone().into()),
            false => self.first_to_answer.get().map_or(&identity, Box::as_ref),
        };
        first.ensure_same_cluster(&identity, address).map(|()| (connection, identity.contact))
    }

    pub fn with_any_broker<T>(&self, call: impl Fn(&mut Connection) -> Result<T>) -> Result<T> {
        self.with_best_broker(|broker, _| call(broker))
    }

    /// Tries each address in turn, so that a command outlives the broker that it began with. Brokers that hear
    /// no controller come last: they still serve the admin, who may have to recover the cluster through them.
    fn with_best_broker<T>(
        &self,
        call: impl Fn(&mut Connection, Contact) -> Result<T>,
    ) -> Result<T> {
        let mut outcome = Err(anyhow!("give a broker's address with --bootstrap"));
        let (first, count) = (self.last_to_answer.load(Ordering::Relaxed), self.bootstrap.len());
        let mut untried = BTreeSet::from_iter((0..count).map(|turn| (Contact::InTouch, turn)));
        while let Some((expected, turn)) = untried.pop_first() {
            let index = (first + turn) % count;
            outcome = match self.reach(&self.bootstrap[index]) {
                Ok((_, contact)) if contact > expected && !untried.is_empty() => {
                    untried.insert((contact, turn));
                    continue;
                }
                reached => reached.and_then(|(mut broker, contact)| call(&mut broker, contact)),
            };
            if outcome.is_ok() {
                self.last_to_answer.store(index, Ordering::Relaxed);
                break;
            }
        }
        outcome
    }

    /// Fetches the metadata of the named topics, or of all topics if none is named.
    pub fn metadata(&self, topics: &[String]) -> Result<MetadataResponse> {
        let metadata = self.metadata_with_errors(topics)?;
        if let Some(missing) = metadata.topics.iter().find(|topic| topic.error_code != 0) {
            let name = name_of(missing);
            if missing.error_code == ErrorCode::TopicAuthorizationFailed.code() {
                bail!("this user has no right to the topic '{name}'");
            }
            bail!("there is no topic '{name}'; `hawser topic list` shows them");
        }
        Ok(metadata)
    }

    pub(super) fn metadata_with_errors(&self, topics: &[String]) -> Result<MetadataResponse> {
        let request = request_about(topics);
        self.with_best_broker(|broker, contact| {
            ensure!(
                contact != Contact::CutOff,
                "the broker at {} is cut off from its cluster, so its topics may be out of date; \
                 give another with --bootstrap",
                broker.address()
            );
            broker.call(&request, METADATA_VERSION)
        })
    }

    pub(super) fn addresses(&self) -> Result<BTreeMap<BrokerId, String>> {
        let request = metadata_request(Some(Vec::new()));
        let brokers = self.with_any_broker(|it| it.call(&request, METADATA_VERSION))?.brokers;
        Ok(brokers.iter().map(|it| (it.node_id, address_of(&it.host, it.port))).collect())
    }

    pub fn topic(&self, name: &str) -> Result<MetadataResponseTopic> {
        self.metadata(&[name.to_owned()])?.topics.pop().context("the broker named no topic")
    }

    pub fn partition(&self, topic: &str, index: u32) -> Result<PartitionId> {
        let found = self.topic(topic)?;
        let count = found.partitions.len();
        if index as usize >= count {
            bail!("'{topic}' has {count} partitions, numbered from 0");
        }
        Ok(PartitionId { topic: id_of(&found), index })
    }

    /// Sends a request to the active controller, without retrying.
    pub fn ask(&self, request: &Request) -> Result<Reply> {
        let port = self.any_http_port()?;
        let path = api::meant_for(api::ADMIN, &port.owner.boot);
        self.call_at(&port, |broker| broker.ask(&path, request))
    }

    pub fn any_http_port(&self) -> Result<HttpPort> {
        self.with_any_broker(HttpPort::of)
    }

    /// The configs of the first broker that answers.
    pub fn broker_settings(&self) -> Result<DescribeConfigsResult> {
        self.with_any_broker(|broker| {
            let id = Identity::of(broker)?.broker;
            broker.settings(Resource::Broker, &id.to_string(), None)
        })
    }

    /// The same cluster, as a mirror would survey it.
    pub fn remote(&self) -> Result<Remote> {
        let (address, cluster) =
            self.with_any_broker(|it| Ok((it.address().to_owned(), cluster_id(it)?)))?;
        // It learns the other addresses from this broker, which lists none that is fenced.
        Ok(Remote::new(vec![address], self.login.for_kafka()?, cluster))
    }

    /// Like [`Self::ask`], or through the HTTP address of a broker whose Kafka port may be closed.
    pub fn ask_via(&self, http: Option<&str>, request: &Request) -> Result<Reply> {
        match http {
            Some(address) => self.http(address)?.ask(api::ADMIN, request),
            None => self.ask(request),
        }
    }

    /// A broker that waits for the controllers is in no metadata, but may be at a bootstrap address.
    pub(super) fn http_port_of_unlisted(&self, id: BrokerId) -> Result<HttpPort> {
        let ports = self.bootstrap.iter().map(|it| HttpPort::of(&mut self.connect(it)?));
        ports.flatten().find(|port| port.owner.broker == id).with_context(|| {
            format!("broker {} is down or has not registered; if it runs, give its address with --bootstrap", id.0)
        })
    }

    /// Lets the next broker that answers say anew which cluster this is.
    pub fn forget_cluster(&mut self) {
        self.first_to_answer.take();
    }

    /// Posts to that broker, or to nobody.
    pub fn post<T: DeserializeOwned>(
        &self,
        port: &HttpPort,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let path = api::meant_for(path, &port.owner.boot);
        self.call_at(port, |broker| broker.post(&path, body))
    }

    pub fn post_within<T: DeserializeOwned>(
        &self,
        port: &HttpPort,
        path: &str,
        body: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        let path = api::meant_for(path, &port.owner.boot);
        self.call_at(port, |broker| broker.post_within(&path, body, timeout))
    }

    pub fn get<T: DeserializeOwned>(
        &self,
        port: &HttpPort,
        path: &str,
        timeout: Duration,
    ) -> Result<T> {
        let path = api::meant_for(path, &port.owner.boot);
        self.call_at(port, |broker| broker.get_within(&path, timeout))
    }

    /// Behind a load balancer, only a broker's advertised address leads to it again. With a single
    /// forwarded port, only the first one does.
    fn call_at<T>(&self, port: &HttpPort, call: impl Fn(http::Client) -> Result<T>) -> Result<T> {
        match (call(self.http(&port.address)?), &port.owner.advertised) {
            (Err(error), Some(own)) if error.is::<http::Misdirected>() => call(self.http(own)?),
            (outcome, _) => outcome,
        }
    }

    pub fn operate(&self, operation: Operation, dry_run: bool) -> Result<Plan> {
        let timeout =
            if operation == Operation::Rebalance { PLANNING_TIMEOUT } else { LOADING_TIMEOUT };
        let request = Request::Operate { operations: vec![operation], dry_run };
        let began = Instant::now();
        loop {
            let mut plans = match self.ask(&request)? {
                Reply::Plans(plans) => plans,
                Reply::Waiting(wait) => bail!("nothing was done: {}", wait.text),
                _ => bail!("the controller gave an unexpected answer"),
            };
            let rejection = match plans.pop().context("the controller gave no plan")? {
                Ok(plan) => return Ok(plan),
                Err(rejection) => rejection,
            };
            let is_loading = rejection.code == ErrorCode::CoordinatorLoadInProgress.code();
            ensure!(is_loading && began.elapsed() < timeout, "{}", rejection.message);
            std::thread::sleep(ASK_AGAIN_AFTER);
        }
    }

    /// Returns once no node goes by earlier users or ACLs. A command that finds nothing left to take
    /// away calls it before it says so, since it may be repeating one that was interrupted.
    pub fn await_revocations(&self) -> Result<()> {
        let answer = self.ask(&Request::ChangeAccess(Vec::new()));
        answer.map(drop).context("cannot tell whether every broker has heard of earlier changes")
    }

    pub fn http(&self, address: &str) -> Result<http::Client> {
        http::Client::logging_in(address, &self.login)
    }

    pub fn status(&self) -> Result<Status> {
        self.status_via(None)
    }

    pub fn status_via(&self, http: Option<&str>) -> Result<Status> {
        match self.ask_via(http, &Request::Status)? {
            Reply::Waiting(wait) => Err(anyhow::Error::msg(ControllersWait(*wait))),
            Reply::Status(status) => Ok(*status),
            other => bail!("the controller gave an unexpected answer: {other:?}"),
        }
    }

    /// Prints `value` as JSON if that was asked for, and otherwise as `show` words it.
    pub fn print<T: Serialize>(&self, value: &T, show: impl FnOnce(&T) -> String) {
        match self.json {
            true => println!("{}", serde_json::to_string(value).expect("plain data encodes")),
            false => println!("{}", show(value).trim_end()),
        }
    }
}

/// Asks about the named topics, or about all if none is named.
pub(super) fn request_about(topics: &[String]) -> MetadataRequest {
    let named = topics.iter().map(|name| {
        MetadataRequestTopic::default().with_name(Some(StrBytes::from(name.clone()).into()))
    });
    metadata_request((!topics.is_empty()).then(|| named.collect()))
}

fn metadata_request(topics: Option<Vec<MetadataRequestTopic>>) -> MetadataRequest {
    MetadataRequest::default().with_topics(topics).with_allow_auto_topic_creation(false)
}

/// Where a broker takes requests over HTTP: at the address at which it answers Kafka's.
pub struct HttpPort {
    address: String,
    pub(super) owner: Identity,
}

impl HttpPort {
    pub(super) fn of(broker: &mut Connection) -> Result<Self> {
        Ok(Self { owner: Identity::of(broker)?, address: broker.address().to_owned() })
    }
}
