//! Clients that do one thing at a time, written as straight-line `async` code.
//!
//! A script is resumed when its answer comes and at a steady tick, so it needs no runtime and
//! stays deterministic.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use hawser_model::{NodeId, PartitionId};
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::FindCoordinatorRequest;
use hawser_protocol::kafka::{ErrorCode, StrBytes};

use super::{Client, Port, Target};
use crate::agenda::{Time, millis, seconds};
use crate::dice::Dice;
use crate::world::{Reply, Sim};

const TICK: Duration = millis(25);
const LONGEST_HURRIED_REST: Duration = millis(200);

pub struct Script {
    name: &'static str,
    /// `None` once it has ended.
    future: Option<Pin<Box<dyn Future<Output = ()>>>>,
    stage: Rc<Stage>,
    is_awaited: bool,
}

/// What passes between a script and the turn that resumes it.
#[derive(Default)]
struct Stage {
    now: Cell<Time>,
    is_finishing: Cell<bool>,
    is_in_a_hurry: Cell<bool>,
    action: Cell<Option<Action>>,
    replies: RefCell<Vec<Reply>>,
    partitions: RefCell<Vec<(PartitionId, Target)>>,
}

type Action = Box<dyn FnOnce(&mut Port)>;

/// A script's way to the world.
pub struct Actor {
    pub dice: Dice,
    /// How long it waits for an answer.
    pub timeout: Duration,
    /// Some request got no answer, and so may yet be carried out.
    pub has_stragglers: bool,
    /// The chance that a request is delayed until after the actor has given its connection up. If
    /// this is set, the actor also begins each connection with ApiVersions, as stock clients do.
    pub lateness: Option<f64>,
    /// The name and the version that it gives in that ApiVersions. Empty if it gives none.
    pub software: &'static str,
    /// Believed until a request fails.
    routes: BTreeMap<Role, NodeId>,
    stage: Rc<Stage>,
}

/// Whom a request is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    GroupCoordinator(StrBytes),
    TransactionCoordinator(StrBytes),
    Leader(PartitionId),
    Broker(NodeId),
}

impl Script {
    pub fn new(
        name: &'static str,
        dice: &mut Dice,
        play: impl AsyncFnOnce(Actor) + 'static,
    ) -> Self {
        let stage = Rc::<Stage>::default();
        let actor = Actor {
            dice: Dice::new(dice.seed()),
            timeout: dice.time(millis(300)..seconds(8)),
            has_stragglers: false,
            lateness: None,
            software: "",
            routes: BTreeMap::new(),
            stage: stage.clone(),
        };
        Self { name, future: Some(Box::pin(play(actor))), stage, is_awaited: true }
    }

    /// The run does not wait for it to end.
    pub fn unawaited(self) -> Self {
        Self { is_awaited: false, ..self }
    }

    fn resume(&mut self, port: &mut Port) {
        self.stage.now.set(port.sim.now());
        self.stage.is_finishing.set(port.is_finishing());
        self.stage.is_in_a_hurry.set(port.sim.clients.in_a_hurry);
        while let Some(future) = &mut self.future {
            if future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
                self.future = None;
            }
            let Some(action) = self.stage.action.take() else { return };
            action(port);
        }
    }
}

impl Client for Script {
    fn tick(&mut self, port: &mut Port) -> Duration {
        self.resume(port);
        if self.future.is_some() { TICK } else { seconds(3600) }
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        self.stage.replies.borrow_mut().push(reply);
        self.resume(port);
    }

    /// A topic whose creation had not counted yet may be lost, and a script knows nothing of its namesake.
    fn is_done(&self, sim: &Sim) -> Result<(), String> {
        let are_there = self.stage.partitions.borrow().iter().all(|(id, target)| {
            sim.cluster().partition(*id).is_some()
                && sim.cluster().topic(id.topic).is_some_and(|it| it.name == target.topic.as_str())
        });
        self.future
            .as_ref()
            .filter(|_| are_there && self.is_awaited)
            .map_or(Ok(()), |_| Err(format!("a {} cannot finish", self.name)))
    }
}

async fn until<T>(mut ready: impl FnMut() -> Option<T>) -> T {
    poll_fn(|_| ready().map_or(Poll::Pending, Poll::Ready)).await
}

impl Actor {
    pub fn now(&self) -> Time {
        self.stage.now.get()
    }

    pub fn is_finishing(&self) -> bool {
        self.stage.is_finishing.get()
    }

