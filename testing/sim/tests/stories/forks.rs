//! Ways in which controllers once went on without an acknowledged change, or dropped a sound log.

use hawser_model::MetadataLogId;
use hawser_model::metadata::Witness;
use hawser_protocol::peer::admin::{Recovery, Request};

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

#[test]
fn reports_that_a_paused_controller_reads_late_vouch_for_no_restored_one() {
    let mut sim = Sim::with_brokers(3);
    sim.create_partition([A, B, C]);
    let backups = back_up_controllers(&mut sim);
    let [first, second, sleeper] = CONTROLLERS;
    [first, second].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(3));
    sim.pause(sleeper);
    sim.run_for(millis(600));
    black_out_brokers(&mut sim);
    start(&mut sim, &[first, second, A, B]);
    sim.run_until(|sim| sim.is_ready(A) && sim.is_ready(B));
    let unheard = sim.lose(move |it| it.to == sleeper);
    let fresh = sim.create_partition([A, B]);

    [A, B, first, second].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.restore_image(Bay::Store(first), &backups[0]);
    sim.restore_image(Bay::Store(second), &backups[1]);
    sim.checks.expect_lost_decisions();
    sim.clear(unheard);
    start(&mut sim, &[first, second, C]);
    sim.run_for(seconds(5));
    sim.resume(sleeper);

    assert_awaited(&mut sim, &[A, B]);
    start_all(&mut sim);
    assert_recovered(&mut sim, fresh);
}

fn assert_recovered(sim: &mut Sim, partition: PartitionId) {
    sim.run_for(seconds(15));
    assert_eq!(sim.refusal().map(|it| it.text), None);
    assert!(sim.has_an_active_controller() && sim.cluster().partition(partition).is_some());
}

#[test]
fn brokers_whose_disks_are_not_mounted_are_awaited_if_they_are_half() {
    for are_controllers_emptied in [false, true] {
        let mut sim = Sim::with_brokers(3);
        sim.create_partition([A, B, C]);
        sim.kill(C, Crash);
        let backups = back_up_controllers(&mut sim);
        let fresh = sim.create_partition([A, B]);
        black_out_brokers(&mut sim);
        match are_controllers_emptied {
            true => lose(&mut sim, &CONTROLLERS),
            false => restore_controllers(&mut sim, &backups),
        }
        let bays = Vec::from_iter([A, B].into_iter().flat_map(|node| sim.bays(node)));
        let unmounted = Vec::from_iter(bays.iter().map(|&bay| sim.back_up(bay)));
        bays.iter().for_each(|&bay| sim.wipe(bay));

        start_all(&mut sim);
        assert_awaited(&mut sim, &[A, B]);
        assert!(sim.metadata_wait().unwrap().text.contains("those that brokers 1, 2 had: mount"));

        [A, B].into_iter().for_each(|node| sim.kill(node, Crash));
        bays.iter().zip(&unmounted).for_each(|(&bay, disk)| sim.restore_image(bay, disk));
        start_all(&mut sim);
        assert_recovered(&mut sim, fresh);
    }
}

#[test]
fn a_recovery_takes_the_newest_copy_whichever_controller_cannot_hear_its_broker() {
    for deaf in CONTROLLERS {
        let mut sim = Sim::with_brokers(3);
        sim.create_partition([A, B, C]);
        sim.kill(B, Crash);
        let late = sim.create_partition([A, C]);
        black_out_brokers(&mut sim);
        lose(&mut sim, &CONTROLLERS);
        sim.bays(A).for_each(|bay| sim.wipe(bay));
        sim.break_disk(Bay::Data(C, 1), Fault::Eio);
        let cut = sim.lose(move |it| it.from == C && it.to == deaf);
        start_all(&mut sim);
        assert_awaited(&mut sim, &[C]);

        assert!(sim.recover_controllers(None));

        sim.clear(cut);
        assert_recovered(&mut sim, late);
    }
}

fn assert_ignored(sim: &mut Sim, consent: Recovery) {
    let term = sim.cluster().position.term;
    sim.ask(A, Request::Recover(consent.into()));
    assert!(!sim.run_at_most(seconds(10), |sim| !sim.has_an_active_controller()));
    assert_eq!(sim.cluster().position.term, term);
}

