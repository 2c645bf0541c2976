//! Metadata: the brokers, and who leads each partition. May create the topics that it names.

mod cache;
mod departed;
pub mod describe;
mod extras;
pub mod pages;
mod slices;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_access::Operation::{Create, Describe};
use hawser_access::{Resource, Rights};
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::client::CLIENT_ID;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{MetadataRequest, MetadataResponse};
use hawser_protocol::kafka::{ErrorCode, Header, Response, TopicRef};
use hawser_protocol::peer::admin::{Layout, NewTopic, Reply, Request};

use self::cache::MetadataCache;
use self::departed::Departed;
use self::describe::{Question, describe, listed};
use self::extras::Extras;
use self::slices::{Asking, SharedAnswer, Slices};
use super::connections::Connection;
use super::context::{Context, Progress, respond};
use super::wire::text;
use crate::clock::Every;
use crate::config::ListenerId;
use crate::view::View;
use crate::waiter::Outcome;

const WAIT_FOR_CREATION: Duration = Duration::from_secs(2);
/// All the responses that wait for a topic's creation may have to be built in one step. Once they
/// would describe this many partitions, further requests are answered at once, and their clients
/// retry.
const MOST_AWAITED_PARTITIONS: usize = 20_000;
/// Further topics that a request names are unknown for now, and are created when it is repeated.
const MOST_CREATED: usize = 1000;
/// The refusals of a creation that last until absent brokers are back.
const BROKERS_ABSENT: [ErrorCode; 2] =
    [ErrorCode::InvalidReplicationFactor, ErrorCode::ReplicaNotAvailable];
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Responder {
    cache: MetadataCache,
    slices: Slices,
    departed: Departed,
    /// The number of partitions in the responses that wait for a topic to be created.
    awaited_partitions: usize,
    creation_warnings: Every,
    listener_warnings: Every,
}

#[derive(Debug)]
pub enum Awaiting {
    Creation(AwaitingTopics),
    Slices(SharedAnswer),
}

/// A Metadata request that waits for the controller to create the topics `names`.
#[derive(Debug)]
pub struct AwaitingTopics {
    question: Question,
    names: Vec<String>,
    extras: Extras,
    listener: ListenerId,
    lists_departed: bool,
    partitions: usize,
}

impl Responder {
    pub fn forget_responses(&mut self, view: &View) {
        self.departed.review(view);
        self.cache = MetadataCache::default();
        self.slices.note_change();
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        rights: Rights,
        sender: &Connection,
        header: &Header,
        request: MetadataRequest,
    ) -> Progress<Awaiting> {
        let (view, listener, version) = (cx.view, sender.listener, header.version);
        let lists_departed = sender.profile.lists_departed_brokers;
        if listener != ListenerId::default()
            && self.listener_warnings.is_due(WARNING_INTERVAL, view.now())
        {
            warn_of_missing_listeners(view);
        }
        let may_create =
            request.allow_auto_topic_creation && view.config.settings.auto_create_topics;
        let question = question(version, request.topics);
        let names_topics = question.as_ref().is_some_and(|it| !it.is_empty());
        let asking = Asking {
            is_for_all: question.is_none(),
            is_told_of_departed: lists_departed
                && (names_topics || self.departed.has_just_left(view, sender.source.opened_at)),
        };
        let (question, denied) = match question {
            None if header.client_id.as_deref() == Some(CLIENT_ID)
                && view.cluster.has_set_aside() =>
            {
                (visible(&rights, view.cluster.topics()), Vec::new())
            }
            _ => remove_denied(view, &rights, question, may_create),
        };
        let names = if may_create { missing_topics(view, &question) } else { Vec::new() };
        let audience = self.departed.audience(view, listener, asking.is_told_of_departed);
        let extras = Extras {
            rights,
            denied,
            topic_operations: request.include_topic_authorized_operations,
            cluster_operations: request.include_cluster_authorized_operations,
        };
        if !names.is_empty() {
            self.create(cx, question, names, extras, sender).map(Awaiting::Creation)
        } else {
            let key = (version, question, audience);
            let mut extras = Some(extras).filter(|it| !it.are_none());
            if let Some(known) = self.cache.get(&key).filter(|_| extras.is_none()) {
                respond(Response::Encoded(known))
            } else if let Some(shared) = self.slices.wait_for(cx, &key, asking, &mut extras) {
                Progress::Wait(Awaiting::Slices(shared))
            } else if let Some(extras) = extras {
                respond(extras.add_to(describe(view, &key.1, &key.2, &BTreeMap::new())))
            } else {
                respond(Response::Encoded(self.cache.build(view, key)))
            }
        }
    }

    fn create(
        &mut self,
        cx: &mut Context,
        question: Question,
        names: Vec<String>,
        extras: Extras,
        sender: &Connection,
    ) -> Progress<AwaitingTopics> {
        let (listener, lists_departed) = (sender.listener, sender.profile.lists_departed_brokers);
        let topics = names.iter().map(|name| NewTopic {
            name: name.clone(),
            layout: Layout::Counts { partitions: None, replicas: None },
            settings: BTreeMap::new(),
        });
        let request = Request::CreateTopics { topics: topics.collect(), validate_only: false };
        let may_wait = self.awaited_partitions < MOST_AWAITED_PARTITIONS;
        cx.sent = cx.late().sent(cx.view, sender.id(), false, None);
        cx.change(may_wait.then_some(0), request, WAIT_FOR_CREATION);
        let existing = question.iter().flatten().filter_map(|named| cx.view.find_topic(named).ok());
        let partitions = existing.map(|topic| topic.partitions.len()).sum();
        self.awaited_partitions += partitions;
        let awaiting =
            AwaitingTopics { question, names, extras, listener, lists_departed, partitions };
        cx.complete(awaiting, |it| self.after_creation(cx.view, it, None))
    }

