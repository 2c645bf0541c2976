//! Builds an answer for many topics in slices, one answer at a time, and shares it among the
//! requests that ask the same.
//!
//! # Invariant
//!
//! Each topic is described as it was at some moment between the request and its answer, and each broker
//! that was up at one of those moments is listed. So every leader that is named has an address. If the
//! metadata did not change meanwhile, the answer equals one that was built at once, and only then is it
//! cached.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseBroker;
use hawser_protocol::kafka::messages::{BrokerId, MetadataResponse};
use hawser_protocol::kafka::{Response, Rows, TopicRef};

use super::cache::{ENCODES, Key, MetadataCache};
use super::departed::Departed;
use super::describe::{
    Question, describe_brokers, describe_topic, listed, refusal, without_topics,
};
use super::extras::Extras;
use crate::requests::context::{Context, Progress, respond};
use crate::view::View;
use crate::waiter::{Outcome, RequestItem};

/// A slice ends with the topic that brings it to this many topics and partitions.
const ITEMS_PER_STEP: usize = 4000;
/// About three times as long as a slice takes.
const PAUSE: Duration = Duration::from_millis(4);
/// While this many different answers wait, a further one is built at once. That bounds the wait of each.
const MOST_WAITING: usize = 16;
/// A request that names at most this many topics is answered at once, so that no producer of a large
/// topic waits behind listings.
const FEW_TOPICS: usize = 100;
/// Unless those topics would fill this many slices.
const MOST_SLICES_AT_ONCE: usize = 8;

/// The first answer is being built.
#[derive(Default)]
pub struct Slices(VecDeque<Answer>);

/// What a request holds while it waits.
#[derive(Clone, Debug, Default)]
pub struct SharedAnswer(Arc<OnceLock<Bytes>>);

/// What a key does not say of a request.
#[derive(Clone, Copy, PartialEq)]
pub struct Asking {
    /// The key may name topics all the same: those that the client may see.
    pub is_for_all: bool,
    pub is_told_of_departed: bool,
}

struct Answer {
    key: Key,
    asking: Asking,
    extras: Option<Extras>,
    shared: SharedAnswer,
    /// The requests that wait for it, but for the one whose timer runs the slices.
    requests: Vec<RequestItem>,
    draft: Option<Draft>,
}

struct Draft {
    remaining: std::vec::IntoIter<TopicRef>,
    rows: Rows<MetadataResponse>,
    brokers: BTreeMap<BrokerId, MetadataResponseBroker>,
    spans_a_change: bool,
}

impl Slices {
    pub fn note_change(&mut self) {
        if let Some(Answer { draft: Some(draft), .. }) = self.0.front_mut() {
            draft.spans_a_change = true;
        }
    }

    /// `None` if the answer is to be built at once. Otherwise it takes the `extras`.
    pub fn wait_for(
        &mut self,
        cx: &mut Context,
        key: &Key,
        asking: Asking,
        extras: &mut Option<Extras>,
    ) -> Option<SharedAnswer> {
        let named = key.1.as_ref().filter(|_| !asking.is_for_all).map(|it| it.len());
        let is_vast = || has_over(cx.view, &key.1, MOST_SLICES_AT_ONCE * ITEMS_PER_STEP);
        if named.is_some_and(|it| it == 1 || it <= FEW_TOPICS && !is_vast()) {
            return None;
        }
        let is_same = |it: &Answer| {
            it.asking == asking && it.key == *key && it.extras.is_none() && extras.is_none()
        };
        let is_current = |it: &Answer| it.draft.as_ref().is_none_or(|it| !it.spans_a_change);
        if let Some(answer) = self.0.iter_mut().find(|it| is_same(it) && is_current(it)) {
            answer.requests.push(cx.begin_wait(0));
            return Some(answer.shared.clone());
        }
        if self.0.len() >= MOST_WAITING || !has_over(cx.view, &key.1, ITEMS_PER_STEP) {
            return None;
        }
        let (shared, requests) = (SharedAnswer::default(), vec![cx.begin_wait(0)]);
        self.0.push_back(Answer {
            key: key.clone(),
            asking,
            extras: extras.take(),
            shared: shared.clone(),
            requests,
            draft: None,
        });
        if self.0.len() == 1 {
            self.begin_first(cx);
        }
        Some(shared)
    }

