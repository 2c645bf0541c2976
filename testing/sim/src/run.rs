//! One random run: a workload, a storm, and then the proof that the cluster came through.

mod sharing;
mod siege;
mod tiered;

use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::ControllerState;
use tracing::info;

use crate::agenda::{millis, seconds};
use crate::clients::{self, Admin, Claim, Consumer, Operator, Prober, Producer, QuorumOperator};
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::faults::Storm;
use crate::plan::{Plan, Workload};
use crate::world::{Keys, Sim, audit};
use crate::{overdue, ruin};

/// How long each stage of recovery may take once faults have stopped, beyond what it would take to
/// copy all that was written, one batch at a time.
const RECOVERY_BOUND: Duration = seconds(90);
const LONGEST_AWAITED_RETENTION: Duration = seconds(10);
/// Stamps may be five seconds ahead after an outage, and each step of an expiry takes up to one.
const MOST_EXPIRY_DELAY: Duration = seconds(10);

/// One seed in this many goes on to a [`ruin`] of a second cluster.
const RUIN_ONE_IN: u64 = 4;
/// And one in this many to a [`siege`].
const SIEGE_ONE_IN: u64 = 16;
/// And one in this many to a run with [`tiered`] topics.
const TIERED_ONE_IN: u64 = 6;
/// And one in this many to a run with [`sharing`] consumers.
const SHARING_ONE_IN: u64 = 12;

/// From this seed on, no controller is spared.
const FIRST_RECKLESS_SEED: u64 = 1_000_000_000_000_000;
/// From this seed on, and from as far beyond the first reckless one, there is only the tiered run.
const FIRST_TIERED_SEED: u64 = 900_000_000_000_000;
/// From this one until then, there is only the run with share groups.
const FIRST_SHARING_SEED: u64 = 800_000_000_000_000;

pub struct Outcome {
    pub trace: u64,
    pub coverage: Coverage,
    pub simulated: Duration,
}

impl Outcome {
    fn of(sim: Sim) -> Self {
        Self { trace: sim.trace(), simulated: sim.now(), coverage: sim.checks.coverage }
    }

    fn add(&mut self, second: &Sim) {
        self.trace ^= second.trace();
        self.simulated += second.now();
        self.coverage.add_to_this_run(&second.checks.coverage);
    }
}

/// Panics if a promise is broken.
pub fn run(seed: u64) -> Outcome {
    if seed % FIRST_RECKLESS_SEED >= FIRST_TIERED_SEED {
        return Outcome::of(play_tiered(seed));
    } else if seed % FIRST_RECKLESS_SEED >= FIRST_SHARING_SEED {
        return Outcome::of(play_sharing(seed));
    }
    let mut dice = Dice::new(seed);
    let plan = Plan::draw(&mut dice, seed >= FIRST_RECKLESS_SEED);
    let mut outcome = Outcome::of(play(plan, dice));
    if seed.is_multiple_of(RUIN_ONE_IN) {
        info!("a new cluster is ruined");
        outcome.add(&ruin::run(Dice::new(!seed)));
    }
    if seed % SIEGE_ONE_IN == 2 {
        info!("a new cluster is besieged");
        outcome.add(&siege::run(Dice::new(!seed)));
    }
    if seed % TIERED_ONE_IN == 1 {
        info!("a new cluster has tiered topics");
        outcome.add(&play_tiered(seed));
    }
    if seed % SHARING_ONE_IN == 3 {
        info!("a new cluster has share groups");
        outcome.add(&play_sharing(seed));
    }
    outcome
}

fn play_sharing(seed: u64) -> Sim {
    let mut dice = Dice::new(!seed);
    let mut plan = Plan::draw(&mut dice, seed >= FIRST_RECKLESS_SEED);
    if dice.chance(0.2) {
        tiered::make_tiered(&mut plan, &mut dice);
    }
    sharing::allow(&mut plan, &mut dice);
    play(plan, dice)
}

fn play_tiered(seed: u64) -> Sim {
    let mut dice = Dice::new(!seed);
    let mut plan = Plan::draw(&mut dice, seed >= FIRST_RECKLESS_SEED);
    tiered::make_tiered(&mut plan, &mut dice);
    play(plan, dice)
}