    pub fn resume(
        &mut self,
        cx: &mut Context,
        request: Awaiting,
        outcome: Outcome,
    ) -> Progress<Awaiting> {
        match request {
            Awaiting::Creation(it) => respond(self.after_creation(cx.view, it, outcome.answer())),
            Awaiting::Slices(it) => {
                self.slices.resume(cx, &mut self.cache, &self.departed, it).map(Awaiting::Slices)
            }
        }
    }

    fn after_creation(
        &mut self,
        view: &View,
        request: AwaitingTopics,
        reply: Option<Reply>,
    ) -> MetadataResponse {
        self.awaited_partitions -= request.partitions;
        let results = if let Some(Reply::Created(results)) = reply { results } else { Vec::new() };
        let creation_errors = request.names.into_iter().enumerate().map(|(place, name)| {
            let rejection = results.get(place).and_then(|it| it.as_ref().err());
            let refused = rejection.map(|it| it.code);
            // The client is only told to retry, so an operator needs the reason in the broker's
            // log.
            if let Some(why) =
                rejection.filter(|it| BROKERS_ABSENT.iter().any(|code| code.code() == it.code))
                && self.creation_warnings.is_due(WARNING_INTERVAL, view.now())
            {
                tracing::warn!("cannot create the topic {name} yet: {}", why.message);
            }
            let lasting = [ErrorCode::InvalidTopicException, ErrorCode::PolicyViolation];
            let error = lasting.into_iter().find(|code| Some(code.code()) == refused);
            (name, error.unwrap_or(ErrorCode::LeaderNotAvailable))
        });
        let audience = self.departed.audience(view, request.listener, request.lists_departed);
        request.extras.add_to(describe(
            view,
            &request.question,
            &audience,
            &creation_errors.collect(),
        ))
    }
}

/// A client is only told that some partitions have no leader, so an operator needs the reason.
fn warn_of_missing_listeners(view: &View) {
    for name in view.config.listeners.keys() {
        let lacking =
            view.cluster.brokers().find(|it| it.is_up() && !it.listeners.contains_key(name));
        if let Some(id) = lacking.map(|it| it.id) {
            tracing::warn!(
                "clients of the listener {name} cannot reach broker {id}; give it [listeners.{name}] too"
            );
        }
    }
}

/// The topics that a request asks for. Version 0 has no null list, and asks for all topics with an
/// empty one.
fn question(version: i16, topics: Option<Vec<MetadataRequestTopic>>) -> Question {
    let topics = topics.filter(|topics| version > 0 || !topics.is_empty())?;
    let named = topics.into_iter().map(|topic| match topic.name {
        Some(name) if topic.topic_id.is_nil() => TopicRef::Name(name.0),
        _ => TopicRef::Id(topic.topic_id),
    });
    Some(named.collect())
}

/// Removes the topics that the client may not describe, or would create without the right to.
/// Returns the remaining topics, and the named ones that were denied, with their errors.
///
/// An unknown id is removed too, since it may become anybody's topic while the request waits.
fn remove_denied(
    view: &View,
    rights: &Rights,
    question: Question,
    may_create: bool,
) -> (Question, Vec<(TopicRef, ErrorCode)>) {
    let is_allowed = |name: &str| {
        let would_create = may_create && is_missing(view, name);
        rights.check(Describe, Resource::Topic(name)).is_ok()
            && (!would_create || rights.demand_of_topic_or_cluster(Create, name).is_ok())
    };
    match question {
        _ if rights.are_unlimited() => (question, Vec::new()),
        Some(mut named) => {
            let denied = named.extract_if(.., |it| !view.name_of(it).is_some_and(is_allowed));
            let denied = denied.map(|it| match view.name_of(&it) {
                Some(_) => (it, ErrorCode::TopicAuthorizationFailed),
                None => (it, ErrorCode::UnknownTopicId),
            });
            let denied = denied.collect();
            (Some(named), denied)
        }
        None => (visible(rights, listed(view)), Vec::new()),
    }
}

fn visible<'a>(rights: &Rights, topics: impl Iterator<Item = &'a Topic>) -> Question {
    let visible = topics.filter(|it| rights.allows(Describe, Resource::Topic(&it.name)));
    Some(visible.map(|it| TopicRef::Name(text(&it.name))).collect())
}

/// The topics that a request will have created, for the audit log.
pub fn to_be_created<'a>(
    view: &View,
    rights: &Rights,
    request: &'a MetadataRequest,
) -> impl Iterator<Item = &'a str> {
    let may_create = request.allow_auto_topic_creation && view.config.settings.auto_create_topics;
    let named = request.topics.iter().filter(move |_| may_create).flatten();
    named.filter_map(|it| Some(it.name.as_ref()?.as_str())).filter(|name| {
        is_missing(view, name)
            && [Resource::Cluster, Resource::Topic(name)]
                .iter()
                .any(|&it| rights.allows(Create, it))
    })
}

fn is_missing(view: &View, name: &str) -> bool {
    view.cluster.topic_named(name).is_none() && !Topic::is_internal_name(name)
}

fn missing_topics(view: &View, question: &Question) -> Vec<String> {
    let names = question.iter().flatten().filter_map(|topic| match topic {
        TopicRef::Name(name) => Some(name.as_str()),
        TopicRef::Id(_) => None,
    });
    names.filter(|name| is_missing(view, name)).take(MOST_CREATED).map(str::to_owned).collect()
}
