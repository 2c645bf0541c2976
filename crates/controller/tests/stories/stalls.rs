//! Controllers that answer, but write nothing, or have no space to write more.

use hawser_controller::Event;
use hawser_model::NodeId;
use hawser_protocol::peer::admin::{Layout, Operation, Reply, Request};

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

#[test]
fn the_metadata_does_not_outgrow_a_full_controller() {
    const LAYOUT: Layout = Layout::Counts { partitions: Some(500), replicas: Some(3) };
    for is_active in [false, true] {
        let mut world = three_controllers(0);
        let full = if is_active { world.active().unwrap() } else { world.standbys()[0] };
        let (first, disk) = (world.create_topic("first", 1), world.controllers[&full].disk.clone());
        disk.set_capacity(Some(disk.used_bytes()));

        let refusal = (0..100).find_map(|n| world.try_create(&format!("t{n}"), LAYOUT).err());

        assert!(refusal.unwrap().message.contains(&format!("controller {full} is full")));
        assert_eq!(world.status().full_controllers, [full]);
        let deletion = world.ask(Request::DeleteTopics(vec![first[0].topic]));
        assert_eq!(deletion, Reply::Each(vec![Ok(())]));

        disk.set_capacity(None);
        world.run_for(seconds(70));
        assert_eq!(world.status().full_controllers, []);
        assert!(world.try_create("last", LAYOUT).is_ok());
    }
}
