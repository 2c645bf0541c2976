//! A disk that cannot be read while restored controllers start, and that has the last copy of a change.
//! See `journal/bugs/salvage-passes-over-the-last-copy.md`.

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

/// Creates a topic that [`C`] does not hear of, and then restores the controllers and one disk of [`A`].
/// Returns the other disk, which cannot be read.
fn hide_a_topic(sim: &mut Sim, has_c_seen_more: bool) -> (PartitionId, Bay) {
    let backups = back_up_controllers(sim);
    let (restored, late) = (Bay::Data(A, 0), Bay::Data(A, 1));
    let image = sim.back_up(restored);
    if has_c_seen_more {
        sim.create_partition([A, B, C]);
        sim.run_for(seconds(1));
    }
    sim.kill(C, Crash);
    let hidden = sim.create_partition([A, B]);
    black_out_brokers(sim);
    restore_controllers(sim, &backups);
    sim.restore_image(restored, &image);
    sim.break_disk(late, Fault::Eio);
    (hidden, late)
}

fn assert_awaited(sim: &mut Sim, (hidden, late): (PartitionId, Bay)) {
    start_all(sim);
    sim.run_for(seconds(10));
    assert!(!sim.has_an_active_controller(), "the controllers went on without the disk");
    assert_eq!(sim.metadata_wait().and_then(|it| it.recovery).unwrap().without, [A]);

    mount(sim, vec![late]);
    sim.run_for(seconds(10));
    assert_eq!(sim.refusal().map(|it| it.text), None);
    assert!(sim.has_an_active_controller() && sim.cluster().partition(hidden).is_some());
}

#[test]
fn a_salvage_waits_for_an_unreadable_disk_beside_a_restored_one() {
    let mut sim = Sim::with_brokers(3);
    let hidden = hide_a_topic(&mut sim, false);
    Vec::from_iter(sim.bays(B)).into_iter().for_each(|bay| sim.wipe(bay));

    assert_awaited(&mut sim, hidden);
}

#[test]
fn a_salvage_waits_for_an_unreadable_disk_although_no_disk_is_empty() {
    let mut sim = Sim::with_brokers(3);
    sim.run_for(seconds(3));
    let images = [0, 1].map(|disk| Bay::Data(B, disk)).map(|bay| (bay, sim.back_up(bay)));
    let hidden = hide_a_topic(&mut sim, true);
    images.iter().for_each(|(bay, image)| sim.restore_image(*bay, image));

    assert_awaited(&mut sim, hidden);
}

#[test]
fn the_controllers_need_no_operator_after_a_blackout_that_kills_a_disk_of_every_broker() {
    let mut sim = Sim::with_brokers(3);
    create_billing(&mut sim);
    black_out_brokers(&mut sim);
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, PowerLoss));
    [A, B, C].into_iter().for_each(|node| sim.break_disk(Bay::Data(node, 1), Fault::Eio));

    start_all(&mut sim);

    assert!(sim.run_at_most(seconds(10), Sim::has_an_active_controller));
}
