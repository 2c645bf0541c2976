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

#[test]
fn a_restore_finds_all_that_was_uploaded_after_every_node_went_back() {
    let (mut sim, scans) = go_on_from_an_older_image();
    let folder = sim.cluster().folder_of(scans.topic).unwrap();
    let found = ask_store(&mut sim, Command::Histories { folder, partition: scans.index });
    let Reply::Histories { histories, .. } = found else { panic!("{found:?}") };
    let offsets = histories.iter().map(|it| it.uploaded.start.get()..it.uploaded.end.get());
    assert_eq!(Vec::from_iter(offsets), [10..40, 30..30]);
}

#[test]
fn controllers_that_forget_their_uploads_take_no_deletion_from_an_abandoned_history() {
    let (mut sim, scans) = go_on_from_an_older_image();
    let backups = back_up_controllers(&mut sim);
    sim.write(&Parcel::plain(scans, "forgotten"));
    offload(&mut sim, scans, 41);

    sim.kill(A, Blackout);
    restore_controllers(&mut sim, &backups);
    drop_metadata_copies(&mut sim);
    start_all(&mut sim);
    sim.run_for(seconds(10));
    assert_eq!((sim.start_offset(scans), uploaded_end(&sim, scans)), (10, 41));
    assert_eq!(sim.consume(scans).len(), 31);
}

fn ask_store(sim: &mut Sim, command: Command) -> Reply {
    let mut reader = Tiering::new(Default::default(), Default::default());
    reader.complete(command, |request| sim.checks.tiers.bucket.apply(request)).unwrap()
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
    sim.checks.expect_deletion_before(scans, Offset::new(10));
    start_all(&mut sim);

    let written = Vec::from_iter((0..30).map(|it| format!("new {it}")));
    for value in &written {
        sim.write(&Parcel::plain(scans, value));
        sim.run_for(seconds(1));
    }
    offload(&mut sim, scans, 40);
    assert_eq!(sim.start_offset(scans), 10, "only what was swept is given up, and unaided");
    assert_eq!(sim.consume(scans), written);
    (sim, scans)
}

