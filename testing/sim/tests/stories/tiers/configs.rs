//! Tiering is turned on and off, and paused, by Kafka's topic configs.

use hawser_protocol::peer::admin::{ConfigChange, Edit, Reply, Request};
use hawser_protocol::peer::control::FromController;
use hawser_sim::clients::requests::{NO_EPOCH, Want};

use super::*;

#[track_caller]
fn assert_refused(sim: &mut Sim, id: PartitionId, (name, value): (&str, &str), reason: &str) {
    let edits = vec![(name.to_owned(), Edit::Set(value.to_owned()))];
    let topics = vec![ConfigChange { topic: id.topic, replace_all: false, edits }];
    let id = sim.ask(A, Request::AlterTopics { topics, validate_only: false });
    sim.run_until(|sim| sim.answer_to(id).is_some());
    let Some(Some(Reply::Each(results))) = sim.answer_to(id) else { panic!("no answer") };
    let refusal = results[0].as_ref().unwrap_err();
    assert_eq!(refusal.code, ErrorCode::InvalidConfig.code());
    assert!(refusal.message.contains(reason), "{refusal:?}");
}

#[test]
fn configs_that_cannot_be_honoured_are_refused_with_the_reason() {
    let (mut sim, scans, _) = three_replicas();
    assert_refused(&mut sim, scans, TIERED[0], "broker 1 has none: set tiering.url");

    let (mut sim, scans, _) = tiered(&[("retention.bytes", "1000000")]);
    for (config, reason) in [
        (("cleanup.policy", "compact,delete"), "compacted"),
        (("local.retention.ms", "-1"), "must not exceed retention.ms"),
        (("local.retention.ms", "-3"), "-2 for the topic's retention"),
        (("local.retention.bytes", "1000001"), "must not exceed retention.bytes"),
        (("remote.copy.lag.ms", "2"), "must not exceed local.retention.ms"),
        (("remote.copy.lag.bytes", "1000001"), "must not exceed local.retention.bytes"),
        (("remote.log.copy.disable", "true"), "to -2"),
        (("remote.storage.enable", "false"), "remote.log.delete.on.disable=true"),
    ] {
        assert_refused(&mut sim, scans, config, reason);
    }
    let table = sim.create_partition_with([A, B, C], &[("cleanup.policy", "compact")]);
    configure(&mut sim, A, table, "cleanup.policy", "delete");
    assert_refused(&mut sim, table, TIERED[0], "ever compacted");
}

#[test]
fn a_follower_that_has_yet_to_hear_of_tiering_tells_no_local_start_as_the_logs() {
    let mut sim = Sim::with(with_store(never_sorting(short_memory(4))));
    let scans = sim.create_partition_with([A, B, C], &TIERED[2..]);
    let mut truck = sim.sender(scans);
    write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(2));
    sim.hold(|packet| {
        packet.to == B
            && matches!(&packet.message, Some(Message::ToBroker(FromController::Changes { .. })))
    });
    let configs = TIERED[..2].iter().map(|it| (it.0.to_owned(), Edit::Set(it.1.to_owned())));
    let topics =
        vec![ConfigChange { topic: scans.topic, replace_all: false, edits: configs.collect() }];
    sim.ask(A, Request::AlterTopics { topics, validate_only: false });

    let want = Want { offset: Offset::new(10), leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let request = requests::fetch(&[(&sim.target(scans), want)], millis(0));
    for _ in 0..100 {
        write_history(&mut sim, &mut truck, 1);
        sim.run_for(millis(50));
        let row = sim.request(B, &request, 16).unwrap().responses.remove(0).partitions.remove(0);
        assert!(row.error_code != 0 || row.log_start_offset == 0, "{row:?}");
    }
    assert!(local_start(&sim, scans) > 0);
}