#[test]
fn no_controller_drops_its_log_for_a_history_that_no_broker_offers() {
    let (mut sim, ..) = three_replicas();
    let metadata_log_id = MetadataLogId::new(12345);
    let from = Some(Witness { metadata_log_id, ..sim.cluster().witness().unwrap() });

    assert_ignored(&mut sim, Recovery { from, term: u64::MAX, ..Recovery::default() });
}

#[test]
fn the_choice_of_a_history_that_arrives_after_the_opposite_one_is_ignored() {
    let (mut sim, _) = crate::histories::with_two_histories();
    let term = sim.metadata_wait().unwrap().term;
    [C, D].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    assert!(sim.recover_controllers(Some(A)));
    sim.run_for(seconds(5));
    let offered = sim.metadata_wait().unwrap().histories.into_iter().find(|it| it.0 == C);

    assert_ignored(
        &mut sim,
        Recovery { from: Some(offered.unwrap().1), term, ..Recovery::default() },
    );
}

#[test]
fn a_choice_that_a_broker_of_level_4_passes_on_without_its_term_is_obeyed() {
    let (mut sim, _) = crate::histories::with_two_histories();
    [C, D].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    assert!(sim.recover_controllers(Some(A)));
    sim.run_for(seconds(5));
    let offered = sim.metadata_wait().unwrap().histories.into_iter().find(|it| it.0 == C);

    let consent = Recovery { from: Some(offered.unwrap().1), ..Recovery::default() };
    sim.ask(A, Request::Recover(consent.into()));

    assert!(sim.run_at_most(seconds(1), |sim| !sim.has_an_active_controller()));
}

fn is_a_copy(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Some(Message::ToController(hawser_protocol::peer::control::FromBroker::Metadata(_)))
    )
}

#[test]
fn a_recovery_waits_for_the_copy_that_another_controller_has_yet_to_pass_on() {
    for deaf in CONTROLLERS {
        let mut sim = Sim::with_brokers(3);
        sim.create_partition([A, B, C]);
        sim.kill(B, Crash);
        let late = sim.create_partition([A, C]);
        black_out_brokers(&mut sim);
        lose(&mut sim, &CONTROLLERS);
        sim.lose(move |it| it.to == deaf && (it.from == C || it.from != B && is_a_copy(it)));
        start(&mut sim, &[&CONTROLLERS[..], &[B, C]].concat());

        for _ in 0..50 {
            sim.ask(
                B,
                Request::Recover(Recovery { without: vec![A, C], ..Recovery::default() }.into()),
            );
            sim.run_for(millis(300));
        }

        assert!(sim.cluster().partition(late).is_some());
    }
}

#[test]
fn controllers_that_have_dropped_their_log_go_on_with_no_other_history_than_the_chosen_one() {
    let (mut sim, _) = crate::histories::with_two_histories();
    [C, D].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    sim.run_for(seconds(5));
    let wait = sim.metadata_wait().unwrap();
    let from = wait.histories.iter().find(|it| it.0 == A).map(|it| it.1);
    let without = Vec::from_iter(wait.histories.iter().map(|it| it.0));
    let consent =
        Request::Recover(Recovery { from, without: without.clone(), ..Recovery::default() }.into());
    sim.ask(C, consent.clone());
    sim.run_until(|sim| !sim.has_an_active_controller());
    sim.run_for(millis(50));

    without.into_iter().for_each(|node| sim.kill(node, Crash));

    for _ in 0..60 {
        sim.ask(C, consent.clone());
        assert!(!sim.run_at_most(millis(300), Sim::has_an_active_controller));
    }
}

#[test]
fn brokers_whose_disks_had_all_failed_before_a_blackout_vouch_with_those_disks() {
    let (mut sim, ..) = three_replicas();
    let bays = Vec::from_iter([A, B].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Eio));
    sim.run_until(|sim| {
        let mut disks =
            [A, B].into_iter().flat_map(|it| sim.cluster().broker(it).unwrap().disks.values());
        disks.all(|it| !it.state.is_in_use())
    });
    sim.kill(A, Blackout);
    bays.iter().for_each(|&bay| sim.heal_disk(bay));

    start(&mut sim, &[&CONTROLLERS[..], &[A, B]].concat());

    assert!(sim.run_at_most(seconds(20), Sim::has_an_active_controller));
}