    /// Takes no time.
    pub async fn with<T: 'static>(&self, act: impl FnOnce(&mut Port) -> T + 'static) -> T {
        let result = Rc::new(Cell::new(None));
        let slot = result.clone();
        self.stage.action.set(Some(Box::new(move |port| slot.set(Some(act(port))))));
        until(|| result.take()).await
    }

    /// For a random time up to `longest`.
    pub async fn rest(&mut self, longest: Duration) {
        let (began, time) = (self.now(), self.dice.time(longest / 16..longest));
        let most = || if self.stage.is_in_a_hurry.get() { LONGEST_HURRIED_REST } else { time };
        until(|| (self.now() - began >= time.min(most())).then_some(())).await;
    }

    pub async fn sleep(&self, time: Duration) {
        let began = self.now();
        until(|| (self.now() - began >= time).then_some(())).await;
    }

    /// Waits for the workload's topics, and returns the partitions of those that last.
    pub async fn partitions(&mut self) -> Vec<(PartitionId, Target)> {
        loop {
            let lasting = self.with(|port| {
                let ids = port.sim.lasting_partitions().into_iter();
                ids.map(|id| (id, port.sim.target(id))).collect::<Vec<_>>()
            });
            match lasting.await {
                none if none.is_empty() => self.rest(millis(200)).await,
                lasting => {
                    self.stage.partitions.replace(lasting.clone());
                    return lasting;
                }
            }
        }
    }

    /// One try. `None` if no answer came.
    pub async fn attempt<C>(
        &mut self,
        role: &Role,
        request: &C,
        version: i16,
    ) -> Option<C::Response>
    where
        C: Call + Clone + 'static,
    {
        self.pipeline(role, vec![request.clone()], version).await.pop()?
    }

    /// One try of each request, all sent on one connection before any is answered.
    pub async fn pipeline<C: Call + 'static>(
        &mut self,
        role: &Role,
        requests: Vec<C>,
        version: i16,
    ) -> Vec<Option<C::Response>> {
        let node = self.locate(role).await;
        let mut timeout = self.timeout;
        if let Some(lateness) = self.lateness {
            if self.connect(node).await.is_none() {
                return requests.iter().map(|_| None).collect();
            }
            if self.dice.chance(lateness) {
                self.stall(node).await;
                timeout = timeout.min(millis(10));
            }
        }
        let responses = self.call_all(node, requests, version, timeout).await;
        self.has_stragglers |= responses.iter().any(Option::is_none);
        responses
    }

    /// Sends requests, and gives their connection up without waiting for an answer.
    pub async fn abandon<C: Call + 'static>(
        &mut self,
        role: &Role,
        requests: Vec<C>,
        version: i16,
    ) {
        let node = self.locate(role).await;
        if self.connect(node).await.is_some() {
            if self.dice.chance(0.7) {
                self.stall(node).await;
            }
            self.call_all(node, requests, version, millis(1)).await;
        }
    }

    async fn stall(&mut self, node: NodeId) {
        let delay = self.dice.time(millis(20)..seconds(2));
        self.with(move |port| port.sim.stall_connection((port.id, node), delay)).await;
    }

    /// Retries as a stock client does. `code` finds the error in an answer.
    pub async fn insist<C: Call + Clone + 'static>(
        &mut self,
        role: &Role,
        request: &C,
        version: i16,
        code: impl Fn(&C::Response) -> i16,
    ) -> Result<C::Response, ErrorCode> {
        loop {
            let response = self.attempt(role, request, version).await;
            match response.map(|it| (ErrorCode::try_from_code(code(&it)), it)) {
                Some((None, response)) => return Ok(response),
                Some((Some(ErrorCode::ConcurrentTransactions), _)) => {}
                Some((Some(code), _)) if !code.is_retriable() => return Err(code),
                _ => self.doubt(role),
            }
            self.rest(millis(200)).await;
        }
    }

    /// Like a stock client, it stops believing anything of a broker whose connection has broken.
    async fn connect(&mut self, node: NodeId) -> Option<()> {
        if !self.with(move |port| port.sim.is_connected((port.id, node))).await {
            self.routes.retain(|_, believed| *believed != node);
            let hello = super::requests::hello(self.software);
            // A client that gives no name in version 0 would be taken for aiokafka.
            let version = if self.software.is_empty() { 2 } else { 3 };
            self.call(node, hello, version, self.timeout).await?;
        }
        Some(())
    }

    pub fn doubt(&mut self, role: &Role) {
        self.routes.remove(role);
    }

    async fn call<C: Call + 'static>(
        &self,
        node: NodeId,
        request: C,
        version: i16,
        timeout: Duration,
    ) -> Option<C::Response> {
        self.call_all(node, vec![request], version, timeout).await.pop()?
    }

    async fn call_all<C: Call + 'static>(
        &self,
        node: NodeId,
        requests: Vec<C>,
        version: i16,
        timeout: Duration,
    ) -> Vec<Option<C::Response>> {
        let (count, replies) = (requests.len(), &self.stage.replies);
        let send = move |port: &mut Port| {
            requests.iter().for_each(|it| _ = port.call_within(node, it, version, timeout));
        };
        self.with(send).await;
        until(|| (replies.borrow().len() == count).then_some(())).await;
        let mut replies = replies.take();
        replies.sort_by_key(|reply| reply.call);
        replies.iter().map(Reply::to::<C>).collect()
    }

    async fn locate(&mut self, role: &Role) -> NodeId {
        loop {
            let found = match (self.routes.get(role), role.clone()) {
                (Some(node), _) => return *node,
                (None, Role::GroupCoordinator(key)) => self.find_coordinator(0, key).await,
                (None, Role::TransactionCoordinator(key)) => self.find_coordinator(1, key).await,
                (None, Role::Broker(node)) => Some(node),
                (None, Role::Leader(id)) => self.with(move |port| port.sim.leader(id)).await,
            };
            match found {
                Some(node) => drop(self.routes.insert(role.clone(), node)),
                None => self.rest(millis(200)).await,
            }
        }
    }

    async fn find_coordinator(&mut self, key_type: i8, key: StrBytes) -> Option<NodeId> {
        let request = FindCoordinatorRequest::default().with_key_type(key_type).with_key(key);
        let node = self.with(|port| port.any_broker()).await;
        if self.lateness.is_some() {
            self.connect(node).await?;
        }
        NodeId::from_wire(*self.call(node, request, 3, self.timeout).await?.node_id)
    }
}
