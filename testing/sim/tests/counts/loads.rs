//! The loads, on three brokers with two disks each. In a round, each client sends a request a
//! moment after the one before it, and then all wait for their answers, which must be successes.

use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{NodeId, Offset, PartitionId, ProducerIdentity, Sequence};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::{
    EndTxnRequest, FetchRequest, FindCoordinatorRequest, InitProducerIdRequest, ProduceRequest,
};
use hawser_sim::Sim;
use hawser_sim::agenda::{micros, millis, seconds};
use hawser_sim::clients::TopicPlan;
use hawser_sim::clients::requests::{self, NO_EPOCH, Want};
use hawser_sim::story::{A, B, C, Parcel, Pending};

/// Given its number, plays a round, and returns how many requests that took.
pub type Round = Box<dyn FnMut(&mut Sim, usize) -> usize>;
pub type Prepare = fn(&mut Sim) -> Round;

pub const LOADS: [(&str, Prepare); 5] = [
    ("fleet", |sim| fleet(sim, 24, 3, 0)),
    ("depot", depot),
    ("lone", |sim| fleet(sim, 1, 1, 0)),
    ("readers", |sim| fleet(sim, 24, 1, 8)),
    ("transactions", transactions),
];

const STAGGER: Duration = micros(100);
const TIMEOUT: Duration = seconds(10);
const PRODUCE_VERSION: i16 = 12;

/// Each producer writes 1 KiB to one partition. At each broker, each reader waits for all that it
/// leads, without a session.
fn fleet(sim: &mut Sim, partitions: i32, producers_each: usize, readers: usize) -> Round {
    let partitions = topic(sim, partitions);
    let seats = partitions.iter().cycle().take(partitions.len() * producers_each);
    let mut producers =
        Vec::from_iter(seats.map(|&id| (sim.sender(id), sim.open(leader(sim, id)))));
    let readers = [A, B, C].repeat(readers).into_iter();
    let readers = Vec::from_iter(readers.map(|it| (led_by(sim, &partitions, it), sim.open(it))));
    Box::new(move |sim, round| {
        let offset = Offset::new((round * producers_each) as u64);
        let want = Want { offset, leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
        let fetches = staggered(sim, &readers, |sim, (led, connection)| {
            let targets = Vec::from_iter(led.iter().map(|&id| sim.target(id)));
            let wants = Vec::from_iter(targets.iter().map(|target| (target, want)));
            sim.begin_on(connection, &requests::fetch(&wants, TIMEOUT), 16)
        });
        let writes = staggered(sim, &mut producers, |sim, (sender, connection)| {
            let parcel = sender.pack(&value(sim, 1024));
            sim.begin_on(connection, &produce(sim, &[parcel]), PRODUCE_VERSION)
        });
        for fetch in &fetches {
            let answers = sim.finish::<FetchRequest>(fetch).unwrap().responses.remove(0).partitions;
            assert!(answers.iter().any(|it| it.records.as_ref().is_some_and(|it| !it.is_empty())));
        }
        fetches.len() + acknowledge(sim, &writes)
    })
}

/// Twelve producers write to all of 48 partitions. A request has four batches of 250 bytes.
fn depot(sim: &mut Sim) -> Round {
    let (partitions, mut links) = (topic(sim, 48), Vec::new());
    for _ in 0..12 {
        let sender = sim.sender(partitions[0]);
        for node in [A, B, C] {
            let led = led_by(sim, &partitions, node).into_iter();
            let mut senders = Vec::from_iter(led.map(|id| sender.carried_over_to(id)));
            let first = links.len() % senders.len();
            senders.rotate_left(first);
            links.push((senders, sim.open(node)));
        }
    }
    Box::new(move |sim, _| {
        let writes = staggered(sim, &mut links, |sim, (senders, connection)| {
            senders.rotate_left(4);
            let parcels =
                Vec::from_iter(senders[..4].iter_mut().map(|it| it.pack(&value(sim, 250))));
            sim.begin_on(connection, &produce(sim, &parcels), PRODUCE_VERSION)
        });
        acknowledge(sim, &writes)
    })
}

/// Twelve producers each write 1 KiB to a partition of their own, and commit, by transactions v2.
fn transactions(sim: &mut Sim) -> Round {
    sim.request(A, &FindCoordinatorRequest::default().with_key_type(1), 3).unwrap();
    let partitions = topic(sim, 12);
    let log = sim.cluster().topic_named(Topic::TRANSACTIONS).unwrap().id;
    let coordinator = leader(sim, PartitionId { topic: log, index: 0 });
    let mut producers = Vec::from_iter(partitions.into_iter().map(|id| {
        let name = StrBytes::from_string(format!("truck-{}", id.index));
        let init =
            InitProducerIdRequest::default().with_transactional_id(Some(name.clone().into()));
        let granted =
            sim.request(coordinator, &init.with_transaction_timeout_ms(20_000), 5).unwrap();
        let identity = ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch);
        (name, identity.unwrap(), id, [sim.open(leader(sim, id)), sim.open(coordinator)])
    }));
    Box::new(move |sim, _| {
        let writes = staggered(sim, &producers, |sim, (name, identity, id, [leader, _])| {
            let sequence = Some(Sequence::ZERO);
            let stamp = Stamp { id: identity.id, epoch: identity.epoch, sequence };
            let (builder, value) = (Builder::new().transactional(stamp), value(sim, 1024));
            let batch = builder.record(sim.true_wall_time(), None, Some(value.as_bytes())).finish();
            let request = produce(sim, &[Parcel::of(*id, batch)]);
            let request = request.with_transactional_id(Some(name.clone().into()));
            sim.begin_on(leader, &request, PRODUCE_VERSION)
        });
        let written = acknowledge(sim, &writes);
        let ends = staggered(sim, &producers, |sim, (name, identity, _, [_, coordinator])| {
            let request = EndTxnRequest::default()
                .with_transactional_id(name.clone().into())
                .with_producer_id(identity.id.to_wire().into())
                .with_producer_epoch(identity.epoch.to_wire());
            sim.begin_on(coordinator, &request.with_committed(true), 5)
        });
        for (producer, end) in producers.iter_mut().zip(&ends) {
            let ended = sim.finish::<EndTxnRequest>(end).unwrap();
            assert_eq!(ended.error_code, 0);
            producer.1 =
                ProducerIdentity::from_wire(*ended.producer_id, ended.producer_epoch).unwrap();
        }
        written + ends.len()
    })
}

