//! Forwards admin requests to the controller.
//!
//! Each such request is a list of items. The broker refuses some itself, and sends the rest to the
//! controller together. Each item gets its own result, in the order of the request.

use std::time::Duration;

use hawser_access::Rights;
use hawser_access::audit::Author;
use hawser_model::metadata::AccessChange;
use hawser_model::{Instant, NodeId, PartitionId, TopicId};
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::kafka::{self, ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::admin::{ActiveController, Operation, Plan, Rejection, Reply, Request};
use hawser_protocol::peer::control::LEASE;

use crate::disks::Disks;
use crate::requests::context::Context;
use crate::requests::wire::text;
use crate::view::View;

/// Some clients send a timeout of zero to mean "do not wait", which is no reason to fail.
pub const MIN_TIMEOUT: Duration = Duration::from_secs(5);

/// For requests that have no timeout field, and so get `MIN_TIMEOUT`.
pub const NO_TIMEOUT: i32 = 0;
/// The controller may first wait for a silent broker's lease on its users and ACLs to end.
const ACCESS_TIMEOUT_MS: i32 = LEASE.saturating_add(MIN_TIMEOUT).as_millis() as i32;
pub const WAIT_FOR_METADATA: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(1);

pub type Checked<T> = Result<T, Rejection>;

/// The controller's result for one item.
pub trait Outcome: Sized {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>>;
}

impl Outcome for () {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>> {
        match reply {
            Reply::Each(results) => Some(results),
            Reply::Plans(plans) => Some(plans.into_iter().map(|it| it.map(drop)).collect()),
            _ => None,
        }
    }
}

impl Outcome for Plan {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>> {
        if let Reply::Plans(results) = reply { Some(results) } else { None }
    }
}

/// What one request has asked of the controller so far, and what it has heard.
#[derive(Default)]
pub struct Exchange {
    /// One slot for each question, in the order in which the handler came to them.
    replies: Vec<Option<Reply>>,
    /// For each of the request's items, its refusal or the slot of the reply that decides it.
    routes: Option<Vec<Checked<usize>>>,
    access_changes: Option<Vec<Checked<Vec<AccessChange>>>>,
    /// Kept for the later parts of the request.
    freshness: Option<Freshness>,
    /// When the handler first ran, on the monotonic clock.
    began: Option<Instant>,
    /// Whether the audit log has its changes, and so is to have their refusals.
    pub is_audited: bool,
    /// Whether it has been refused as late. No part of it has then taken effect.
    pub may_be_late: bool,
}

impl Exchange {
    pub fn has_sent_changes(&self) -> bool {
        self.routes.is_some()
    }

    pub fn take_reply(&mut self, slot: usize, reply: Option<Reply>) {
        self.may_be_late |= matches!(reply, Some(Reply::Overtaken(_)));
        self.replies[slot] = reply;
    }
}

/// One run of a handler. A method that returns `None` has asked the controller, and returns the
/// answer in the next run. Iterators of items are consumed only in the run that sends them.
pub struct Admin<'a, 'b> {
    pub view: &'a View,
    pub rights: &'a Rights,
    author: Author,
    cx: &'a mut Context<'b>,
    exchange: &'a mut Exchange,
}

impl<'a, 'b> Admin<'a, 'b> {
    /// What this broker has lost touch with, if anything.
    pub fn out_of_touch_with(&self) -> Option<&'static str> {
        match self.view.standing {
            crate::view::Standing::LeftBehind => Some("cluster"),
            _ => self.cx.is_controller_unreachable().then_some("controllers"),
        }
    }

    pub fn new(
        cx: &'a mut Context<'b>,
        author: Author,
        rights: &'a Rights,
        exchange: &'a mut Exchange,
    ) -> Self {
        exchange.began.get_or_insert_with(|| cx.view.monotonic_time());
        Self { view: cx.view, rights, author, cx, exchange }
    }

    pub fn disks(&self) -> &Disks {
        self.cx.disks()
    }

    /// Has the handler run again in a later step, so that other work is done meanwhile.
    pub fn pause(&mut self) {
        self.cx.sleep(0, PAUSE);
    }

    /// Tries to catch up with the controller, so that a topic that was just created through another
    /// broker is known to this one.
    pub fn refresh_metadata(&mut self) -> Option<Freshness> {
        if self.exchange.freshness.is_none() {
            let is_confirmed = self.barrier(WAIT_FOR_METADATA)?;
            self.exchange.freshness = Some(Freshness { is_confirmed });
        }
        self.exchange.freshness
    }

    /// For requests that describe settings, which clients need even while the controllers are down. Gives
    /// an error unless a controller, or most brokers, confirm that this one has every acknowledged change.
    pub fn confirm_metadata(&mut self) -> Option<Checked<()>> {
        if self.exchange.freshness.is_none() {
            let began = self.exchange.began.expect("the handler has run");
            let is_confirmed =
                self.barrier(WAIT_FOR_METADATA)? || self.view.agreed_since >= Some(began);
            let waited = self.view.monotonic_time() - began;
            if !is_confirmed && waited < MIN_TIMEOUT {
                // Each try is as long as all before it, in case the controller is only slow.
                self.cx.ask(
                    Some(0),
                    Request::Barrier,
                    waited.min(MIN_TIMEOUT - waited).max(WAIT_FOR_METADATA),
                );
                return None;
            }
            self.exchange.freshness = Some(Freshness { is_confirmed });
        }
        Some(if self.exchange.freshness?.is_confirmed { Ok(()) } else { Err(silence()) })
    }

    /// For requests that must never be answered from stale metadata. Gives an error if the request
    /// is not permitted, or if the broker could not catch up with the controller.
    pub fn if_up_to_date(&mut self, permitted: Checked<()>) -> Option<Checked<()>> {
        Some(if permitted.is_err() || self.barrier(MIN_TIMEOUT)? {
            permitted
        } else {
            Err(silence())
        })
    }

    /// Whether the controller answered a barrier, which must be the handler's first question.
    fn barrier(&mut self, timeout: Duration) -> Option<bool> {
        Some(self.ask_first(Request::Barrier, timeout)?.is_some())
    }

    /// It must be the handler's first question, and then serves as its barrier too.
    pub fn describe_controller(&mut self, timeout: Duration) -> Option<Checked<ActiveController>> {
        Some(match self.ask_first(Request::DescribeController, timeout)? {
            Some(Reply::Controller(active)) => Ok(ActiveController::clone(active)),
            _ => Err(silence()),
        })
    }

    fn ask_first(&mut self, request: Request, timeout: Duration) -> Option<&Option<Reply>> {
        if self.exchange.replies.is_empty() {
            let slot = self.new_slot(None);
            self.cx.ask(Some(slot), request, timeout);
            return None;
        }
        self.exchange.replies.first()
    }

    /// The request takes several questions to the controller. None of them is refused as late, since the client would
    /// then repeat the others too.
    pub fn divide(&mut self) {
        self.cx.sent.is_whole = false;
    }

    pub fn operate(
        &mut self,
        operations: impl IntoIterator<Item = Checked<Operation>>,
        timeout_ms: i32,
    ) -> Option<Vec<Checked<Plan>>> {
        self.forward(operations, timeout_ms, |operations| Request::Operate {
            operations,
            dry_run: false,
        })
    }

    /// Forwards changes to users and ACLs. Each list of changes is applied atomically,
    /// and is returned if it was.
    pub fn change_access(
        &mut self,
        lists: impl Iterator<Item = Checked<Vec<AccessChange>>>,
    ) -> Option<Vec<Checked<Vec<AccessChange>>>> {
        let lists = self.exchange.access_changes.get_or_insert_with(|| lists.collect());
        let lists = lists.clone();
        let results =
            self.forward::<_, ()>(lists.iter().cloned(), ACCESS_TIMEOUT_MS, Request::ChangeAccess)?;
        Some(results.into_iter().zip(lists).map(|(result, list)| result.and(list)).collect())
    }

    /// Sends the items that were not refused in one request, and returns each item's result.
    pub fn forward<Item, T: Outcome>(
        &mut self,
        items: impl IntoIterator<Item = Checked<Item>>,
        timeout_ms: i32,
        request: impl FnOnce(Vec<Item>) -> Request,
    ) -> Option<Vec<Checked<T>>> {
        self.route(|admin| {
            let (slot, mut accepted) = (admin.new_slot(None), Vec::new());
            let routes =
                items.into_iter().map(|it| it.map(|item| accepted.push(item)).and(Ok(slot)));
            let routes = routes.collect();
            if !accepted.is_empty() {
                admin.send(slot, request(accepted), timeout_ms);
            }
            routes
        })
    }

    /// Like [`Self::forward`], for items that need several requests. `plan` sends those, and
    /// returns each item's refusal or slot.
    pub fn route<T: Outcome>(
        &mut self,
        plan: impl FnOnce(&mut Self) -> Vec<Checked<usize>>,
    ) -> Option<Vec<Checked<T>>> {
        let routes = self.exchange.routes.take().unwrap_or_else(|| plan(self));
        if self.cx.waits() > 0 {
            self.exchange.routes = Some(routes);
            return None;
        }
        let lists = self.exchange.replies.drain(..).map(|reply| reply.and_then(T::list_in));
        let mut decided: Vec<_> = lists.map(|list| list.unwrap_or_default().into_iter()).collect();
        let results = routes
            .into_iter()
            .map(|slot| decided[slot?].next().unwrap_or_else(|| Err(unanswered())));
        Some(results.collect())
    }

    /// Makes room for a reply, which may be given here if the controller need not be asked.
    pub fn new_slot(&mut self, reply: Option<Reply>) -> usize {
        self.exchange.replies.push(reply);
        self.exchange.replies.len() - 1
    }

    pub fn send(&mut self, slot: usize, request: Request, timeout_ms: i32) {
        assert!(
            !self.cx.sent.is_whole || self.cx.waits() == 0,
            "only a request of one question may be refused"
        );
        self.author.asks(&self.view.cluster, &request);
        self.exchange.is_audited |= hawser_access::audit::is_change(&request);
        self.cx.change(Some(slot), request, kafka::timeout(timeout_ms).max(MIN_TIMEOUT));
    }
}

