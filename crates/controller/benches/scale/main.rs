//! What the controller's own work costs as the cluster grows: `cargo bench -p hawser-controller`.
//!
//! Brokers have 12 disks and 600 replicas each, unless two arguments give the numbers of brokers and of
//! partitions. Sending, and encoding for the wire, are not
//! counted.

mod rig;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::NodeId;
use hawser_model::metadata::Partition;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    Edit, Layout, NewTopic, Operation, Rejection, Reply, Request, SettingsChange,
};

use crate::rig::{Cost, Rig};

const PARTITIONS_PER_BROKER: u32 = 200;
const PARTITIONS_PER_TOPIC: u32 = 1000;
const SECOND: Duration = Duration::from_secs(1);
const GRACE: Duration = Duration::from_secs(10);

fn main() {
    // For a profiler, one size can be named.
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    if let Some(brokers) = numbers.next() {
        let partitions = numbers.next().unwrap_or(brokers * PARTITIONS_PER_BROKER);
        costs(brokers, partitions);
        return balancing(brokers, partitions);
    }
    [150, 500, 1000].into_iter().for_each(|it| costs(it, it * PARTITIONS_PER_BROKER));
    balancing(150, 120_000);
    [Settings::default().copyset_peers, 0].into_iter().for_each(placement);
}

fn costs(brokers: u32, partitions: u32) {
    println!("\n{brokers} brokers, {partitions} partitions");
    println!("{:<38}{:>10}{:>18}{:>20}", "", "CPU, ms", "longest step, ms", "to each broker, KB");
    let settings = Settings { repair_grace: GRACE, auto_balance: false, ..Settings::default() };
    let mut rig = Rig::new(brokers, settings);
    let rig = &mut rig;
    measure(rig, "register, 2 s", |rig| rig.run_for(2 * SECOND));
    measure(rig, "idle, 1 s", |rig| rig.run_for(SECOND));
    let idle = rig.cost.cpu;
    measure(rig, "create all partitions", |rig| create(rig, partitions));
    let seconds = rig.cost.elapsed.as_secs_f64();
    let what = format!("  of which idling, {seconds:.1} s");
    println!("{what:<38}{:>10.1}", idle.as_secs_f64() * seconds * 1e3);
    rig.start_reporting();
    rig.run_for(2 * SECOND);
    measure(rig, "every replica growing, 2 s", |rig| rig.run_for(2 * SECOND));
    measure(rig, "change the default retention", |rig| set(rig, "log.retention.ms", "86400000"));
    measure(rig, "change the default min ISR", |rig| set(rig, "min.insync.replicas", "1"));
    set(rig, "min.insync.replicas", "2");
    measure(rig, "a broker dies", |rig| kill(rig, 1..2));
    measure(rig, "up to 14 more of its rack die", |rig| {
        kill(rig, (11..=brokers.min(141)).step_by(10))
    });
    measure(rig, "status", |rig| drop(rig.ask(Request::Status)));
    rig.catching_up = false;
    rig.run_for(GRACE);
    measure(rig, "their repairs wait their turn, 2 s", |rig| rig.run_for(2 * SECOND));
    let drain = Operation::Drain { broker: NodeId::new(2), disk: None };
    measure(rig, "plan a drain", |rig| operate(rig, drain));
    rig.running.extend((1..=10).map(|new| NodeId::new(brokers + new)));
    rig.run_for(SECOND);
    measure(rig, "plan a rebalance onto 10 new brokers", |rig| operate(rig, Operation::Rebalance));
    rig.free_bytes /= 10;
    rig.run_for(SECOND);
    measure(rig, "the same with every disk nearly full", |rig| operate(rig, Operation::Rebalance));
    measure(rig, "restart and take over, 2 s", |rig| {
        rig.restart();
        rig.run_for(2 * SECOND);
    });
    kill(rig, 1..=brokers * 9 / 10);
    measure(rig, "status with most partitions offline", |rig| drop(rig.ask(Request::Status)));
    let snapshot = hawser_format::encode(rig.cluster(), rig.cluster().feature_level());
    println!("a snapshot is {} KB", snapshot.len() / 1000);
}

/// The rows include the reports of all replicas, every second.
fn balancing(brokers: u32, partitions: u32) {
    println!("\nbalancing {brokers} brokers, {partitions} partitions");
    let rig = &mut Rig::new(brokers, Settings { auto_balance: false, ..Settings::default() });
    rig.run_for(2 * SECOND);
    create(rig, partitions);
    rig.start_reporting();
    rig.run_for(50 * SECOND);
    measure(rig, "reports alone, 20 s", |rig| rig.run_for(20 * SECOND));
    measure(rig, "the busiest, for `hawser top`", Rig::ask_for_busiest);
    measure(rig, "plan a rebalance", |rig| operate(rig, Operation::Rebalance));
    set(rig, "controller.auto_balance", "true");
    measure(rig, "balance unasked, 60 s", |rig| rig.run_for(60 * SECOND));
    measure(rig, "look again, 60 s", |rig| rig.run_for(60 * SECOND));
    rig.running.extend((1..=10).map(|new| NodeId::new(brokers + new)));
    rig.run_for(SECOND);
    measure(rig, "plan for 10 new brokers", |rig| operate(rig, Operation::Rebalance));
    measure(rig, "fill them unasked, 180 s", |rig| rig.run_for(180 * SECOND));
    for (what, only_leaders) in [("replicas", false), ("leaders", true)] {
        let counts = tally(rig, only_leaders);
        let new = (1..=10).map(|it| counts.get(&NodeId::new(brokers + it)).copied().unwrap_or(0));
        println!(
            "  {what} {}, on the new brokers {}",
            spread(counts.values().copied()),
            spread(new)
        );
    }
}

