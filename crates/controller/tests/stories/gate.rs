//! No move fills a disk, gives up a copy or a rack, or holds up a repair.

use hawser_controller::Settings;
use hawser_model::metadata::{DiskState, Topic};
use hawser_model::{NodeId, Nonce, PartitionId};
use hawser_protocol::peer::admin::{Layout, Operation, Place, Reply, Request};
use hawser_protocol::peer::control::AskId;

use crate::world::*;

const E: NodeId = NodeId::new(5);
const F: NodeId = NodeId::new(6);

/// With three racks, [`A`] and [`D`] share one, as do [`B`] and [`E`].
fn cluster(brokers: u32, racks: Option<u32>) -> World {
    let settings = Settings { repair_grace: seconds(20), ..Settings::default() };
    let mut world = World::new(0, 1, 0, settings);
    (0..brokers)
        .for_each(|n| world.add_broker(racks.map(|it| format!("rack-{}", n % it)).as_deref()));
    world.run_for(seconds(2));
    world
}

fn limit_disks(world: &mut World, broker: NodeId, bytes: u64) {
    world.broker(broker).disks.iter_mut().for_each(|it| it.total_bytes = bytes);
}

fn reassign(partition: PartitionId, brokers: &[NodeId]) -> Operation {
    Operation::Reassign {
        partition,
        brokers: brokers.to_vec(),
        may_change_replication_factor: false,
    }
}

fn drain(broker: NodeId) -> Operation {
    Operation::Drain { broker, disk: None }
}

fn fullest_percent(world: &mut World) -> u64 {
    let disks = world.status().brokers.into_iter().flat_map(|it| it.disks);
    disks.map(|it| 100 - 100 * it.free_bytes / it.total_bytes).max().unwrap()
}

#[test]
fn a_repair_stops_at_the_ceiling_and_says_so_but_a_last_copy_goes_past_it() {
    let mut world = cluster(4, None);
    [A, B, C, D].into_iter().for_each(|it| limit_disks(&mut world, it, 75 * GIB));
    let partitions = world.create_topic("scans", 160);
    world.sizes.extend(partitions.iter().map(|&id| (id, GIB)));
    world.run_for(seconds(2));
    assert_eq!(fullest_percent(&mut world), 80);

    world.kill(D);
    world.run_for(seconds(60));
    assert_eq!(fullest_percent(&mut world), 84);
    let status = world.status();
    assert!(status.under_replicated[0].waiting_for[0].contains("beyond 85%"), "{status:?}");
    assert!(status.move_obstacles[0].contains("beyond 85%"), "{status:?}");

    world.kill(C);
    world.run_for(seconds(60));
    assert!((95..=99).contains(&fullest_percent(&mut world)));
}

#[test]
fn small_replicas_are_repaired_on_a_file_system_that_another_program_has_nearly_filled() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.sizes.insert(scans, GIB);
    world.broker(D).disks.iter_mut().for_each(|it| it.foreign_bytes = 950 * GIB);

    world.kill(C);
    world.run_for(seconds(25));

    assert_eq!(world.nodes(scans), [A, B, D]);
}

#[test]
fn a_move_whose_disk_fills_meanwhile_gives_its_space_back() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.sizes.insert(scans, 100 * GIB);
    world.broker(D).lagging = true;
    world.run_for(seconds(1));
    world.operate(reassign(scans, &[A, B, D])).unwrap();

    world.broker(D).disks.iter_mut().for_each(|it| it.foreign_bytes = 895 * GIB);
    world.settle();

    assert_eq!(world.nodes(scans), [A, B, C]);
}

#[test]
fn a_move_to_a_disk_of_unknown_space_is_refused() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.sizes.insert(scans, GIB);
    let controller = world.active().unwrap();
    [D, controller].into_iter().for_each(|it| world.kill(it));
    world.start(controller);
    world.run_for(seconds(10));

    let refusal = world.operate(reassign(scans, &[A, B, D])).unwrap_err();

    assert!(refusal.message.contains("does not know its free space"), "{refusal:?}");
}

#[test]
fn a_drain_and_a_dead_broker_do_not_wait_for_each_others_slots() {
    let mut world = cluster(5, None);
    let partitions = world.create_topic("scans", 100);
    world.sizes.extend(partitions.iter().map(|&id| (id, GIB)));
    world.run_for(seconds(1));

    world.kill(C);
    world.operate(drain(B)).unwrap();
    world.run_for(seconds(25));
    world.settle();

    assert_eq!([B, C].map(|it| world.replicas_on(it)), [0, 0]);
}

