//! Times the formats of two commits, and two libraries' derives. See ../../formats.md.
use bytes::BytesMut;
use std::hint::black_box;
use std::time::Instant;

/// The least of many short runs, in nanoseconds, since the machine is shared.
fn time<S>(mut prepare: impl FnMut() -> S, mut run: impl FnMut(S), runs: usize) -> u128 {
    let once = |_| { let s = prepare(); let t = Instant::now(); run(s); t.elapsed().as_nanos() };
    (0..runs).map(once).min().unwrap()
}

macro_rules! side { ($name:ident, $model:ident, $protocol:ident, [$($level:expr)?]) => { mod $name {
    use super::*;
    use $model::{*, metadata::*};
    use $protocol::{batch::*, peer::{Message, pull::*}};
    fn envelope() -> Envelope {
        Envelope { session: Session { follower: BrokerEpoch::new(7), serial: 3 }, number: 123456, received: 123400, urgent: false }
    }
    pub fn feed(items: u64, bytes: usize) -> Message {
        let time = Timestamp::new(1_800_000_000_000);
        let item = |n: u64| {
            let at = Offset::new(50_000_000 + n);
            let stamp = Stamp { id: ProducerId::new(1 << 62 | n), epoch: ProducerEpoch::new(0), sequence: Some(Sequence::new(4000)) };
            let batch = Builder::new().transactional(stamp).record(time, None, Some(&vec![1; bytes])).finish().place(at, LeaderEpoch::new(3), time);
            Item { replica_id: ReplicaId::new(5000 + n), attempt: Attempt(n), step: Step::Append { batches: vec![batch], committed: at, start: Offset::ZERO } }
        };
        Message::Feed(Feed::Items { envelope: envelope(), items: (0..items).map(item).collect() })
    }
    pub fn pull(items: u64) -> Message {
        let update = |n| (ReplicaId::new(5000 + n), Update::Progress(Progress { durable: Offset::new(50_000_000 + n), adopted: true, complete: true, clean: Offset::ZERO }));
        Message::Pull(Pull { envelope: envelope(), credit: 8 << 20, updates: (0..items).map(update).collect() })
    }
    pub fn measure(what: &str, message: Message) {
        let mut out = BytesMut::with_capacity(1 << 20);
        let encode = time(|| message.clone(), |it| { out.clear(); black_box(it.encode_head($($level,)? &mut out).unwrap()); }, 20000);
        let head = out.len();
        out.clear();
        message.encode($($level,)? &mut out).unwrap();
        let decode = time(|| out.clone(), |mut it| { black_box(Message::split(&mut it).unwrap()); }, 20000);
        println!("{what:24} {:4} head {head:6} B  encode {encode:6} ns  decode {decode:6} ns", stringify!($name));
    }
    pub fn partitions() -> Vec<Partition> {
        let replica = |n: u64| Replica { id: ReplicaId::new(n), node: NodeId::new(n as u32 % 150), disk: DiskId::new(!n), state: ReplicaState::InSync };
        (0..20_000).map(|n| Partition {
            version: PartitionEpoch::new(9), epoch: LeaderEpoch::new(4), leader: Some(ReplicaId::new(3 * n)),
            replicas: (3 * n..3 * n + 3).map(replica).collect(), min_isr: 2, known_committed: Default::default(),
            start: LogStart { epoch: LeaderEpoch::new(4), offset: Offset::new(50_000_000) }, written_off: None, moving: None,
        }).collect()
    }
}}}
side!(old, old_model, old_protocol, []);
side!(new, new_model, new_protocol, [FeatureLevel::NEWEST]);

#[derive(prost::Message, minicbor::Encode, minicbor::Decode)] #[cbor(map)]
struct All { #[n(0)] #[prost(message, repeated, tag = "1")] all: Vec<P> }
#[derive(prost::Message, minicbor::Encode, minicbor::Decode)] #[cbor(map)]
struct P {
    #[n(0)] #[prost(uint32, tag = "1")] version: u32,
    #[n(1)] #[prost(uint32, tag = "2")] epoch: u32,
    #[n(2)] #[prost(uint64, optional, tag = "3")] leader: Option<u64>,
    #[n(3)] #[prost(message, repeated, tag = "4")] replicas: Vec<R>,
    #[n(4)] #[prost(uint32, tag = "5")] min_isr: u32,
    #[n(5)] #[prost(message, optional, tag = "6")] known: Option<Pair>,
    #[n(6)] #[prost(message, optional, tag = "7")] start: Option<Pair>,
}
#[derive(prost::Message, minicbor::Encode, minicbor::Decode)] #[cbor(map)]
struct R {
    #[n(0)] #[prost(uint64, tag = "1")] id: u64,
    #[n(1)] #[prost(uint32, tag = "2")] node: u32,
    #[n(2)] #[prost(fixed64, tag = "3")] disk: u64,
    #[n(3)] #[prost(int32, tag = "4")] state: i32,
}
#[derive(prost::Message, minicbor::Encode, minicbor::Decode)]
struct Pair { #[n(0)] #[prost(uint32, tag = "1")] epoch: u32, #[n(1)] #[prost(uint64, tag = "2")] offset: u64 }

fn library<B: AsRef<[u8]>>(name: &str, encode: impl Fn() -> B, decode: impl Fn(&[u8])) {
    let bytes = encode();
    let (e, d) = (time(|| (), |()| drop(black_box(encode())), 100), time(|| (), |()| decode(bytes.as_ref()), 100));
    println!("20,000 partitions  {name:16} {:5} KB  encode {:5} us  decode {:5} us", bytes.as_ref().len() / 1000, e / 1000, d / 1000);
}

fn main() {
    for _ in 0..3 {
        for (items, bytes) in [(1, 200), (100, 200), (10, 16000)] {
            let what = format!("Feed, {items} x {bytes} B");
            old::measure(&what, old::feed(items, bytes));
            new::measure(&what, new::feed(items, bytes));
        }
        old::measure("Pull, 100 updates", old::pull(100));
        new::measure("Pull, 100 updates", new::pull(100));
        let (old, new) = (old::partitions(), new::partitions());
        let plain = All { all: new.iter().map(|it| P {
            version: 9, epoch: 4, leader: it.leader.map(|it| it.get()), min_isr: 2,
            replicas: it.replicas.iter().map(|it| R { id: it.id.get(), node: it.node.get(), disk: it.disk.get(), state: 0 }).collect(),
            known: Some(Pair::default()), start: Some(Pair { epoch: 4, offset: 50_000_000 }),
        }).collect() };
        library("postcard", || postcard::to_stdvec(&old).unwrap(), |b| drop(black_box(postcard::from_bytes::<Vec<old_model::metadata::Partition>>(b).unwrap())));
        library("prost derive", || prost::Message::encode_to_vec(&plain), |b| drop(black_box(<All as prost::Message>::decode(b).unwrap())));
        library("minicbor derive", || minicbor::to_vec(&plain).unwrap(), |b| drop(black_box(minicbor::decode::<All>(b).unwrap())));
        library("schema!", || hawser_format::encode(&new, new_model::FeatureLevel::NEWEST), |b| drop(black_box(hawser_format::decode::<Vec<new_model::metadata::Partition>>(b).unwrap())));
        println!();
    }
    // A Pair that a later version gave a third field.
    println!("prost:    {:?}", <Pair as prost::Message>::decode(&[8, 1, 16, 2, 24, 3][..]));
    println!("minicbor: {:?}", minicbor::decode::<Pair>(&[0x83, 1, 2, 3]));
}