fn play(plan: Plan, dice: Dice) -> Sim {
    info!("{plan:?}");
    let mut sim = Sim::new(plan.setup, dice);
    add_clients(&mut sim, plan.workload.clone());
    if sim.setup.broker.has_object_store {
        let switches = sim.dice.chance(0.2);
        sim.add_client(tiered::Meddler { switches });
    }
    let shares = plan.workload.has_share_groups.then(|| sharing::begin(&mut sim, &plan.workload));
    // Mostly the storm meets a working cluster, but sometimes one that has not yet formed.
    if sim.dice.chance(0.9) {
        sim.run_at_most(RECOVERY_BOUND, |sim| {
            sim.checks.coverage.times("log: batch committed") > 0
        });
    }
    let mut storm = Storm::rage(&mut sim, plan.forecast, plan.storm);

    sim.tell_clients_to_finish();
    let calm_since = sim.now();
    recover(&mut sim, &mut storm, |sim| audit::is_settled(sim).and(sim.clients_are_done()));
    sim.write_to_every_partition();
    recover(&mut sim, &mut storm, |sim| {
        audit::is_settled(sim)?;
        sim.clients_are_done()?;
        voters_are_settled(sim)?;
        has_all_its_replicas(sim, &plan.workload)?;
        answers_are_in(sim, calm_since)?;
        audit::replicas_agree(sim)?;
        sim.checks.bucket_agrees()?;
        sim.checks.transactions_are_over()
    });
    shares.into_iter().for_each(|groups| sharing::conclude(&mut sim, &mut storm, &groups));
    see_records_expire(&mut sim, &mut storm);
    overdue::see_everything_else_expire(&mut sim, &mut storm, plan.workload.committers);
    sim
}

fn add_clients(sim: &mut Sim, workload: Workload) {
    let Workload { churns_topics, reconfigures_topics, .. } = workload;
    sim.clients.keys = Keys { count: workload.keys, in_every_topic: reconfigures_topics };
    if sim.dice.chance(0.3) {
        let forgetful = clients::forgetful_producer(&mut sim.dice);
        sim.add_client(forgetful);
    }
    if workload.recreates_a_topic {
        let resequencer = clients::resequencer(&workload.topics[0], &mut sim.dice);
        sim.add_client(resequencer);
    }
    sim.add_client(Admin::new(workload.topics, churns_topics, reconfigures_topics));
    for number in 0..workload.idempotent_producers + workload.plain_producers {
        let idempotent = number < workload.idempotent_producers;
        let producer = Producer::new(idempotent, workload.producer_pause, &mut sim.dice);
        sim.add_client(producer);
    }
    for _ in 0..workload.consumers {
        let consumer = Consumer::new(&mut sim.dice);
        sim.add_client(consumer);
    }
    add_coordinated_clients(sim, workload.transactional_ids, workload.group_members);
    for number in 0..workload.committers {
        let committer = clients::committer(&format!("offsets-{number}"), &mut sim.dice);
        sim.add_client(committer);
    }
    sim.add_client(Prober::new(workload.deletes_records));
    if workload.sends_oversized_input {
        let oversizer = clients::oversizer(&mut sim.dice);
        sim.add_client(oversizer);
    }
    if sim.setup.spare_controllers > 0 {
        let (pause, removes_founders) = (workload.voter_change_pause, workload.removes_founders);
        sim.add_client(QuorumOperator { pause, removes_founders });
    }
    if let Some(pause) = workload.operator_pause {
        sim.add_client(Operator::new(pause, workload.resizes));
    }
}