    pub fn resume(
        &mut self,
        cx: &mut Context,
        cache: &mut MetadataCache,
        departed: &Departed,
        shared: SharedAnswer,
    ) -> Progress<SharedAnswer> {
        if let Some(body) = shared.0.get() {
            return respond(Response::Encoded(body.clone()));
        }
        let mut answer = self.0.pop_front().expect("a request runs the slices of the first answer");
        let mut draft = answer.draft.take().unwrap_or_else(|| {
            // A broker may have died while the answer waited for its turn.
            let (audience, is_told) = (&mut answer.key.2, answer.asking.is_told_of_departed);
            *audience = departed.audience(cx.view, audience.listener, is_told);
            Draft::new(cx.view, &answer.key)
        });
        draft.add_slice(cx.view, &answer);
        if draft.remaining.len() > 0 {
            self.0.push_front(Answer { draft: Some(draft), ..answer });
            cx.sleep(0, PAUSE);
            return Progress::Wait(shared);
        }
        let mut rest = without_topics(cx.view, draft.brokers.into_values().collect());
        if let Some(extras) = &answer.extras {
            rest = extras.add_to(rest);
            rest.topics.drain(..).for_each(|denied| draft.rows.push(&denied).expect(ENCODES));
        }
        let body = shared.0.get_or_init(|| draft.rows.finish(&rest).expect(ENCODES));
        if !draft.spans_a_change && answer.extras.is_none() {
            cache.insert(answer.key, body.clone());
        }
        answer.requests.into_iter().for_each(|request| cx.out().wake(request, Outcome::Due));
        self.begin_first(cx);
        respond(Response::Encoded(body.clone()))
    }

    fn begin_first(&mut self, cx: &mut Context) {
        if let Some(request) = self.0.front_mut().and_then(|first| first.requests.pop()) {
            let due = cx.view.now() + PAUSE;
            cx.out().set_timer(due, request);
        }
    }
}

impl Draft {
    fn new(view: &View, (version, question, _): &Key) -> Self {
        let id = |topic: &Topic| TopicRef::Id(view.cluster.uuid_of(topic.id));
        let topics = match question {
            Some(named) => Vec::from_iter(named.iter().cloned()),
            None => Vec::from_iter(listed(view).map(id)),
        };
        let (remaining, rows) = (topics.into_iter(), Rows::new(*version));
        Self { remaining, rows, brokers: BTreeMap::new(), spans_a_change: false }
    }

    fn add_slice(&mut self, view: &View, answer: &Answer) {
        let Answer { key: (_, _, audience), asking, extras, .. } = answer;
        self.brokers.extend(describe_brokers(view, audience).map(|it| (it.node_id, it)));
        let mut items = 0;
        while items < ITEMS_PER_STEP
            && let Some(named) = self.remaining.next()
        {
            let topic = view.find_topic(&named);
            items += topic.map_or(1, items_of);
            let mut row = match topic {
                Ok(topic) => describe_topic(view, topic, audience.listener),
                // It has been deleted since the request came.
                Err(_) if asking.is_for_all => {
                    self.spans_a_change = true;
                    continue;
                }
                Err(code) => refusal(&named, code),
            };
            extras.iter().for_each(|it| it.add_to_topic(&mut row));
            self.rows.push(&row).expect(ENCODES);
        }
    }
}

fn topics<'a>(view: &'a View, question: &'a Question) -> impl Iterator<Item = &'a Topic> {
    let all = question.is_none().then(|| listed(view)).into_iter().flatten();
    all.chain(question.iter().flatten().filter_map(|named| view.find_topic(named).ok()))
}

fn items_of(topic: &Topic) -> usize {
    1 + topic.partitions.len()
}

