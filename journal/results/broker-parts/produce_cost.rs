//! Drives one broker through `Broker::step` with Produce requests: STEPS steps of 16 requests, each
//! with one batch for each of WIDTH partitions. Run under callgrind or memcheck with two values of STEPS.
use hawser_broker::*;
use hawser_model::metadata::{self, *};
use hawser_model::*;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::{self, messages::ApiKey, produce};
use hawser_protocol::peer::{Message, control::*};
use hawser_storage::{Command, Completion, Recovered};

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let (steps, width) = (arguments[0], arguments[1]);
    let (own, controller, boot, disk) =
        (NodeId::new(1), NodeId::new(1001), Nonce::new(1), DiskId::new(1));
    let address = Address { host: "broker".into(), port: 1 };
    let config = Config {
        cluster: "c".into(),
        id: own,
        boot,
        producer_id_key: ProducerIdKey([0; 16]),
        rack: None,
        kafka: address.clone(),
        peer: address.clone(),
        http_port: 0,
        controllers: vec![controller],
        security: Default::default(),
        settings: Default::default(),
    };
    let now = Now { instant: Default::default(), wall: Timestamp::new(0) };
    let mut cluster = Cluster::default();
    cluster.apply(&Record::Genesis(MetadataLogId::new(1)));
    let disks = [(
        disk,
        Disk {
            path: "d".into(),
            state: DiskState::Online,
            broker_epoch: Default::default(),
            disk_session: boot,
        },
    )]
    .into();
    cluster.apply(&Record::Broker(Box::new(metadata::Broker {
        id: own,
        broker_epoch: Default::default(),
        boot,
        state: BrokerState::Live,
        rack: None,
        kafka: address.clone(),
        peer: address,
        disks,
    })));
    let topic = TopicId::new(1);
    cluster.apply(&Record::Topic { id: topic, name: "scans".into(), settings: Box::default() });
    for index in 0..64 {
        let id = ReplicaId::new(index.into());
        let replicas = vec![Replica { id, node: own, disk, state: ReplicaState::InSync }];
        cluster.apply(&Record::Partition(
            PartitionId { topic, index },
            Partition {
                version: Default::default(),
                epoch: Default::default(),
                leader: Some(id),
                replicas,
                min_isr: 1,
                known_committed: Default::default(),
                start: Default::default(),
                written_off: None,
                moving: None,
            },
        ));
    }
    cluster.reach(Position { term: 1, index: 1 });
    let time = Some(TimeReply {
        asked: ClockReading { wall: now.wall, boot, taken_at: now.instant },
        earliest: Some(now.wall),
        latest: now.wall,
    });
    let found = Recovered {
        disk,
        position: 0,
        closed_by: None,
        witness: None,
        lossy: false,
        replicas: Vec::new(),
    };
    let (slot, connection) = (DiskSlot(0), ConnectionId(1));
    let told = |message| Event::Message { from: controller, message: Message::ToBroker(message) };
    let mut events = vec![
        Event::Disk { slot, event: DiskEvent::Opening { path: "d".into(), disk_session: boot } },
        Event::Disk {
            slot,
            event: DiskEvent::Opened(RecoveredDisk::new(found, &config.settings).unwrap().into()),
        },
        told(FromController::Alive { committed: cluster.position, time }),
        told(FromController::Snapshot(cluster.into())),
        Event::Connected {
            connection,
            client: [127, 0, 0, 1].into(),
            user: hawser_access::User::anonymous(),
        },
    ];
    let (mut broker, mut effects) = (hawser_broker::Broker::new(config, now), Vec::new());
    let (batch, mut serial, mut acknowledged) =
        (Builder::new().record(now.wall, None, Some(b"scan")).finish(), 0, 0);
    for step in 0..=steps {
        for _ in (0..16).filter(|_| step < steps) {
            serial += 1;
            let partitions = (0..width)
                .map(|it| produce::PartitionData {
                    topic: kafka::TopicRef::Name("scans".into()),
                    index: ((serial * width + it) % 64) as i32,
                    batch: Ok(batch.clone()),
                })
                .collect();
            let body = kafka::RequestBody::Produce(produce::Request {
                transactional_id: None,
                acks: -1,
                timeout: Default::default(),
                partitions,
            });
            let header = kafka::Header {
                key: ApiKey::Produce,
                version: 9,
                correlation_id: 0,
                client_id: None,
            };
            events.push(Event::Request {
                id: RequestId { connection, serial },
                request: kafka::Request { header, body },
            });
        }
        broker.step(now, events.drain(..), &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Disk { command: Command::Write { ticket, .. }, .. } => {
                    events.push(Event::Disk {
                        slot,
                        event: DiskEvent::Completed(Completion::Durable { ticket, position: 0 }),
                    })
                }
                Effect::Respond { response: kafka::Response::Produce(it), .. } => {
                    acknowledged +=
                        it.partitions.iter().filter(|it| it.result.is_ok()).count() as u64
                }
                _ => {}
            }
        }
    }
    assert_eq!(acknowledged, steps * 16 * width);
}