#[test]
fn moves_of_whole_partitions_keep_no_repair_waiting() {
    for is_drain in [false, true] {
        let mut world = cluster(5, None);
        let moved = [(); 8].map(|()| world.create_partition(&[A, C, E]));
        let short = world.create_partition(&[A, B]);
        world.sizes.extend(moved.map(|id| (id, GIB)));
        world.broker(D).lagging = true;
        // Only D has space, and its slots are taken.
        for broker in [B, C, E] {
            world.broker(broker).disks.iter_mut().for_each(|it| it.foreign_bytes = it.total_bytes);
        }
        world.run_for(seconds(1));
        match is_drain {
            true => _ = world.operate(drain(C)).unwrap(),
            false => {
                moved.iter().for_each(|&it| _ = world.operate(reassign(it, &[A, D, E])).unwrap())
            }
        }
        world.run_for(seconds(1));

        world.disk(B, short).state = DiskState::Failed;
        world.run_for(seconds(1));

        assert_eq!(world.nodes(short), [A, B, D]);
    }
}

#[test]
fn no_drain_puts_copies_on_both_ends_of_a_broken_link() {
    let mut world = cluster(6, None);
    let partitions = [(); 12].map(|()| world.create_partition(&[D, A, B]));
    world.break_link(D, E);
    world.run_for(seconds(1));

    world.operate(drain(A)).unwrap();
    world.settle();

    assert!(partitions.iter().all(|&id| !world.nodes(id).contains(&E)));
}

#[test]
fn a_drain_goes_back_if_its_target_turns_out_not_to_reach_a_follower() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;
    world.operate(drain(C)).unwrap();
    world.run_for(seconds(1));
    world.break_link(B, D);
    world.run_for(seconds(1));

    world.broker(D).lagging = false;
    world.settle();

    assert_eq!(world.nodes(scans), [A, B, C]);
    assert!(world.status().move_obstacles[0].contains("cannot reach"));
}

#[test]
fn no_preferred_election_takes_a_replica_out_of_the_isr() {
    let mut world = cluster(3, None);
    let scans = world.create_partition(&[A, B, C]);
    world.operate(reassign(scans, &[B, A, C])).unwrap();
    world.break_link(B, C);

    world.run_for(seconds(15));

    assert_eq!((world.leader(scans), world.is_at_rest()), (Some(A), true));
}

#[test]
fn a_requested_move_across_a_broken_link_is_given_up_and_costs_no_copy() {
    let mut world = cluster(4, None);
    let pair = world.create_partition(&[A, B]);
    world.break_link(C, D);
    world.run_for(seconds(1));

    world.operate(reassign(pair, &[C, D])).unwrap();
    world.settle();

    assert_eq!(world.nodes(pair), [A, B]);
}

#[test]
fn a_replica_that_cannot_reach_its_leader_is_replaced_after_the_grace() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.break_link(A, C);

    world.run_for(seconds(19));
    assert_eq!(world.nodes(scans), [A, B, C]);
    world.run_for(seconds(3));

    assert_eq!(world.nodes(scans), [A, B, D]);
}

#[test]
fn a_requested_replica_that_is_never_filled_keeps_no_partition_short() {
    for is_cut_off in [true, false] {
        let mut world = cluster(5, None);
        let scans = world.create_partition(&[A, B, C]);
        match is_cut_off {
            true => [A, B].into_iter().for_each(|it| world.break_link(it, D)),
            false => world.broker(D).lagging = true,
        }
        world.kill(C);
        world.run_for(seconds(1));

        world.operate(reassign(scans, &[A, B, D])).unwrap();
        world.run_for(seconds(40));

        assert_eq!(world.nodes(scans), [A, B, E]);
    }
}

#[test]
fn a_requested_move_to_a_broker_that_stays_cut_off_is_given_up() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    [A, B, C].into_iter().for_each(|it| world.break_link(it, D));

    world.operate(reassign(scans, &[A, B, D])).unwrap();
    world.run_for(seconds(25));
    assert_eq!(world.nodes(scans), [A, B, C, D]);
    world.run_for(seconds(10));

    assert_eq!(world.nodes(scans), [A, B, C]);
}

fn restart_as_laggard(world: &mut World, broker: NodeId) {
    world.kill(broker);
    world.broker(broker).lagging = true;
    world.start(broker);
}

#[test]
fn a_replica_that_never_catches_up_is_replaced_and_its_disk_is_not_filled_again() {
    let mut world = cluster(4, None);
    world.create_topic("scans", 40);
    restart_as_laggard(&mut world, C);
    world.run_for(seconds(15));
    let awaited = &world.status().under_replicated[0].waiting_for[0];
    assert!(awaited.contains("gained nothing"), "{awaited}");

    world.run_for(seconds(600));

    assert!(world.is_at_rest() && world.replicas_on(C) == 0);
}

#[test]
fn lag_that_many_brokers_share_starts_no_copies() {
    let mut world = cluster(5, None);
    let partitions = [[A, B, C], [A, B, D]].map(|it| world.create_partition(&it));
    [C, D].into_iter().for_each(|it| restart_as_laggard(&mut world, it));

    world.run_for(seconds(100));

    assert_eq!(partitions.map(|id| world.nodes(id)), [[A, B, C], [A, B, D]]);
    assert!(world.status().under_replicated[0].waiting_for[0].contains("none is replaced"));
}