fn add_coordinated_clients(sim: &mut Sim, transactional_ids: u32, group_members: [u32; 2]) {
    let (dice, mut scripts) = (&mut sim.dice, Vec::new());
    for name in (0..transactional_ids).map(|number| format!("truck-{number}")) {
        let claims: &[Claim] =
            if dice.chance(0.5) { &[Claim::Sole] } else { &[Claim::Shared, Claim::Rival] };
        scripts.extend(claims.iter().map(|claim| clients::transactor(&name, *claim, dice)));
        scripts.push(clients::committed_reader(dice));
    }
    for (group, members) in ["classic", "consumer"].into_iter().zip(group_members) {
        scripts.extend((0..members).map(|_| clients::member(group, group == "classic", dice)));
        let watched = sim.setup.brokers().filter(|_| members > 0);
        scripts.extend(watched.map(|broker| clients::onlooker(group, broker, dice)));
    }
    for script in scripts {
        sim.add_client(script);
    }
}

fn recover(sim: &mut Sim, storm: &mut Storm, goal: impl Fn(&mut Sim) -> Result<(), String>) {
    let (began, mut pause) = (sim.now(), millis(250));
    let (wire, disk) = (sim.setup.wire_time.end, sim.setup.disk_time.end);
    let batches = sim.checks.coverage.times("log: batch committed") as u32;
    // With a tiny cache, each batch from the object store takes several requests.
    let store = sim.object_store.latency.end * 4 * u32::from(sim.setup.broker.has_object_store);
    let bound = RECOVERY_BOUND + (wire + disk + store) * 2 * batches;
    loop {
        sim.run_for(pause);
        storm.mend(sim);
        let Err(lack) = goal(sim).and_then(|()| storm.are_controllers_back(sim)) else { return };
        info!("waiting, since {lack}");
        assert!(sim.now() - began < bound, "the cluster did not recover: {lack}");
        // The operator takes at most one step of a runbook for each look.
        pause = (pause + pause / 4).min(seconds(5));
    }
}

/// Keeping everything would pass every other check.
fn see_records_expire(sim: &mut Sim, storm: &mut Storm) {
    let (mut began, mut due) = (sim.now(), sim.checks.due_within(LONGEST_AWAITED_RETENTION));
    while !due.is_empty() {
        sim.run_for(millis(500));
        storm.mend(sim);
        // Clocks that are behind keep records for longer, and one may still jump after the storm.
        for node in Vec::from_iter(sim.checks.time.nodes_with_wrong_clocks()) {
            sim.skew_clock(node, 0);
            began = sim.now();
        }
        due.retain(|&(id, retention, end)| {
            let start = sim.cluster().partition(id).map_or(end, |it| it.start.offset);
            let leap = sim.checks.leap_after_a_disaster().min(began);
            let awaited = start.min(hawser_model::Offset::new(end.get().saturating_sub(1)));
            let afresh = sim.checks.aged_afresh_at(id, awaited).unwrap_or_default();
            let delay = MOST_EXPIRY_DELAY + leap + afresh.saturating_sub(began).min(retention);
            let is_in_time = sim.now() - began <= retention + delay;
            assert!(is_in_time, "{id} still starts at {start}, and all before {end} is overdue");
            sim.coverage().count_if(start >= end, "retention: all that was due went in time");
            start < end
        });
    }
}

fn has_all_its_replicas(sim: &Sim, workload: &Workload) -> Result<(), String> {
    let was_resized = workload.resizes && workload.operator_pause.is_some();
    for plan in workload.topics.iter().filter(|_| !was_resized) {
        let topic = sim.cluster().topic_named(&plan.name).expect("the topic lasts");
        if let Some((id, _)) =
            topic.partitions().find(|(_, it)| it.replicas.len() != plan.replicas as usize)
        {
            return Err(format!("{id} no longer has {} replicas", plan.replicas));
        }
    }
    Ok(())
}

/// A controller whose disk is dead for good can never finish joining.
fn voters_are_settled(sim: &Sim) -> Result<(), String> {
    let mut listed = sim.cluster().controllers().iter();
    let stuck =
        listed.find(|it| it.state != ControllerState::Voter && sim.runs_a_controller(it.id));
    stuck.map_or(Ok(()), |controller| Err(format!("{controller:?} is still changing")))
}

fn answers_are_in(sim: &Sim, before: Duration) -> Result<(), String> {
    let unanswered: Vec<(NodeId, _)> = sim.unanswered_since(before);
    unanswered.first().map_or(Ok(()), |request| Err(format!("{request:?} has no answer")))
}
