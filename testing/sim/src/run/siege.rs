//! A random run in which a fault never ends, on disks that have a size and a bandwidth.
//!
//! One broker, and sometimes one controller, gets a [`LastingFault`]. Faults that pass strike the
//! other nodes, while a producer of large batches loads the disks, and often fills them.
//!
//! # Invariant
//!
//! With the lasting faults still in place, a deletion frees the disks, every partition takes a write,
//! replicas move, and all clients finish their reads, offset commits and transactions. None of these
//! may take longer than [`LONGEST_STALL`]. An operator helps only a partition for which no running process can vouch,
//! or whose cut-off leader alone has a batch that may have been acknowledged.

use std::time::Duration;

use hawser_model::metadata::{Broker, Replica};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::admin::{Operation, Place, Request};
use tracing::info;

use super::{add_clients, recover};
use crate::agenda::{millis, seconds};
use crate::checks::describe;
use crate::clients::{self, TopicPlan};
use crate::dice::Dice;
use crate::faults::{Fault, LastingFault, Storm};
use crate::plan::Plan;
use crate::story::Parcel;
use crate::world::{Bay, Sim, audit};

const LONGEST_STALL: Duration = seconds(30);
/// No passing fault lasts more than twice this.
const LONGEST_FAULT: Duration = seconds(3);
const KIB: u64 = 1 << 10;
const DISK_BYTES: u64 = 8 << 20;

pub fn run(mut dice: Dice) -> Sim {
    let Plan { setup, workload, forecast, storm } = draw_plan(&mut dice);
    let mut sim = Sim::new(setup, dice);
    limit_disks(&mut sim);
    sim.run_until_settled();
    add_clients(&mut sim, workload);
    sim.run_until(|sim| sim.checks.coverage.times("log: batch committed") > 0);
    let freight = add_freight(&mut sim);
    add_rack_readers(&mut sim);

    let besieged = besiege(&mut sim);
    let mut storm = Storm::rage_around(&besieged, &mut sim, forecast, storm);
    sim.run_for(LONGEST_FAULT * 2);
    sim.run_until(|sim| sim.nodes().all(|it| sim.is_running(it) || besieged.contains(&it)));
    let siege = Siege { broker: besieged[0] };
    siege.demand_progress(&mut sim, freight);
    sim.coverage().count("siege: everything went on");

    info!("the siege is lifted");
    sim.clear_all();
    sim.tell_clients_to_finish();
    recover(&mut sim, &mut storm, |sim| audit::is_settled(sim));
    recover(&mut sim, &mut storm, |sim| {
        audit::is_settled(sim)?;
        audit::replicas_agree(sim)
    });
    sim
}

/// A usual plan, less whatever would rightly stall: too few replicas or controllers to spare one,
/// and topics that outgrow the disks.
fn draw_plan(dice: &mut Dice) -> Plan {
    let mut plan = Plan::draw(dice, false);
    let Plan { setup, workload, forecast, storm } = &mut plan;
    setup.controllers = setup.controllers.max(3);
    setup.spare_controllers = 0;
    setup.storage.journal_file_bytes = dice.size(32 * KIB..=DISK_BYTES / 64);
    for topic in &mut workload.topics {
        let fixed = [
            ("min.insync.replicas", "2".to_owned()),
            ("cleanup.policy", dice.one_of(["delete", "compact,delete"]).to_owned()),
            ("retention.bytes", dice.size(20 * KIB..=200 * KIB).to_string()),
        ];
        topic.replicas = 3;
        topic.settings.retain(|(name, _)| fixed.iter().all(|(other, _)| name != other));
        topic.settings.extend(fixed);
    }
    workload.producer_pause = workload.producer_pause.max(millis(150));
    workload.transactional_ids = dice.number(1..=2);
    workload.group_members[dice.number(0..=1)] = dice.number(1..=2);
    (workload.operator_pause, workload.reconfigures_topics) = (None, false);
    workload.sends_oversized_input = false;
    forecast.faults.retain(|fault| Fault::PASSING.contains(fault));
    forecast.longest = LONGEST_FAULT;
    *storm /= 2;
    info!("{plan:?}");
    plan
}

fn limit_disks(sim: &mut Sim) {
    let usual = sim.dice.size(2 << 20..=64 << 20);
    for bay in data_bays(sim) {
        let bytes_per_second = sim.dice.number(usual / 2..=usual);
        info!("{bay:?} transfers {bytes_per_second} bytes a second");
        sim.drive(bay).bytes_per_second = Some(bytes_per_second);
        sim.drive(bay).files.set_capacity(Some(DISK_BYTES));
    }
}