fn topic(sim: &mut Sim, partitions: i32) -> Vec<PartitionId> {
    let plan = TopicPlan { name: "scans".into(), partitions, replicas: 3, ..TopicPlan::default() };
    assert_eq!(sim.request(A, &plan.request(), 7).unwrap().topics[0].error_code, 0);
    sim.run_for(millis(500));
    let topic = sim.cluster().topic_named("scans").unwrap().id;
    (0..partitions.cast_unsigned()).map(|index| PartitionId { topic, index }).collect()
}

fn leader(sim: &Sim, id: PartitionId) -> NodeId {
    sim.leader(id).expect("nothing fails")
}

fn led_by(sim: &Sim, partitions: &[PartitionId], node: NodeId) -> Vec<PartitionId> {
    partitions.iter().copied().filter(|&id| leader(sim, id) == node).collect()
}

/// The checks know a record by its value, so no two may be the same.
fn value(sim: &mut Sim, bytes: usize) -> String {
    format!("{:.<bytes$}", sim.dice.seed())
}

fn produce(sim: &Sim, parcels: &[Parcel]) -> ProduceRequest {
    let targets = Vec::from_iter(parcels.iter().map(|it| sim.target(it.partition)));
    let batches = Vec::from_iter(targets.iter().zip(parcels.iter().map(|it| &it.batch)));
    requests::produce(&batches, TIMEOUT)
}

fn staggered<T>(
    sim: &mut Sim,
    clients: impl IntoIterator<Item = T>,
    mut send: impl FnMut(&mut Sim, T) -> Pending,
) -> Vec<Pending> {
    let send = |client| {
        sim.run_for(STAGGER);
        send(sim, client)
    };
    clients.into_iter().map(send).collect()
}

fn acknowledge(sim: &mut Sim, writes: &[Pending]) -> usize {
    for write in writes {
        let answers = sim.finish::<ProduceRequest>(write).unwrap().responses.remove(0);
        assert!(answers.partition_responses.iter().all(|it| it.error_code == 0), "{answers:?}");
    }
    writes.len()
}
