//! What is uploaded outlives the disks, and the controllers' memory of it.

use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::transaction::Protocol;
use hawser_tiering::{Command, Reply, Tiering};

use super::*;
use crate::last_replica::read_committed;
use crate::restored_controllers::{back_up_controllers, restore_controllers};
use crate::salvage::drop_metadata_copies;
use crate::transactions::{Truck, truck_in};
use crate::unclean::elect_unclean;

#[test]
fn an_unclean_election_keeps_what_is_uploaded_and_shows_no_other_history_at_its_offsets() {
    for stranded in [0, 3, 30] {
        let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2")]);
        let mut written = write_history(&mut sim, &mut truck, 5);
        let cut = cut_off(&mut sim, A);
        (0..stranded).for_each(|it| _ = sim.send(A, &Parcel::plain(scans, &format!("lost {it}"))));
        sim.run_until_led_by_another_than(scans, A);
        sim.kill(A, Crash);
        sim.clear(cut);
        written.extend((0..10).map(|it| format!("later {it}")));
        written[5..].iter().for_each(|it| _ = sim.write(&truck.pack(it)));
        sim.run_until(|sim| uploaded_end(sim, scans) == 15);
        let epoch = sim.partition(scans).epoch.to_wire();
        [B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        sim.start(A);
        sim.run_for(seconds(10));

        sim.checks.expect_uploads_to_outlive_the_log(scans, Offset::new(5));
        let told = elect_unclean(&mut sim, scans);
        assert!(told.contains("the object store keeps the records before offset 15"), "{told}");
        start_all(&mut sim);
        let resumed = sim.write(&Parcel::plain(scans, "new"));
        written.push("new".to_owned());
        for _ in 0..2 {
            assert_eq!(sim.consume(scans), written);
            assert_eq!(end_of_epoch(&mut sim, scans, 0), Ok((0, 5)));
            assert!(
                end_of_epoch(&mut sim, scans, epoch).is_ok_and(|it| it.0 == epoch && it.1 >= 15)
            );
            sim.run_until(|sim| uploaded_end(sim, scans) > resumed);
            sim.run_until_settled();
            fail_over(&mut sim, scans);
        }
    }
}

#[test]
fn what_is_uploaded_survives_the_loss_of_every_replica() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    let mut written = write_history(&mut sim, &mut truck, 20);
    offload(&mut sim, scans, 20);
    delete_before(&mut sim, scans, 2);
    [A, B, C].map(|it| sim.disk_holding(scans, it)).into_iter().for_each(|it| sim.destroy_disk(it));
    sim.run_for(seconds(20));

    sim.checks.expect_uploads_to_outlive_the_log(scans, Offset::ZERO);
    elect_unclean(&mut sim, scans);
    let resumed = sim.write(&Parcel::plain(scans, "new"));
    written.push("new".to_owned());
    assert_eq!(sim.consume(scans), written[2..]);
    offload(&mut sim, scans, resumed + 1);
    assert_eq!(sim.consume(scans), written[2..]);
}

#[test]
fn a_batch_that_is_corrupt_on_every_disk_is_read_from_the_store() {
    let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2")]);
    write_history(&mut sim, &mut truck, 3);
    sim.write(&truck.pack("the victim"));
    write_history(&mut sim, &mut truck, 3);
    sim.run_until(|sim| uploaded_end(sim, scans) == 7);
    for node in [A, B, C] {
        sim.corrupt_within(sim.disk_holding(scans, node), ".journal", b"the victim");
    }

    assert_eq!(sim.consume(scans)[3], "the victim");
    assert_eq!(local_start(&sim, scans), 4);
    sim.audit();
}

#[test]
fn controllers_that_have_forgotten_uploads_find_them_again_and_delete_none() {
    for (uploaded_before, deleted) in [(0, 0), (10, 0), (10, 18)] {
        let (mut sim, scans, mut truck) = tiered(&[]);
        let mut written = write_history(&mut sim, &mut truck, uploaded_before);
        offload(&mut sim, scans, uploaded_before as u64);
        let backups = back_up_controllers(&mut sim);
        let old_bucket = sim.checks.tiers.bucket.clone();
        written.extend(write_history(&mut sim, &mut truck, 20));
        offload(&mut sim, scans, written.len() as u64);
        delete_before(&mut sim, scans, deleted);
        sim.run_for(seconds(2));

        sim.kill(A, Blackout);
        restore_controllers(&mut sim, &backups);
        drop_metadata_copies(&mut sim);
        // For a while the brokers see an empty store, or an old copy of it.
        let bucket = std::mem::replace(&mut sim.checks.tiers.bucket, old_bucket);
        start_all(&mut sim);
        sim.run_for(seconds(30));
        assert_eq!(sim.start_offset(scans), deleted);
        assert_eq!(sim.fetch_at(sim.leader(scans).unwrap(), scans, 19), Ok(Vec::new()));
        assert!(lag(&mut sim, scans).failure.unwrap().contains("Check tiering.url"));
        sim.checks.tiers.bucket = bucket;
        sim.run_for(seconds(10));

        assert!(sim.checks.coverage.times("tier: looked for a later manifest") > 0);
        let end = sim.write(&truck.pack("new")) + 1;
        written.push("new".to_owned());
        offload(&mut sim, scans, end);
        assert_eq!(sim.consume(scans), written[deleted as usize..]);
    }
}

