//! Builds a large answer for all topics in slices, one answer at a time, and shares it among the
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
use hawser_model::TopicId;
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseBroker;
use hawser_protocol::kafka::{Response, TopicRows};

use super::cache::{ENCODES, Key, MetadataCache};
use super::describe::{Question, describe_brokers, describe_topic, without_topics};
use crate::requests::context::{Context, Progress, respond};
use crate::view::View;
use crate::waiter::{Outcome, RequestItem};

/// A slice ends with the topic that brings it to this many topics and partitions.
const ITEMS_PER_STEP: usize = 4000;
/// About three times as long as a slice takes.
const PAUSE: Duration = Duration::from_millis(4);
/// While this many different answers wait, a further one is built at once. That bounds the wait of each.
const MOST_WAITING: usize = 16;

/// The first answer is being built.
#[derive(Default)]
pub struct AllTopics(VecDeque<Answer>);

/// What a request holds while it waits.
#[derive(Clone, Debug, Default)]
pub struct SharedAnswer(Arc<OnceLock<Bytes>>);

struct Answer {
    key: Key,
    shared: SharedAnswer,
    /// The requests that wait for it, but for the one whose timer runs the slices.
    requests: Vec<RequestItem>,
    draft: Option<Draft>,
}

struct Draft {
    remaining: std::vec::IntoIter<TopicId>,
    rows: TopicRows,
    brokers: BTreeMap<BrokerId, MetadataResponseBroker>,
    spans_a_change: bool,
}

impl AllTopics {
    pub fn note_change(&mut self) {
        if let Some(Answer { draft: Some(draft), .. }) = self.0.front_mut() {
            draft.spans_a_change = true;
        }
    }

    /// `None` if the answer is to be built at once.
    pub fn wait_for(&mut self, cx: &mut Context, key: &Key) -> Option<SharedAnswer> {
        let is_current = |it: &Answer| it.draft.as_ref().is_none_or(|it| !it.spans_a_change);
        if let Some(answer) = self.0.iter_mut().find(|it| it.key == *key && is_current(it)) {
            answer.requests.push(cx.begin_wait(0));
            return Some(answer.shared.clone());
        }
        if self.0.len() >= MOST_WAITING || !is_large(cx.view, &key.1) {
            return None;
        }
        let (shared, requests) = (SharedAnswer::default(), vec![cx.begin_wait(0)]);
        self.0.push_back(Answer {
            key: key.clone(),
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
        shared: SharedAnswer,
    ) -> Progress<SharedAnswer> {
        if let Some(body) = shared.0.get() {
            return respond(Response::Encoded(body.clone()));
        }
        let mut answer = self.0.pop_front().expect("a request runs the slices of the first answer");
        let mut draft = answer.draft.take().unwrap_or_else(|| Draft::new(cx.view, &answer.key));
        draft.add_slice(cx.view, &answer.key);
        if draft.remaining.len() > 0 {
            self.0.push_front(Answer { draft: Some(draft), ..answer });
            cx.sleep(0, PAUSE);
            return Progress::Wait(shared);
        }
        let rest = without_topics(cx.view, draft.brokers.into_values().collect());
        let body = shared.0.get_or_init(|| draft.rows.finish(&rest).expect(ENCODES));
        if !draft.spans_a_change {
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
        let ids = Vec::from_iter(topics(view, question).map(|topic| topic.id));
        Self {
            // One of the topics that the client could see may have been deleted while it waited.
            spans_a_change: question.as_ref().is_some_and(|named| ids.len() < named.len()),
            remaining: ids.into_iter(),
            rows: TopicRows::new(*version),
            brokers: BTreeMap::new(),
        }
    }

    /// Leaves out the topics that have been deleted since the draft began.
    fn add_slice(&mut self, view: &View, (_, _, departed): &Key) {
        self.brokers.extend(describe_brokers(view, departed).map(|it| (it.node_id, it)));
        let mut items = 0;
        for topic in self.remaining.by_ref().filter_map(|id| view.cluster.topic(id)) {
            self.rows.push(&describe_topic(&view.cluster, topic)).expect(ENCODES);
            items += items_of(topic);
            if items >= ITEMS_PER_STEP {
                break;
            }
        }
    }
}

/// `question` names the topics that the client may see, unless it may see all.
fn topics<'a>(view: &'a View, question: &'a Question) -> impl Iterator<Item = &'a Topic> {
    let all = question.is_none().then(|| view.cluster.topics()).into_iter().flatten();
    all.chain(question.iter().flatten().filter_map(|named| view.find_topic(named).ok()))
}

fn items_of(topic: &Topic) -> usize {
    1 + topic.partitions.len()
}

fn is_large(view: &View, question: &Question) -> bool {
    let mut items = 0;
    topics(view, question).any(|topic| {
        items += items_of(topic);
        items > ITEMS_PER_STEP
    })
}

#[cfg(test)]
mod tests {
    use hawser_model::PartitionId;
    use hawser_model::metadata::Record;
    use hawser_protocol::kafka::TopicRef;

    use super::*;
    use crate::coordinators::Coordinators;
    use crate::fixtures::{SCANS, manager, partition, shared};

    #[test]
    fn a_listing_that_lost_a_topic_while_it_waited_is_not_given_to_a_client_that_names_the_topic() {
        let mut shared = shared();
        let mut manager = manager(&mut shared);
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        let (id, cluster) = (TopicId::new(2), &mut shared.view.cluster);
        cluster.apply(&Record::Topic { id, name: "large".to_owned(), settings: Box::default() });
        for index in 0..ITEMS_PER_STEP as u32 {
            cluster.apply(&Record::Partition(PartitionId { topic: id, index }, partition()));
        }
        let visible = ["scans", "large"].map(|name| TopicRef::Name(name.into()));
        let key = (12, Some(visible.into()), Vec::new());
        let (mut all_topics, mut cache) = (AllTopics::default(), MetadataCache::default());

        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        let answer = all_topics.wait_for(cx, &key).expect("it is large");
        shared.view.cluster.apply(&Record::RemoveTopic(SCANS.topic));
        all_topics.note_change();
        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        assert!(matches!(all_topics.resume(cx, &mut cache, answer), Progress::Respond(_)));

        assert!(cache.get(&key).is_none(), "it lacks the row that says that the topic is unknown");
    }
}
