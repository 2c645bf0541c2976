//! Controllers that answer, but write nothing.

use hawser_controller::Event;
use hawser_model::NodeId;
use hawser_protocol::peer::admin::Operation;

use crate::quorum::three_controllers;
use crate::world::*;

fn set_sync_time(world: &mut World, id: NodeId, time_seconds: u64) {
    world.controllers.get_mut(&id).unwrap().sync_time = seconds(time_seconds);
}

#[test]
fn a_controller_is_missing_for_as_long_as_its_disk_hangs() {
    for is_active in [false, true] {
        let mut world = three_controllers(0);
        let hung = if is_active { world.active().unwrap() } else { world.standbys()[0] };

        set_sync_time(&mut world, hung, 30);
        world.run_for(seconds(12));
        assert_eq!(world.status().missing_controllers, [hung]);

        set_sync_time(&mut world, hung, 0);
        world.run_for(seconds(55));
        assert_eq!(world.status().missing_controllers, []);
    }
}

#[test]
fn a_controller_whose_disk_is_only_slow_is_never_missing() {
    let mut world = three_controllers(0);
    let slow = world.standbys()[0];
    set_sync_time(&mut world, slow, 9);

    for _ in 0..120 {
        world.run_for(millis(500));
        assert_eq!(world.status().missing_controllers, []);
    }
}

#[test]
fn a_new_active_controller_knows_at_once_whose_disk_hangs() {
    let mut world = World::new(0, 5, 3, Default::default());
    let (old, hung) = (world.active().unwrap(), world.standbys()[0]);
    set_sync_time(&mut world, hung, 1000);
    world.run_for(seconds(12));

    world.tell(old, Event::Stop);
    world.run_for(seconds(1));

    assert_ne!(world.active(), Some(old));
    assert!(world.status().missing_controllers.contains(&hung));
}

#[test]
fn a_standby_that_is_heard_but_gets_no_entries_is_missing() {
    let mut world = three_controllers(0);
    let (active, deaf) = (world.active().unwrap(), world.standbys()[0]);

    world.cuts.insert((active, deaf));
    world.run_for(seconds(12));

    assert_eq!(world.status().missing_controllers, [deaf]);
}

#[test]
fn no_controller_is_removed_in_reliance_on_one_whose_disk_hangs() {
    let mut world = three_controllers(0);
    let [hung, sound] = world.standbys()[..] else { panic!() };
    set_sync_time(&mut world, hung, 1000);
    world.run_for(seconds(12));

    let refusal = world.operate(Operation::RemoveController(sound)).unwrap_err();

    assert!(refusal.message.contains("the quorum would be lost"), "{refusal:?}");
    world.operate(Operation::RemoveController(hung)).unwrap();
}