/// A cluster without topics, which A and B have yet to join.
fn founded_by_one() -> Sim {
    let mut sim = Sim::with_brokers(3);
    for node in [A, B] {
        sim.kill(node, Crash);
        sim.bays(node).for_each(|bay| sim.wipe(bay));
        sim.run_for(seconds(1));
        sim.operate(Operation::RemoveBroker(node)).unwrap();
    }
    sim
}

#[test]
fn a_power_cut_before_the_first_disks_are_attached_needs_no_operator() {
    let mut sim = founded_by_one();
    let unheard = sim.lose(|it| format!("{it:?}").contains("OpenedDisk"));
    start_all(&mut sim);
    sim.run_until(|sim| sim.cluster().brokers().len() == 3);
    sim.run_for(millis(100));
    sim.nodes().for_each(|node| sim.kill(node, PowerLoss));
    sim.clear(unheard);

    start_all(&mut sim);

    assert!(sim.run_at_most(seconds(20), Sim::has_an_active_controller));
}

#[test]
fn unmounted_disks_are_awaited_although_the_backup_is_from_before_any_would_open() {
    let mut sim = founded_by_one();
    let bays = Vec::from_iter([A, B].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Eio));
    start_all(&mut sim);
    sim.run_until(|sim| sim.cluster().brokers().len() == 3);
    sim.run_for(millis(100));
    let backups = back_up_controllers(&mut sim);
    black_out_brokers(&mut sim);
    bays.iter().for_each(|&bay| sim.heal_disk(bay));
    start(&mut sim, &[A, B]);
    sim.run_for(seconds(10));
    sim.create_partition([A, B]);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    bays.iter().for_each(|&bay| sim.wipe(bay));

    start_all(&mut sim);

    assert_awaited(&mut sim, &[A, B]);
}

/// See `journal/bugs/backup-lists-a-founder-without-disks.md`.
#[test]
fn unmounted_disks_are_awaited_although_the_backup_is_from_before_they_were_attached() {
    let mut sim = founded_by_one();
    let unheard = sim.lose(|it| format!("{it:?}").contains("OpenedDisk"));
    start_all(&mut sim);
    sim.run_until(|sim| sim.cluster().brokers().len() == 3);
    sim.run_for(millis(100));
    let backups = back_up_controllers(&mut sim);
    sim.kill(C, Crash);
    sim.clear(unheard);
    sim.run_for(seconds(1));
    sim.create_partition([A, B]);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    [A, B].into_iter().for_each(|node| sim.bays(node).for_each(|bay| sim.wipe(bay)));

    start_all(&mut sim);

    assert_awaited(&mut sim, &[A, B]);
}

/// A new controller's first change has no records, so a broker need not store it.
#[test]
fn two_controllers_that_lose_an_empty_change_just_after_it_is_published_fork_nothing() {
    let kinds = [[false, false], [false, true], [true, false], [true, true]];
    for [is_restored, do_brokers_crash] in kinds {
        for (delay, spared) in [0, 1, 5].into_iter().flat_map(|it| CONTROLLERS.map(|id| (it, id))) {
            let mut sim = Sim::with_brokers(3);
            let billing = create_billing(&mut sim);
            let (backups, before) = (back_up_controllers(&mut sim), sim.cluster().position);
            let deposed = sim.active_controller().unwrap();
            sim.kill(deposed, Crash);
            sim.run_until(|sim| sim.cluster().position.term > before.term);
            sim.run_for(millis(delay));

            sim.checks.allow_lost_decisions(true);
            for (node, backup) in CONTROLLERS.into_iter().zip(&backups).filter(|it| it.0 != spared)
            {
                sim.kill(node, PowerLoss);
                match is_restored {
                    true => sim.restore_image(Bay::Store(node), backup),
                    false => sim.wipe(Bay::Store(node)),
                }
            }
            if do_brokers_crash {
                black_out_brokers(&mut sim);
            }
            start_all(&mut sim);

            assert_recovered(&mut sim, billing);
            assert_whole(&mut sim, billing);
        }
    }
}