fn has_over(view: &View, question: &Question, most_items: usize) -> bool {
    let mut items = 0;
    topics(view, question).any(|topic| {
        items += items_of(topic);
        items > most_items
    })
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Address, Broker, BrokerState, Record};
    use hawser_model::{NodeId, PartitionId, TopicId};
    use hawser_protocol::kafka::ErrorCode;

    use super::super::describe::describe;
    use super::*;
    use crate::coordinators::Coordinators;
    use crate::fixtures::{OWN, SCANS, manager, partition, shared};

    fn add_vast_topic(view: &mut View) {
        add_topic(view, 2, "vast");
    }

    fn add_topic(view: &mut View, id: u32, name: &str) {
        let (id, cluster) = (TopicId::new(id), &mut view.cluster);
        cluster.apply(&Record::Topic { id, name: name.to_owned(), settings: Box::default() });
        for index in 0..ITEMS_PER_STEP as u32 {
            cluster.apply(&Record::Partition(PartitionId { topic: id, index }, partition()));
        }
    }

    #[test]
    fn a_listing_that_lost_a_topic_while_it_waited_is_not_given_to_a_client_that_names_the_topic() {
        let mut shared = shared();
        let mut manager = manager(&mut shared);
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        add_vast_topic(&mut shared.view);
        let visible = ["scans", "vast"].map(|name| TopicRef::Name(name.into()));
        let key = (12, Some(visible.into()), Default::default());
        let (mut slices, mut cache) = (Slices::default(), MetadataCache::default());

        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let asking = Asking { is_for_all: true, is_told_of_departed: false };
        let answer = slices.wait_for(cx, &key, asking, &mut None).expect("it is large");
        shared.view.cluster.apply(&Record::RemoveTopic(SCANS.topic));
        slices.note_change();
        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let progress = slices.resume(cx, &mut cache, &Departed::default(), answer);
        assert!(matches!(progress, Progress::Respond(_)));

        assert!(cache.get(&key).is_none(), "it lacks the row that says that the topic is unknown");
    }

    #[test]
    fn a_few_vast_topics_are_described_in_slices_with_the_parts_that_depend_on_who_asks() {
        let mut shared = shared();
        let mut manager = manager(&mut shared);
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        let ids = 2..2 + MOST_SLICES_AT_ONCE as u32;
        ids.clone().for_each(|id| add_topic(&mut shared.view, id, &id.to_string()));
        let named = ids.map(|id| TopicRef::Name(id.to_string().into())).collect();
        let audience = Departed::default().audience(&shared.view, Default::default(), false);
        let key = (10, Some(named), audience);
        let extras = Extras {
            rights: hawser_access::Rights::UNLIMITED,
            denied: vec![(TopicRef::Name("secret".into()), ErrorCode::TopicAuthorizationFailed)],
            topic_operations: true,
            cluster_operations: true,
        };
        let at_once = extras.add_to(describe(&shared.view, &key.1, &key.2, &BTreeMap::new()));
        let (mut slices, mut cache) = (Slices::default(), MetadataCache::default());

        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let asking = Asking { is_for_all: false, is_told_of_departed: false };
        let own = slices.wait_for(cx, &key, asking, &mut Some(extras)).expect("it is vast");
        let plain = slices.wait_for(cx, &key, asking, &mut None).expect("it is vast");
        for _ in 0..MOST_SLICES_AT_ONCE {
            assert_eq!(own.0.get(), None);
            slices.resume(cx, &mut cache, &Departed::default(), own.clone());
        }

        assert!(own.0.get() == Some(&Response::from(at_once).encode_body(key.0).unwrap()));
        assert!(plain.0.get().is_none() && cache.get(&key).is_none(), "another client gets it");
    }

    #[test]
    fn librdkafka_is_still_told_of_a_broker_that_has_died_while_its_request_waited() {
        let mut shared = shared();
        let mut manager = manager(&mut shared);
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        add_vast_topic(&mut shared.view);
        let kafka = Address { host: "doomed".to_owned(), port: 9092 };
        let own = shared.view.cluster.broker(OWN).unwrap().clone();
        let other = Broker { id: NodeId::new(2), kafka, ..own };
        shared.view.cluster.apply(&Record::Broker(other.clone().into()));
        let names = (0..FEW_TOPICS).map(|it| it.to_string()).chain(["vast".to_owned()]);
        let key =
            (12, Some(names.map(|it| TopicRef::Name(it.into())).collect()), Default::default());
        let (mut slices, mut departed) = (Slices::default(), Departed::default());

        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let asking = Asking { is_for_all: false, is_told_of_departed: true };
        let answer = slices.wait_for(cx, &key, asking, &mut None).expect("it is large");
        let dead = Broker { state: BrokerState::Fenced, ..other };
        shared.view.cluster.apply(&Record::Broker(dead.into()));
        departed.review(&shared.view);
        slices.note_change();
        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let mut cache = MetadataCache::default();
        slices.resume(cx, &mut cache, &departed, answer.clone());

        let body = answer.0.get().expect("it takes one slice");
        assert!(body.windows(6).any(|it| it == b"doomed"), "the dead broker is not listed");
        assert!(cache.get(&key).is_none(), "other clients would be told of it");
    }
}
