//! A backfill uses every holder, stays within its window, and outlasts any one source.

use std::collections::BTreeSet;

use hawser_storage::WorkQueue;

use crate::stage::*;

const CHUNK_BYTES: u32 = 1000;

/// A partition on [`A`], [`B`] and [`C`] with a hundred chunks of history, which begins to move to [`D`].
fn moving() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    write_history(&mut sim, &mut truck, 250);
    sim.run_for(seconds(1));
    reassign(&mut sim, scans, [A, B, D]);
    (sim, scans)
}

fn is_reply(packet: &Packet) -> bool {
    matches!(packet.message, Some(Message::RangeReply(_)))
}

/// Lets the first chunk arrive, which shows how large the gap is, and holds back all later ones.
fn hold_after_first_chunk(sim: &mut Sim) -> ObstacleId {
    let first = sim.hold(is_reply);
    sim.run_until(|sim| !sim.held(first).is_empty());
    sim.clear(first);
    let later = sim.hold(is_reply);
    sim.run_for(seconds(1));
    later
}

#[test]
fn a_large_gap_is_fetched_from_every_holder_at_once() {
    let (mut sim, scans) = moving();

    let replies = hold_after_first_chunk(&mut sim);

    let sources = BTreeSet::from_iter(sim.held(replies).iter().map(|it| it.from));
    assert_eq!(sources, [A, B, C].into());
    sim.clear_all();
    sim.audit();
    assert_eq!(brokers_of(&sim, scans), [A, B, D]);
}

#[test]
fn a_source_whose_chunks_stop_coming_costs_only_time() {
    for silent in [A, B, C] {
        let (mut sim, scans) = moving();
        let replies = hold_after_first_chunk(&mut sim);
        sim.lose(move |packet| packet.from == silent && is_backfill(packet));
        for reply in sim.take_held(replies).into_iter().filter(|it| it.from != silent) {
            sim.deliver(reply);
        }

        sim.run_for(seconds(30));

        assert_eq!(brokers_of(&sim, scans), [A, B, D]);
        sim.clear_all();
        sim.audit();
    }
}

#[test]
fn a_disk_is_asked_for_no_more_than_its_window_however_many_replicas_it_lacks() {
    let mut sim = Sim::with(Setup { disks_per_broker: 1, ..short_memory(4) });
    let partitions = [(); 30].map(|()| sim.create_partition([A, B, C]));
    for id in partitions {
        let mut truck = sim.sender(id);
        write_history(&mut sim, &mut truck, 6);
    }
    sim.run_for(seconds(1));
    let requests = sim.hold(|packet| matches!(packet.message, Some(Message::RangeRequest(_))));

    partitions.into_iter().for_each(|id| reassign(&mut sim, id, [A, B, D]));
    sim.run_for(seconds(2));

    let bytes = sim.held(requests).iter().map(|packet| match &packet.message {
        Some(Message::RangeRequest(request)) => request.max_bytes,
        _ => 0,
    });
    assert_eq!(bytes.sum::<u32>(), 12 * CHUNK_BYTES);
    sim.clear_all();
    sim.audit();
    assert!(partitions.iter().all(|&id| brokers_of(&sim, id) == [A, B, D]));
}

#[test]
fn the_status_says_whether_a_move_waits_for_its_source_or_for_its_disk() {
    let (mut sim, scans) = moving();
    let replies = hold_after_first_chunk(&mut sim);
    let limit_after_a_while = |sim: &mut Sim| {
        sim.run_for(millis(2500));
        status(sim, A).moves.remove(0).limited_by.unwrap_or_default()
    };
    let limit = limit_after_a_while(&mut sim);
    assert!(limit.starts_with("reading from broker "), "{limit:?}");

    let disk = sim.disk_holding(scans, D);
    sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Maintenance);
    sim.clear(replies);

    assert_eq!(limit_after_a_while(&mut sim), format!("broker {D}'s disk"));
}
