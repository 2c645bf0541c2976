//! Tiered storage: clients cannot tell a tiered topic from its untiered twin, whatever the object
//! store does. `journal/tiering-in-the-cores.md` says which story guards against which known hazard.

mod configs;
mod expiry;
mod losses;
mod reads;
mod shares;
mod uploads;

use hawser_model::Offset;
use hawser_protocol::peer::admin::UploadLag;
use hawser_sim::clients::requests;
use hawser_sim::world::Mishap;
use hawser_tiering::Request as StoreRequest;

use crate::stage::*;
use crate::transactions::result;

const EARLIEST_LOCAL: i64 = -4;
const LATEST_UPLOADED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;

/// Records leave the disks as soon as they may.
const TIERED: [(&str, &str); 4] = [
    ("remote.storage.enable", "true"),
    ("local.retention.ms", "1"),
    ("segment.ms", "500"),
    ("segment.bytes", "2000"),
];

fn with_store(mut setup: Setup) -> Setup {
    setup.broker.has_object_store = true;
    setup.broker.small_object_bytes = 1000;
    setup.tiering.block_bytes = 1000;
    setup
}

/// Four brokers, and a tiered partition on the first three.
fn tiered(settings: &[(&'static str, &'static str)]) -> (Sim, PartitionId, Sender) {
    let mut sim = Sim::with(with_store(never_sorting(short_memory(4))));
    let kept = TIERED.iter().filter(|it| settings.iter().all(|own| own.0 != it.0));
    let scans =
        sim.create_partition_with([A, B, C], &Vec::from_iter(kept.chain(settings).copied()));
    let truck = sim.sender(scans);
    (sim, scans, truck)
}

fn uploaded_end(sim: &Sim, id: PartitionId) -> u64 {
    sim.partition(id).tiered.as_ref().map_or(0, |it| it.uploaded.end.get())
}

fn local_start(sim: &Sim, id: PartitionId) -> u64 {
    sim.partition(id).tiered.as_ref().map_or(0, |it| it.local_start.get())
}

/// Waits until only the object store has the records before this offset.
#[track_caller]
fn offload(sim: &mut Sim, id: PartitionId, end: u64) {
    sim.run_until(|sim| local_start(sim, id) >= end);
    sim.run_for(millis(300));
}

fn objects(sim: &Sim) -> usize {
    sim.checks.tiers.bucket.objects.keys().filter(|key| !key.ends_with(".head")).count()
}

fn afflict(sim: &mut Sim, mishap: Mishap, which: impl Fn(NodeId, &StoreRequest) -> bool + 'static) {
    sim.object_store.rule = Box::new(move |node, request| which(node, request).then_some(mishap));
}

fn is_put(_: NodeId, request: &StoreRequest) -> bool {
    matches!(request, StoreRequest::Put { .. })
}

/// The offset, the timestamp and the leader epoch.
fn list_offset(sim: &mut Sim, id: PartitionId, what: i64) -> Result<[i64; 3], ErrorCode> {
    let request = requests::list_offset(&sim.target(id), what);
    let row =
        sim.request(sim.leader(id).unwrap(), &request, 11)?.topics.remove(0).partitions.remove(0);
    result(row.error_code).map(|()| [row.offset, row.timestamp, row.leader_epoch.into()])
}

fn end_of_epoch(sim: &mut Sim, id: PartitionId, epoch: i32) -> Result<(i32, i64), ErrorCode> {
    let request = requests::end_of_epoch(&sim.target(id), -1, epoch);
    let row =
        sim.request(sim.leader(id).unwrap(), &request, 4)?.topics.remove(0).partitions.remove(0);
    result(row.error_code).map(|()| (row.leader_epoch, row.end_offset))
}

fn delete_before(sim: &mut Sim, id: PartitionId, offset: u64) {
    let request = requests::delete_records(&sim.target(id), Offset::new(offset));
    let response = sim.request(sim.leader(id).unwrap(), &request, 2).unwrap();
    assert_eq!(response.topics[0].partitions[0].low_watermark, offset as i64);
}

fn lag(sim: &mut Sim, id: PartitionId) -> UploadLag {
    let leader = sim.leader(id).unwrap();
    status(sim, leader).uploads.into_iter().find(|it| it.0 == leader).expect("a report").1
}

fn fail_over(sim: &mut Sim, id: PartitionId) {
    let old = sim.leader(id).unwrap();
    sim.kill(old, Crash);
    sim.run_until_led_by_another_than(id, old);
    sim.start(old);
    sim.run_until_settled();
}