#[test]
fn a_deletion_that_the_controllers_have_forgotten_is_decided_again() {
    for uploaded in [0, 10] {
        let (mut sim, scans, mut truck) = tiered(&[]);
        write_history(&mut sim, &mut truck, uploaded as usize);
        offload(&mut sim, scans, uploaded);
        let backups = back_up_controllers(&mut sim);
        sim.object_store.set_down(true);
        let written = write_history(&mut sim, &mut truck, 10);
        delete_before(&mut sim, scans, uploaded + 5);
        sim.run_for(seconds(2));

        sim.kill(A, Blackout);
        restore_controllers(&mut sim, &backups);
        drop_metadata_copies(&mut sim);
        sim.object_store.set_down(false);
        start_all(&mut sim);
        offload(&mut sim, scans, uploaded + 10);
        assert_eq!(sim.consume(scans), written[5..]);
    }
}

#[test]
fn an_object_with_stamps_from_before_and_after_the_time_went_back_expires_in_time() {
    let (mut sim, scans, _) = tiered(&[("retention.ms", "40000")]);
    let backups = back_up_controllers(&mut sim);
    sim.run_for(seconds(120));
    sim.object_store.set_down(true);
    sim.write(&Parcel::plain(scans, "before"));

    sim.kill(A, Blackout);
    restore_controllers(&mut sim, &backups);
    drop_metadata_copies(&mut sim);
    start_all(&mut sim);
    sim.run_for(seconds(2));
    sim.write(&Parcel::plain(scans, "after"));
    sim.object_store.set_down(false);
    sim.run_for(seconds(39));
    assert_eq!((sim.start_offset(scans), uploaded_end(&sim, scans), objects(&sim)), (0, 2, 1));
    sim.run_for(seconds(5));
    assert_eq!(sim.start_offset(scans), 2);
}

#[test]
fn a_store_that_is_ahead_of_every_node_deletes_no_new_record() {
    go_on_from_an_older_image();
}

/// See `journal/bugs/restore-mixes-two-histories.md`.
#[test]
#[should_panic = "a restore would begin at 30"]
fn a_restore_finds_all_that_was_uploaded_after_every_node_went_back() {
    let (mut sim, scans) = go_on_from_an_older_image();
    let folder = sim.cluster().folder_of(scans.topic).unwrap();
    let discover = Command::Discover { folder, partition: scans.index };
    let mut reader = Tiering::new(Default::default(), Default::default());
    let found = reader.complete(discover, |request| sim.checks.tiers.bucket.apply(request));
    let Ok(Reply::Discovered(Some(found))) = found else { panic!("{found:?}") };
    assert_eq!(found.start.get(), 10, "a restore would begin at {}", found.start);
}

/// The store has been told to start at 30. The nodes then go back, and upload offsets 10 to 39 anew.
fn go_on_from_an_older_image() -> (Sim, PartitionId) {
    // Two runs of one seed are alike until they part, as a cluster and its older image are.
    let [(mut later, scans, mut truck), (mut sim, _, _)] = [(); 2].map(|()| {
        let (mut sim, scans, mut truck) = tiered(&[]);
        write_history(&mut sim, &mut truck, 10);
        offload(&mut sim, scans, 10);
        (sim, scans, truck)
    });
    write_history(&mut later, &mut truck, 20);
    offload(&mut later, scans, 30);
    delete_before(&mut later, scans, 30);
    later.run_until(|sim| objects(sim) == 1);
    sim.kill(A, Blackout);
    sim.checks.tiers.bucket = later.checks.tiers.bucket.clone();
    start_all(&mut sim);

    let written = Vec::from_iter((0..30).map(|it| format!("new {it}")));
    for value in &written {
        sim.write(&Parcel::plain(scans, value));
        sim.run_for(seconds(1));
    }
    assert_eq!((sim.start_offset(scans), local_start(&sim, scans)), (0, 10));
    assert!(lag(&mut sim, scans).failure.is_some());

    delete_before(&mut sim, scans, 10);
    offload(&mut sim, scans, 40);
    assert_eq!(sim.consume(scans), written);
    (sim, scans)
}

/// See `journal/bugs/torn-transaction-keeps-its-uploaded-part.md`.
#[test]
#[should_panic = "a part of a torn transaction is shown"]
fn a_transaction_that_an_unclean_election_tears_is_hidden_in_both_tiers() {
    let setup = with_store(never_sorting(crate::groups::setup()));
    let (mut sim, mut torn) = truck_in(setup, Protocol::V2, &TIERED);
    let scans = torn.scans;
    let mut other = Truck::new(&mut sim, "other", Protocol::V2, scans);
    torn.write(&mut sim, &"x".repeat(3000)).unwrap();
    sim.run_for(seconds(2));
    other.write(&mut sim, "ends the upload").unwrap();
    torn.write(&mut sim, "the victim").unwrap();
    torn.end(&mut sim, Commit).unwrap();
    offload(&mut sim, scans, 1);
    afflict(&mut sim, Mishap::Refused, is_put);
    other.end(&mut sim, Abort).unwrap();
    for node in [A, B, C] {
        sim.corrupt_within(sim.disk_holding(scans, node), ".journal", b"the victim");
    }
    sim.run_for(seconds(30));

    sim.checks.expect_loss_before(scans, Offset::new(3));
    elect_unclean(&mut sim, scans);
    sim.run_for(seconds(5));
    let shown = read_committed(&mut sim, &torn, 1 << 20);
    assert!(shown.is_empty(), "a part of a torn transaction is shown: {shown:?}");
}