fn unanswered() -> Rejection {
    let advice = "no controller answered in time; the change may still take effect";
    Rejection::new(ErrorCode::RequestTimedOut, advice)
}

fn silence() -> Rejection {
    Rejection::new(ErrorCode::RequestTimedOut, "no controller answers")
}

/// The error code and message that stand for a result on the wire.
pub fn on_the_wire<T>(result: &Checked<T>) -> (i16, Option<StrBytes>) {
    result.as_ref().err().map_or((0, None), |it| (it.code, Some(text(&it.message))))
}

pub fn nodes(brokers: &[BrokerId]) -> Checked<Vec<NodeId>> {
    let nodes: Option<_> = brokers.iter().map(|id| NodeId::from_wire(id.0)).collect();
    nodes.ok_or(Rejection::new(ErrorCode::InvalidReplicaAssignment, "a broker id is negative"))
}

/// Whether this broker's metadata is known to have caught up with the controller's.
#[derive(Clone, Copy)]
pub struct Freshness {
    is_confirmed: bool,
}

impl Freshness {
    /// Turns "unknown topic" into a timeout unless the metadata is fresh, since stale metadata
    /// cannot show that a topic does not exist.
    pub fn qualify<T>(self, checked: Checked<T>) -> Checked<T> {
        let absences = [ErrorCode::UnknownTopicOrPartition, ErrorCode::UnknownTopicId];
        let is_absence = |why: &Rejection| absences.iter().any(|it| it.code() == why.code);
        checked.map_err(|why| if !self.is_confirmed && is_absence(&why) { silence() } else { why })
    }
}

pub fn topic_id(view: &View, topic: &TopicRef) -> Checked<TopicId> {
    let found = view.find_topic(topic).map(|topic| topic.id);
    found.map_err(|code| Rejection::new(code, "there is no such topic"))
}

pub fn partition_id(view: &View, topic: &StrBytes, index: i32) -> Checked<PartitionId> {
    let found = view.find(&TopicRef::Name(topic.clone()), index).map(|named| named.id);
    found.map_err(|code| Rejection::new(code, format!("there is no partition {topic}-{index}")))
}