#[test]
fn turning_tiering_off_keeps_what_the_disks_have_and_it_can_be_turned_on_again() {
    let (mut sim, scans, mut truck) = tiered(&[("remote.log.delete.on.disable", "true")]);
    write_history(&mut sim, &mut truck, 10);
    offload(&mut sim, scans, 10);
    configure(&mut sim, A, scans, "local.retention.ms", "-2");
    let kept = write_history(&mut sim, &mut truck, 7);
    sim.run_until(|sim| uploaded_end(sim, scans) == 17);

    configure(&mut sim, A, scans, "remote.storage.enable", "false");
    assert_eq!(sim.consume(scans), kept);
    sim.run_until(|sim| objects(sim) == 0);

    TIERED.iter().for_each(|(name, value)| configure(&mut sim, A, scans, name, value));
    offload(&mut sim, scans, 17);
    assert!(sim.run_at_most(seconds(310), |sim| sim.cluster().dropped_folders().is_empty()));
    assert_eq!(sim.consume(scans), kept);
    sim.audit();
}

#[test]
fn with_copying_disabled_the_objects_are_still_read_and_still_expire() {
    let (mut sim, scans, mut truck) = tiered(&[("retention.bytes", "11500")]);
    let mut written = write_history(&mut sim, &mut truck, 20);
    offload(&mut sim, scans, 20);
    configure(&mut sim, A, scans, "local.retention.ms", "-2");
    configure(&mut sim, A, scans, "remote.log.copy.disable", "true");
    written.extend(write_history(&mut sim, &mut truck, 10));
    sim.run_for(seconds(70));
    assert_eq!((sim.consume(scans), uploaded_end(&sim, scans)), (written, 20));

    write_history(&mut sim, &mut truck, 15);
    sim.run_for(seconds(70));
    assert!((5..15).contains(&sim.start_offset(scans)));
    write_history(&mut sim, &mut truck, 55);
    sim.run_for(seconds(10));
    assert!((55..70).contains(&sim.start_offset(scans)));
    assert_eq!(objects(&sim), 1);

    configure(&mut sim, A, scans, "remote.log.copy.disable", "false");
    sim.run_until(|sim| uploaded_end(sim, scans) == 100);
}

#[test]
fn a_copy_lag_delays_uploads_until_either_limit_is_reached() {
    let lags = [("remote.copy.lag.ms", "30000"), ("remote.copy.lag.bytes", "8000")];
    let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2"), lags[0], lags[1]]);
    write_history(&mut sim, &mut truck, 15);
    sim.run_for(seconds(28));
    assert_eq!(uploaded_end(&sim, scans), 0);
    sim.run_for(seconds(4));
    assert_eq!(uploaded_end(&sim, scans), 15);

    write_history(&mut sim, &mut truck, 25);
    sim.run_for(seconds(2));
    assert!((16..40).contains(&uploaded_end(&sim, scans)));
}

#[test]
fn turning_tiering_off_after_a_move_waits_for_the_local_retention() {
    let off = ("remote.storage.enable", "false");
    let configs = [("remote.log.delete.on.disable", "true"), ("local.retention.ms", "60000")];
    let (mut sim, scans, mut truck) = tiered(&configs);
    let written = write_history(&mut sim, &mut truck, 10);
    sim.run_until(|sim| uploaded_end(sim, scans) == 10);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until_settled();
    sim.run_for(seconds(10));

    assert_refused(&mut sim, scans, off, "would delete offsets 0 to 10 of partition 0");
    assert_eq!(sim.consume(scans), written);

    sim.run_for(seconds(60));
    configure(&mut sim, A, scans, off.0, off.1);
    assert_eq!(sim.start_offset(scans), 10);
}

#[test]
fn with_copying_disabled_a_new_leader_still_applies_the_limit_on_size() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    write_history(&mut sim, &mut truck, 5);
    offload(&mut sim, scans, 5);
    configure(&mut sim, A, scans, "local.retention.ms", "-2");
    configure(&mut sim, A, scans, "remote.log.copy.disable", "true");
    write_history(&mut sim, &mut truck, 95);
    fail_over(&mut sim, scans);

    configure(&mut sim, A, scans, "retention.bytes", "11500");
    sim.run_for(seconds(70));
    assert!((55..70).contains(&sim.start_offset(scans)));
}
