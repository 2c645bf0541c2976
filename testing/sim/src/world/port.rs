//! Gives each client its turns, and its way to the brokers.

use std::time::Duration;

use hawser_model::{NodeId, PartitionId};
use hawser_protocol::kafka::client::Call;

use super::{CallId, ClientId, Reply, Sim};
use crate::agenda::seconds;

/// How long a client waits for an answer, unless it says otherwise.
const TIMEOUT: Duration = seconds(5);

pub trait Client {
    /// Acts of its own accord. Returns how long until it next does.
    fn tick(&mut self, port: &mut Port) -> Duration;

    fn receive(&mut self, port: &mut Port, reply: Reply);

    /// Says what it has yet to do, once the clients have been told to finish.
    fn is_done(&self, _sim: &Sim) -> Result<(), String> {
        Ok(())
    }
}

/// A client's way to the world, for one turn.
pub struct Port<'a> {
    pub sim: &'a mut Sim,
    pub id: ClientId,
}

#[derive(Default)]
pub struct Clients {
    /// A client is taken out for its turn.
    all: Vec<Option<Box<dyn Client>>>,
    pub finishing: bool,
    /// No script rests for long, and no client picks a dead or paused broker when any would do. So
    /// a long delay is the cluster's fault.
    pub(crate) in_a_hurry: bool,
    pub(crate) keys: Keys,
}

pub(crate) struct Keys {
    pub count: u64,
    /// Any topic may become compacted at any time, and then takes only records with keys.
    pub in_every_topic: bool,
}

impl Default for Keys {
    fn default() -> Self {
        Self { count: 200, in_every_topic: false }
    }
}

impl Port<'_> {
    pub fn call<C: Call>(&mut self, node: NodeId, request: &C, version: i16) -> CallId {
        self.call_within(node, request, version, TIMEOUT)
    }

    pub fn call_within<C: Call>(
        &mut self,
        node: NodeId,
        request: &C,
        version: i16,
        timeout: Duration,
    ) -> CallId {
        self.sim.call((self.id, node), request, version, timeout)
    }

    /// `None` unless the partition may be compacted. A few keys are common, and many are rare.
    pub fn draw_key(&mut self, id: PartitionId) -> Option<Vec<u8>> {
        let Keys { count, in_every_topic } = self.sim.clients.keys;
        let needs_key = in_every_topic || self.sim.checks.is_compacted(id);
        needs_key.then(|| self.sim.dice.size(1..=count).to_string().into_bytes())
    }

    /// Up or not, unless the clients are in a hurry.
    pub fn any_broker(&mut self) -> NodeId {
        loop {
            let node = self.sim.dice.pick(self.sim.setup.brokers()).expect("there is a broker");
            if !self.sim.clients.in_a_hurry || self.sim.is_awake(node) {
                return node;
            }
        }
    }

    /// The run is ending: begin nothing new, but see through what is begun.
    pub fn is_finishing(&self) -> bool {
        self.sim.clients.finishing
    }
}

impl Sim {
    pub fn add_client(&mut self, client: impl Client + 'static) -> ClientId {
        let id = ClientId(self.clients.all.len());
        self.clients.all.push(Some(Box::new(client)));
        self.after(Duration::ZERO, move |sim| sim.tick_client(id));
        id
    }

    /// Those of the workload's topics, which are never deleted.
    pub(crate) fn lasting_partitions(&self) -> Vec<PartitionId> {
        let topics = self.cluster().topics().filter(|topic| topic.name.starts_with("lasting"));
        topics.flat_map(|topic| topic.partitions().map(|(id, _)| id)).collect()
    }

    pub fn tell_clients_to_finish(&mut self) {
        self.clients.finishing = true;
    }

    pub fn clients_are_done(&self) -> Result<(), String> {
        self.clients.all.iter().flatten().try_for_each(|client| client.is_done(self))
    }

    fn tick_client(&mut self, id: ClientId) {
        let pause = self.take_turn(id, |client, port| client.tick(port));
        self.after(pause, move |sim| sim.tick_client(id));
    }

    pub(super) fn take_turn<T>(
        &mut self,
        id: ClientId,
        turn: impl FnOnce(&mut dyn Client, &mut Port) -> T,
    ) -> T {
        let mut client = self.clients.all[id.0].take().expect("turns do not nest");
        let outcome = turn(&mut *client, &mut Port { sim: self, id });
        self.clients.all[id.0] = Some(client);
        outcome
    }
}