/// A committed transaction has an uploaded record at offset 0. Only the disks have its last, at 2, and
/// its marker.
fn half_uploaded(settings: &[(&'static str, &str)]) -> (Sim, Truck) {
    let setup = with_store(never_sorting(crate::groups::setup()));
    let (mut sim, mut torn) = truck_in(setup, Protocol::V2, settings);
    let scans = torn.scans;
    let mut other = Truck::new(&mut sim, "other", Protocol::V2, scans);
    torn.write(&mut sim, &"the first ".repeat(300)).unwrap();
    sim.run_for(seconds(2));
    other.write(&mut sim, "ends the upload").unwrap();
    torn.write(&mut sim, "the victim").unwrap();
    torn.end(&mut sim, Commit).unwrap();
    sim.run_until(|sim| uploaded_end(sim, scans) == 1);
    if settings == TIERED {
        offload(&mut sim, scans, 1);
    }
    afflict(&mut sim, Mishap::Refused, is_put);
    other.end(&mut sim, Abort).unwrap();
    (sim, torn)
}

fn corrupt_everywhere(sim: &mut Sim, scans: PartitionId, value: &[u8]) {
    for node in [A, B, C] {
        sim.corrupt_within(sim.disk_holding(scans, node), ".journal", value);
    }
    sim.run_for(seconds(30));
}

/// What a restore would leave out, once the store takes writes again.
fn withheld(sim: &mut Sim, scans: PartitionId) -> [usize; 2] {
    sim.object_store.set_down(false);
    sim.run_for(seconds(15));
    let manifest = sim.partition(scans).tiered.as_ref().unwrap().uploaded.manifest;
    let Reply::Withheld(it) = ask_store(sim, Command::Withheld { manifest }) else { panic!() };
    [it.hidden.len(), it.in_doubt.len()]
}

#[test]
fn a_transaction_that_an_unclean_election_tears_is_hidden_in_both_tiers() {
    for settings in [&TIERED[..], &[TIERED[0], TIERED[2]]] {
        let (mut sim, torn) = half_uploaded(settings);
        corrupt_everywhere(&mut sim, torn.scans, b"the victim");

        sim.checks.expect_loss_before(torn.scans, Offset::new(3));
        elect_unclean(&mut sim, torn.scans);
        sim.run_for(seconds(5));
        assert_eq!(read_committed(&mut sim, &torn, 1 << 20), [].into());
        assert_eq!(withheld(&mut sim, torn.scans), [1, 0]);
        assert_eq!(read_committed(&mut sim, &torn, 1 << 20), [].into());
    }
}

#[test]
fn a_transaction_that_spans_both_tiers_and_anothers_loss_is_shown_whole() {
    let (mut sim, whole) = half_uploaded(&TIERED);
    corrupt_everywhere(&mut sim, whole.scans, b"ends the upload");
    sim.checks.expect_loss_before(whole.scans, Offset::new(2));
    elect_unclean(&mut sim, whole.scans);
    assert_eq!(withheld(&mut sim, whole.scans), [0, 0]);
    assert_eq!(read_committed(&mut sim, &whole, 1 << 20), [0, 2].into());
}

#[test]
fn a_transaction_whose_end_is_lost_with_every_replica_is_left_to_the_operator() {
    let (mut sim, torn) = half_uploaded(&TIERED);
    let scans = torn.scans;
    [A, B, C].map(|it| sim.disk_holding(scans, it)).into_iter().for_each(|it| sim.destroy_disk(it));
    sim.run_for(seconds(20));

    sim.checks.expect_loss_from(scans, Offset::new(1));
    sim.checks.expect_uploads_to_outlive_the_log(scans, Offset::ZERO);
    let told = elect_unclean(&mut sim, scans);
    assert!(told.contains("are in doubt here") && told.contains("from offset 0 up to 1"), "{told}");
    assert_eq!(withheld(&mut sim, scans), [0, 1]);
    let doubted = sim.partition(scans).transactions_in_doubt().map(|it| it.offsets.start.get());
    assert_eq!(Vec::from_iter(doubted), [0]);
}

#[test]
fn the_earliest_offset_stays_if_tiering_is_turned_off_and_on_after_the_loss_of_every_replica() {
    let (mut sim, scans, mut truck) = tiered(&[("remote.log.delete.on.disable", "true")]);
    write_history(&mut sim, &mut truck, 20);
    offload(&mut sim, scans, 20);
    [A, B, C].map(|it| sim.disk_holding(scans, it)).into_iter().for_each(|it| sim.destroy_disk(it));
    sim.run_for(seconds(20));
    sim.object_store.set_down(true);
    sim.checks.expect_uploads_to_outlive_the_log(scans, Offset::ZERO);
    elect_unclean(&mut sim, scans);

    configure(&mut sim, D, scans, "remote.storage.enable", "false");
    sim.object_store.set_down(false);
    let resumed = sim.write(&Parcel::plain(scans, "new"));
    configure(&mut sim, D, scans, "remote.storage.enable", "true");

    offload(&mut sim, scans, resumed + 1);
    assert_eq!((sim.start_offset(scans), sim.consume(scans)), (resumed, vec!["new".to_owned()]));
}

#[test]
fn a_transaction_that_is_uploaded_with_its_end_is_not_in_doubt_on_a_stale_leader() {
    let mut setup = with_store(never_sorting(crate::groups::setup()));
    setup.controller.repair_grace = seconds(3600);
    let (mut sim, mut whole) = truck_in(setup, Protocol::V2, &TIERED);
    let scans = whole.scans;
    whole.write(&mut sim, "debit").unwrap();
    sim.run_for(seconds(2));
    sim.kill(C, Crash);
    sim.run_for(seconds(10));
    whole.write(&mut sim, "credit").unwrap();
    whole.end(&mut sim, Commit).unwrap();
    offload(&mut sim, scans, 3);
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(C);
    sim.run_for(seconds(10));

    sim.checks.expect_uploads_to_outlive_the_log(scans, Offset::new(1));
    elect_unclean(&mut sim, scans);
    start_all(&mut sim);
    let resumed = sim.write(&Parcel::plain(scans, "new"));

    // An open transaction would hold the uploads back.
    offload(&mut sim, scans, resumed + 1);
    assert_eq!(sim.partition(scans).transactions_in_doubt().count(), 0);
}

#[test]
fn a_stale_leader_knows_that_an_uploaded_transaction_was_aborted() {
    let mut setup = with_store(never_sorting(crate::groups::setup()));
    setup.controller.repair_grace = seconds(3600);
    let (mut sim, mut aborted) = truck_in(setup, Protocol::V2, &TIERED);
    let scans = aborted.scans;
    crate::stage::reassign(&mut sim, aborted.log, [A, B, C]);
    aborted.write(&mut sim, "debit").unwrap();
    let mut holder = crate::transactions::Truck::new(&mut sim, "holder", Protocol::V2, scans);
    holder.write(&mut sim, "ends the upload").unwrap();
    sim.run_for(seconds(2));
    sim.kill(C, Crash);
    sim.run_for(seconds(5));
    aborted.end(&mut sim, hawser_protocol::batch::Outcome::Abort).unwrap();
    sim.run_until(|sim| uploaded_end(sim, scans) == 1);

    crate::write_offs::elect_the_stale_replica(&mut sim, scans);

    let listed = sim.transactions_in_doubt();
    let own = listed.iter().find(|it| it.producer_id == aborted.identity.id).unwrap();
    assert_eq!(own.decided, Some(hawser_protocol::batch::Outcome::Abort), "{listed:?}");
}

#[test]
fn records_that_a_backup_has_brought_back_are_uploaded_again_though_their_objects_were_swept() {
    let [(mut later, scans, written), (mut sim, _, _)] = [(); 2].map(|()| {
        let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2")]);
        let written = write_history(&mut sim, &mut truck, 10);
        sim.run_until(|sim| uploaded_end(sim, scans) == 10);
        (sim, scans, written)
    });
    delete_before(&mut later, scans, 10);
    later.run_for(seconds(5));
    sim.kill(A, Blackout);
    sim.checks.tiers.bucket = later.checks.tiers.bucket.clone();
    start_all(&mut sim);
    sim.run_for(seconds(10));

    configure(&mut sim, A, scans, "local.retention.ms", "1");
    offload(&mut sim, scans, 10);
    assert_eq!(sim.consume(scans), written);
}

#[test]
fn an_uploaded_batch_that_is_corrupt_on_every_remaining_disk_is_no_loss() {
    for is_resumed in [true, false] {
        let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2")]);
        let mut written = write_history(&mut sim, &mut truck, 3);
        written.extend(["the victim", "the last"].map(str::to_owned));
        written[3..].iter().for_each(|it| _ = sim.write(&truck.pack(it)));
        sim.run_until(|sim| uploaded_end(sim, scans) == 5);
        sim.run_for(seconds(2));
        let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
        [A, B, C, D].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        sim.wipe(disks[0]);
        disks[1..].iter().for_each(|&disk| sim.corrupt_within(disk, ".journal", b"the victim"));
        start_all(&mut sim);
        sim.run_for(seconds(15));

        if is_resumed {
            resume_without_empty_disks(&mut sim);
        } else {
            let told = elect_unclean(&mut sim, scans);
            assert!(!told.contains("records between offsets"), "{told}");
        }

        assert_eq!(sim.consume(scans), written);
    }
}
