//! The I/O layer around a broker: feeds it events, and carries out its effects.

use std::collections::BTreeMap;

use hawser_broker::admission::Admission;
use hawser_broker::{Broker, Caller, Effect, Event};
use hawser_model::{Instant, NodeId, Nonce, Now};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromBroker;
use tracing::info;

use super::process::BrokerRole;
use super::{Bay, Count, Sim};
use crate::agenda::{micros, millis};

impl Sim {
    pub(super) fn start_broker(&mut self, id: NodeId) {
        let config = self.setup.broker_config(id, Nonce::new(self.dice.seed()));
        let clients = self.setup.clients;
        self.process(id).broker = Some(BrokerRole {
            tiering: hawser_tiering::Tiering::new(self.setup.tiering, config.boot),
            machine: Broker::new(config, self.clocks(id)),
            admission: Admission::new(clients.memory_bytes, clients.write_queue_time),
            inbox: Vec::new(),
            ready: false,
            exited: false,
            is_given_up: false,
            disks: BTreeMap::new(),
            claimed: Vec::new(),
            openings: 0,
        });
        let meter = self.meter.clone();
        self.broker(id).machine.employ(meter);
        for bay in self.bays(id).filter(|bay| matches!(bay, Bay::Data(..))) {
            self.open_disk(bay);
        }
    }

    pub(super) fn step_broker(&mut self, node: NodeId, now: Now) -> Option<Instant> {
        let meter = self.meter.clone();
        let role = self.process(node).broker.as_mut().filter(|role| !role.exited)?;
        let mut effects = Vec::new();
        let step = || role.machine.step(now, role.inbox.drain(..), &mut effects);
        let deadline = meter.allocations(Count::BrokerAllocations, step);
        let process = self.nodes[&node].process.as_ref();
        self.checks.leaders_reached(process?.broker.as_ref()?.machine.led_ends());
        for effect in effects {
            self.carry_out(node, effect);
        }
        self.broker_if_running(node)?;
        Some(self.admit_waiting(node).map_or(deadline, |due| due.min(deadline)))
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Respond { id, response } => self.respond(node, id, response),
            Effect::Close(connection) => self.hang_up_after_answers(connection),
            Effect::Probe { id, caller: Caller::Kafka(request), proof } => {
                self.probe(node, id, request, proof)
            }
            Effect::Probe { .. } => unreachable!("the simulated operator has no connection"),
            Effect::Answer { id, reply } => self.hear_answer(id, reply),
            Effect::Send { to, mut message } => {
                if let Message::ToController(FromBroker::Heartbeat(heartbeat)) = &mut message {
                    let now = self.clocks(node).instant;
                    heartbeat.writes_held_for = self.broker(node).admission.writes_held_for(now);
                }
                self.send_message(node, to, message)
            }
            Effect::Locate { node: peer, .. } => {
                self.process(node).located.insert(peer);
            }
            Effect::Controllers(controllers) => {
                self.process(node).located.extend(controllers.iter().map(|it| it.id));
            }
            Effect::Disk { slot, command } => self.submit(node, slot, command),
            Effect::Tier { id, command } => self.submit_to_tier(node, id, command),
            Effect::Chore { id, chore } => {
                let (life, took) = (self.life_of(node), self.dice.time(micros(50)..millis(5)));
                self.after(took, move |sim| {
                    sim.run_in_process(node, life, move |sim| {
                        sim.tell_broker(node, Event::ChoreDone { id, result: chore.run() })
                    })
                })
            }
            Effect::Intakes(topics) => assert!(topics.is_empty(), "no simulated topic has one"),
            Effect::Limit(_) => unreachable!("no simulated client sets a quota"),
            Effect::Age { .. } => unreachable!("nobody watches the lag"),
            Effect::Mirrors(_) | Effect::MirrorAnswer { .. } => unreachable!("there is no mirror"),
            Effect::AwaitsOperator => {}
            Effect::Ready => {
                info!("ready");
                let was_ready = std::mem::replace(&mut self.broker(node).ready, true);
                assert!(!was_ready, "a broker became ready twice");
            }
            Effect::Exit(result) => {
                let was_removed = self.checks.was_removed(node);
                let memory = self.broker(node).machine.cluster().position;
                assert!(
                    result.is_ok()
                        || was_removed
                        || self.broker(node).is_given_up
                        || self.checks.is_abandoned(memory)
                        || self.has_a_disk_of_another_cluster(node),
                    "a broker gave up: {result:?}"
                );
                self.coverage().count("node: stopped cleanly");
                self.broker(node).exited = true;
                self.finish_stopping(node);
            }
        }
    }
}