#[test]
fn a_broker_that_keeps_crashing_is_replaced_although_each_copy_outlasts_its_outages() {
    let mut world = cluster(4, None);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;
    let mut newcomers = Vec::new();
    for _ in 0..6 {
        world.kill(C);
        world.run_for(seconds(8));
        world.start(C);
        world.run_for(seconds(2));
        newcomers.extend(world.partition(scans).replicas.get(3).map(|it| it.id));
    }
    assert!(
        newcomers.len() == 4 && newcomers.iter().all(|it| *it == newcomers[0]),
        "{newcomers:?}"
    );

    world.broker(D).lagging = false;
    world.settle();
    assert_eq!(world.nodes(scans), [A, B, D]);
}

#[test]
fn a_reassignment_keeps_no_replica_on_the_broker_that_it_was_to_leave() {
    let mut world = cluster(5, None);
    let scans = world.create_partition(&[A, B, C]);
    world.kill(C);

    world.operate(reassign(scans, &[D, B, C])).unwrap();
    world.run_for(seconds(25));

    assert_eq!(world.nodes(scans), [D, B, E]);
}

#[test]
fn relief_puts_no_two_copies_in_one_rack() {
    let mut world = cluster(4, Some(3));
    [B, C].into_iter().for_each(|it| limit_disks(&mut world, it, 22 * GIB));
    let partitions = world.create_topic("scans", 40);
    world.sizes.extend(partitions.iter().map(|&id| (id, GIB)));

    assert_eq!(world.wait_for(seconds(200), |it| it.replicas_on(B) + it.replicas_on(C) < 80), None);
}

#[test]
fn a_disk_whose_largest_replicas_fit_nowhere_is_relieved_of_small_ones() {
    let mut world = cluster(4, None);
    limit_disks(&mut world, A, 500 * GIB);
    limit_disks(&mut world, D, 100 * GIB);
    for gibibytes in [[100; 8].as_slice(), &[2; 60]].concat() {
        let id = world.create_partition(&[B, A, C]);
        world.sizes.insert(id, gibibytes * GIB);
    }
    world.run_for(seconds(2));
    assert!(fullest_percent(&mut world) > 85);

    world.run_for(seconds(200));

    assert!(world.replicas_on(D) > 0);
}

#[test]
fn a_drain_waits_for_the_other_broker_of_its_rack_and_says_so() {
    let mut world = cluster(6, Some(3));
    let scans = world.create_partition(&[A, B, C]);
    world.kill(E);

    world.operate(drain(B)).unwrap();
    world.run_for(seconds(10));
    assert_eq!(world.nodes(scans), [A, B, C]);
    assert!(world.status().move_obstacles[0].contains("waits for broker 5"));

    world.start(E);
    world.settle();
    assert_eq!(world.nodes(scans), [A, E, C]);
}

#[test]
fn a_cancelled_move_leaves_no_pin() {
    let mut world = cluster(6, Some(3));
    let scans = world.create_topic("scans", 1)[0];
    let home = world.nodes(scans);
    let twin = NodeId::new((home[0].get() + 2) % 6 + 1);
    world.broker(twin).lagging = true;
    world.operate(reassign(scans, &[home[0], home[1], twin])).unwrap();
    world.operate(Operation::Cancel(scans)).unwrap();
    world.broker(twin).lagging = false;
    assert_eq!(world.operate(Operation::Rebalance).unwrap().remarks, [""; 0]);

    [C, F].into_iter().for_each(|it| world.kill(it));
    world.run_for(seconds(30));
    [C, F].into_iter().for_each(|it| world.start(it));
    world.settle();

    let totals = world.status().totals;
    assert_eq!(totals.poorly_spread + totals.poorly_spread_on_request, 0);
}

#[test]
fn a_partition_that_was_moved_gains_its_replicas_like_the_others() {
    let mut world = World::new(0, 1, 1, Settings { is_standalone: true, ..Settings::default() });
    let partition = world.create_topic(Topic::GROUPS, 1)[0];
    let to = Place { broker: A, disk: world.broker(A).disks[1].id };
    world.operate(Operation::MoveToDisk { partition, to }).unwrap();

    (0..2).for_each(|_| world.add_broker(None));
    world.settle();

    assert_eq!(world.nodes(partition).len(), 3);
}

#[test]
fn a_large_drain_is_refused_for_a_topic_that_comes_late_among_its_replicas() {
    let mut world = cluster(4, None);
    world.create_topic("scans", 7000);
    let everywhere = Layout::Counts { partitions: Some(2), replicas: Some(4) };
    world.try_create("everywhere", everywhere).unwrap();

    assert!(world.operate(drain(B)).unwrap_err().message.contains("everywhere"));
}

#[test]
fn the_repeat_of_a_large_drain_is_answered() {
    let mut world = cluster(4, None);
    world.create_topic("scans", 1200);
    let id = AskId { boot: Nonce::new(7), serial: 1 };
    let request = Request::Operate { operations: vec![drain(B)], dry_run: false };
    world.ask_as(id, request.clone(), seconds(5)).unwrap();

    let Some(Reply::Plans(plans)) = world.ask_as(id, request, seconds(5)) else { panic!() };

    assert!(plans[0].as_ref().unwrap().remarks[0].contains("900 moves"));
}