fn data_bays(sim: &Sim) -> Vec<Bay> {
    sim.nodes().flat_map(|it| sim.bays(it)).filter(|it| matches!(it, Bay::Data(..))).collect()
}

/// A partition that keeps all of its large batches.
fn add_freight(sim: &mut Sim) -> PartitionId {
    let mut brokers = sim.dice.shuffled(sim.setup.brokers());
    brokers.truncate(3);
    let plan = TopicPlan { name: "freight".to_owned(), brokers, ..TopicPlan::default() };
    sim.request(plan.brokers[0], &plan.request(), 7).expect("an answer");
    sim.run_until(|sim| sim.cluster().topic_named(&plan.name).is_some());
    let topic = sim.cluster().topic_named(&plan.name).expect("it was just there").id;
    let id = PartitionId { topic, index: 0 };
    let largest_bytes = sim.dice.size(32 * KIB..=512 * KIB);
    let total_bytes = sim.dice.one_of([DISK_BYTES / 8, DISK_BYTES * 2]);
    let hauler = clients::hauler(id, largest_bytes, total_bytes, &mut sim.dice);
    sim.add_client(hauler);
    id
}

fn add_rack_readers(sim: &mut Sim) {
    for rack in 0..sim.setup.racks {
        let id = sim.dice.pick(sim.lasting_partitions()).expect("a batch has been committed");
        let reader = clients::rack_reader(id, format!("rack-{rack}"), &mut sim.dice);
        sim.add_client(reader);
    }
}

/// Returns the nodes that it struck, the broker first.
fn besiege(sim: &mut Sim) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(sim.dice.pick(sim.setup.brokers()));
    if !sim.setup.combined && sim.dice.chance(0.3) {
        nodes.extend(sim.dice.pick(sim.setup.controllers()));
    }
    for &node in &nodes {
        let pause = sim.dice.time(millis(10)..seconds(4));
        sim.run_for(pause);
        LastingFault::draw(sim, node).strike(sim, node);
    }
    nodes
}

fn takes_a_write(sim: &mut Sim, id: PartitionId) -> bool {
    let value = format!("{id} at {:?}", sim.now());
    let batch = Builder::new().record(sim.true_wall_time(), Some(b"0"), Some(value.as_bytes()));
    let parcel = Parcel::of(id, batch.finish());
    let Some(leader) = sim.leader(id) else { return false };
    let pending = sim.send(leader, &parcel);
    sim.run_at_most(seconds(3), |_| pending.is_answered()) && sim.receipt(&pending).is_ok()
}

struct Siege {
    broker: NodeId,
}

impl Siege {
    fn demand_progress(&self, sim: &mut Sim, freight: PartitionId) {
        self.demand(sim, "deletion", |sim| self.delete(sim, freight));
        let partitions = sim.lasting_partitions();
        let mut unwritten = partitions.clone();
        self.demand(sim, "write", |sim| {
            unwritten.retain(|&id| !takes_a_write(sim, id));
            let Some(&id) = unwritten.first() else { return Ok(()) };
            Err(format!("{id} is {}", describe(sim.partition(id))))
        });
        let moved = sim.dice.pick(partitions.clone()).expect("there is a partition");
        self.demand_move(sim, moved);
        sim.tell_clients_to_finish();
        sim.clients.in_a_hurry = true;
        self.demand(sim, "end of the clients' work", |sim| {
            sim.clients_are_done()?;
            sim.checks.transactions_are_over()
        })
    }

    fn demand(
        &self,
        sim: &mut Sim,
        what: &str,
        mut attempt: impl FnMut(&mut Sim) -> Result<(), String>,
    ) {
        info!("demand: {what}");
        let began = sim.now();
        while let Err(lack) = attempt(sim) {
            assert!(
                sim.now() - began <= LONGEST_STALL,
                "no {what} in {LONGEST_STALL:?} of a siege: {lack}"
            );
            self.resume_if_awaited(sim);
            if sim.now() - began >= LONGEST_STALL / 6 {
                self.mend_links_while_awaited(sim);
            }
            sim.run_for(millis(500));
        }
        sim.mend_only(self.broker, []);
    }

