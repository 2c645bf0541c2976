//! A requested move keeps to an operator's throttle, whatever the size and the age of its batches.

use hawser_protocol::kafka::messages::IncrementalAlterConfigsRequest;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_storage::Options;

use crate::stage::*;

const BATCH_BYTES: usize = 5_000;
const BATCHES: usize = 12;

fn throttle(sim: &mut Sim, side: &str, bytes_per_second: usize) {
    const BROKER: i8 = 4;
    let rate = AlterableConfig::default()
        .with_name(format!("{side}.replication.throttled.rate").into())
        .with_value(Some(bytes_per_second.to_string().into()));
    let every_broker = AlterConfigsResource::default().with_resource_type(BROKER);
    let request = IncrementalAlterConfigsRequest::default()
        .with_resources(vec![every_broker.with_configs(vec![rate])]);
    assert_eq!(sim.request(A, &request, 1).unwrap().responses[0].error_code, 0);
}

/// At a tenth of a batch a second, each of three sources may send three batches in 20 s.
fn keeps_to_its_throttle(setup: Setup, side: &str) {
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    throttle(&mut sim, side, BATCH_BYTES / 10);
    for number in 0..BATCHES {
        sim.write(&truck.pack(&format!("{number:0BATCH_BYTES$}")));
    }
    reassign(&mut sim, scans, [A, B, D]);

    sim.run_for(seconds(20));
    assert!(sim.partition(scans).moving.is_some(), "the move has outrun the {side}'s throttle");

    throttle(&mut sim, side, 100 * BATCH_BYTES);
    sim.run_for(seconds(5));
    assert_eq!(brokers_of(&sim, scans), [A, B, D], "the move waits for the former throttle");
}

#[test]
fn batches_that_are_larger_than_a_chunk_keep_to_a_throttle() {
    ["leader", "follower"].iter().for_each(|side| keeps_to_its_throttle(short_memory(4), side));
}

#[test]
fn records_that_are_still_in_the_leaders_memory_keep_to_a_throttle() {
    let setup = Setup { storage: Options::default(), brokers: 4, ..Setup::default() };
    keeps_to_its_throttle(setup, "follower");
}

#[test]
fn a_partition_that_is_short_of_a_copy_is_not_throttled() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    throttle(&mut sim, "follower", BATCH_BYTES / 10);
    for number in 0..BATCHES {
        sim.write(&truck.pack(&format!("{number:0BATCH_BYTES$}")));
    }
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_for(seconds(2));

    sim.kill(B, Crash);
    sim.run_for(seconds(5));

    assert_eq!(sim.state(scans, D), Some(InSync));
}