fn measure(rig: &mut Rig, what: &str, work: impl FnOnce(&mut Rig)) {
    rig.cost = Cost::default();
    work(rig);
    let Cost { cpu, longest_step, bytes_to_each_broker, .. } = rig.cost;
    let [cpu, longest] = [cpu, longest_step].map(|time| time.as_secs_f64() * 1e3);
    println!("{what:<38}{cpu:>10.1}{longest:>18.1}{:>20}", bytes_to_each_broker / 1000);
}

fn create(rig: &mut Rig, partitions: u32) {
    for topic in 0..partitions / PARTITIONS_PER_TOPIC {
        let layout = Layout::Counts { partitions: Some(PARTITIONS_PER_TOPIC), replicas: None };
        let topic = NewTopic { name: format!("scans-{topic}"), layout, settings: BTreeMap::new() };
        rig.ask(Request::CreateTopics { topics: vec![topic], validate_only: false });
    }
}

fn kill(rig: &mut Rig, brokers: impl Iterator<Item = u32>) {
    brokers.for_each(|id| rig.kill(NodeId::new(id)));
    run_until_quiet(rig);
}

fn set(rig: &mut Rig, name: &str, value: &str) {
    let edits = vec![(name.to_owned(), Edit::Set(value.to_owned()))];
    let changes = vec![SettingsChange { edits, ..Default::default() }];
    rig.ask(Request::AlterSettings { changes, validate_only: false });
    run_until_quiet(rig);
}

fn run_until_quiet(rig: &mut Rig) {
    let mut position = 0;
    while std::mem::replace(&mut position, rig.run_steps(20)) != position {}
}

fn operate(rig: &mut Rig, operation: Operation) {
    let request = Request::Operate { operations: vec![operation], dry_run: true };
    let is_planning = |it: &Rejection| it.code == ErrorCode::CoordinatorLoadInProgress.code();
    while matches!(rig.ask(request.clone()), Reply::Plans(plans) if plans[0].as_ref().is_err_and(is_planning))
    {
        rig.run_steps(10);
    }
}

/// What bounding the copysets buys and costs, with 150 brokers and 20,000 partitions.
fn placement(copyset_peers: u32) {
    let mut rig =
        Rig::new(150, Settings { copyset_peers, repair_grace: GRACE, ..Settings::default() });
    rig.run_for(2 * SECOND);
    create(&mut rig, 20_000);
    rig.start_reporting();
    let brokers = |it: &Partition| it.replicas.iter().map(|it| it.node).collect::<BTreeSet<_>>();
    let sets: BTreeSet<_> = rig.cluster().partitions().map(|(_, it)| brokers(it)).collect();
    let peers = |id| sets.iter().filter(|set| set.contains(id)).flatten().collect::<BTreeSet<_>>();
    println!("\ncopyset_peers = {copyset_peers}: {} distinct sets of brokers", sets.len());
    println!("  peers of a broker {}", spread(rig.running.iter().map(|id| peers(id).len() - 1)));
    let (leaders, replicas) = (tally(&rig, true), tally(&rig, false));
    println!("  replicas {}", spread(replicas.values().copied()));
    println!("  leaders {}", spread(leaders.values().copied()));

    kill(&mut rig, 1..2);
    println!("  a dead broker's leaders go to {}", gains(&leaders, &tally(&rig, true)));
    rig.run_for(3 * GRACE);
    println!("  its replicas are rebuilt on {}", gains(&replicas, &tally(&rig, false)));
}

fn tally(rig: &Rig, only_leaders: bool) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for (_, partition) in rig.cluster().partitions() {
        let counted = partition.replicas.iter();
        for replica in counted.filter(|it| !only_leaders || partition.leader == Some(it.id)) {
            *counts.entry(replica.node).or_default() += 1;
        }
    }
    counts
}

fn gains(before: &BTreeMap<NodeId, usize>, after: &BTreeMap<NodeId, usize>) -> String {
    let gains =
        after.iter().map(|(id, count)| count.saturating_sub(before[id])).filter(|&it| it > 0);
    format!("{} brokers, {} each", gains.clone().count(), spread(gains))
}

fn spread(values: impl Iterator<Item = usize> + Clone) -> String {
    format!("{} to {}", values.clone().min().unwrap_or(0), values.max().unwrap_or(0))
}