    fn resume_if_awaited(&self, sim: &mut Sim) {
        let is_besieged = |it: &Replica| it.node == self.broker;
        let mut partitions = sim.cluster().partitions();
        let is_awaited = partitions.any(|(_, it)| sim.checks.may_need_an_operator(it, is_besieged));
        drop(partitions);
        let causes = sim.status().into_iter().flat_map(|it| it.offline_causes);
        let advised =
            causes.filter_map(|it| it.resume).find(|it| it.without == [self.broker].into());
        if let Some(resume) = advised.filter(|_| is_awaited) {
            sim.coverage().count("siege: resumed without the besieged holder");
            self.ask(
                sim,
                Request::Operate { operations: vec![Operation::Resume(resume)], dry_run: false },
            );
        }
    }

    /// Only the leader's links to the holders and the active controller, and only until the batch is copied.
    fn mend_links_while_awaited(&self, sim: &mut Sim) {
        let is_said =
            sim.status().is_some_and(|it| it.totals.under_min_isr + it.totals.offline > 0);
        let is_awaited = |id| is_said && sim.checks.is_irreplaceable(id, self.broker);
        let awaited = sim.cluster().partitions().filter(|it| is_awaited(it.0));
        let needed = awaited
            .flat_map(|(_, it)| it.holders().map(|it| it.node).chain(sim.active_controller()));
        let needed = Vec::from_iter(needed);
        let event = "siege: mended the links of the only holder with a batch";
        sim.coverage().count_if(!needed.is_empty(), event);
        sim.mend_only(self.broker, needed);
    }

    fn others(&self, sim: &Sim) -> Vec<NodeId> {
        sim.setup.brokers().filter(|it| *it != self.broker).collect()
    }

    fn ask(&self, sim: &mut Sim, request: Request) {
        let node = sim.dice.pick(self.others(sim)).expect("there are three brokers");
        sim.ask(node, request);
    }

    fn delete(&self, sim: &mut Sim, id: PartitionId) -> Result<(), String> {
        if sim.cluster().partition(id).is_some() {
            self.ask(sim, Request::DeleteTopics(vec![id.topic]));
            return Err(format!("{id} is still there"));
        }
        let mut bays = data_bays(sim).into_iter().filter(|it| it.node() != self.broker);
        let crowded = bays.find(|&it| sim.drive(it).files.used_bytes() > DISK_BYTES * 7 / 8);
        crowded.map_or(Ok(()), |bay| Err(format!("{bay:?} is still nearly full")))
    }

    /// Away from the besieged broker if there are brokers enough, and otherwise to another disk.
    fn demand_move(&self, sim: &mut Sim, partition: PartitionId) {
        // No move ends on a disk that the storm has left marked as slow, until its probation is over.
        sim.run_at_most(2 * LONGEST_STALL, |sim| {
            let others = sim.cluster().brokers().filter(|it| it.id != self.broker);
            others.flat_map(|it| it.disks.values()).all(|it| !it.is_slow)
        });
        let mut brokers = self.others(sim);
        brokers = sim.dice.shuffled(brokers);
        brokers.retain(|&it| sim.cluster().broker(it).is_some_and(Broker::is_up));
        brokers.truncate(3);
        let disks = sim.cluster().broker(brokers[0]).expect("it is up").disks.clone();
        let to = Place {
            broker: brokers[0],
            disk: sim.dice.pick(disks.into_keys()).expect("it has one"),
        };
        // A move that the controller has begun may wait for the besieged broker.
        let mut next_cancel = sim.now() + LONGEST_STALL / 6;
        self.demand(sim, "move", |sim| {
            let now = sim.partition(partition);
            let is_new = |id| now.moving.as_ref().is_some_and(|it| !it.original.contains(id));
            let is_elsewhere = |it: &Replica| !brokers.contains(&it.node);
            let is_held_up = now.replicas.iter().any(|it| is_elsewhere(it) && is_new(&it.id));
            let operation = if is_held_up && sim.now() >= next_cancel {
                next_cancel += LONGEST_STALL / 3;
                Operation::Cancel(partition)
            } else if brokers.len() == 3 && now.replicas.iter().any(is_elsewhere) {
                let brokers = brokers.clone();
                Operation::Reassign { partition, brokers, may_change_replication_factor: false }
            } else if brokers.len() < 3
                && now.replicas.iter().any(|it| it.node == to.broker && it.disk != to.disk)
            {
                Operation::MoveToDisk { partition, to }
            } else {
                return Ok(());
            };
            let lack = format!("{partition} is {}", describe(now));
            self.ask(sim, Request::Operate { operations: vec![operation], dry_run: false });
            Err(lack)
        })
    }
}
