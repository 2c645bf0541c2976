//! No read or search costs a disk its leaderships, or orders more work than it names.

use hawser_model::{Offset, Timestamp};
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::messages::FetchRequest;
use hawser_sim::clients::requests::{self, NO_EPOCH, Want};
use hawser_storage::{Options, WorkQueue};

use crate::stage::*;

const GREATEST_TIMESTAMP: i64 = -3;

/// Writes once a second, and says for how many seconds [`A`] went on leading, up to `most`.
fn seconds_led(sim: &mut Sim, scans: PartitionId, truck: &mut Sender, most: usize) -> usize {
    let leads = |second: &usize| {
        sim.write(&truck.pack(&format!("second {second}")));
        sim.run_for(seconds(1));
        sim.leader(scans) == Some(A)
    };
    (0..most).take_while(leads).count()
}

fn with_a_search_that_does_not_end() -> (Sim, PartitionId, Sender) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    write_history(&mut sim, &mut truck, 10);
    let disk = sim.disk_holding(scans, A);
    sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Reads);
    sim.begin(A, &requests::list_offset(&sim.target(scans), GREATEST_TIMESTAMP), 7);
    (sim, scans, truck)
}

#[test]
fn a_slow_read_does_not_stall_a_disk_that_still_writes() {
    let (mut sim, scans, mut truck) = with_a_search_that_does_not_end();
    assert_eq!(seconds_led(&mut sim, scans, &mut truck, 10), 10);
}

#[test]
fn a_disk_whose_reads_hang_for_good_stops_leading_though_it_writes() {
    let (mut sim, scans, mut truck) = with_a_search_that_does_not_end();
    assert!(seconds_led(&mut sim, scans, &mut truck, 15) < 15);
}

#[test]
fn a_partition_that_one_list_offsets_names_twice_is_not_searched() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("parcel"));
    let mut request = requests::list_offset(&sim.target(scans), GREATEST_TIMESTAMP);
    request.topics.push(request.topics[0].clone());

    let response = sim.request(A, &request, 7).unwrap();
    let codes = response.topics.iter().map(|topic| topic.partitions[0].error_code);
    assert_eq!(codes.collect::<Vec<_>>(), [ErrorCode::InvalidRequest.code(); 2]);
}

#[test]
fn a_partition_that_one_fetch_names_many_times_is_read_once() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    write_history(&mut sim, &mut truck, 10);
    let (target, want) =
        (sim.target(scans), Want { offset: Offset::ZERO, leader_epoch: NO_EPOCH, max_bytes: 1 });
    let request: FetchRequest = requests::fetch(&vec![(&target, want); 100], millis(100));

    assert_eq!(sim.request(A, &request, 16).unwrap().responses[0].partitions.len(), 1);
}

#[test]
fn a_fetch_waits_for_its_min_bytes_although_the_records_have_left_memory() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    write_history(&mut sim, &mut truck, 30);
    sim.run_for(seconds(60));
    let want = Want { offset: Offset::ZERO, leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let fetch = requests::fetch(&[(&sim.target(scans), want)], seconds(2));
    let [modest, greedy] =
        [1000, 1 << 20].map(|it| sim.begin(A, &fetch.clone().with_min_bytes(it), 16));

    sim.run_for(seconds(1));
    assert_eq!((modest.is_answered(), greedy.is_answered()), (true, false));

    let response = sim.finish::<FetchRequest>(&greedy).unwrap();
    assert!(response.responses[0].partitions[0].records.as_ref().is_some_and(|it| !it.is_empty()));
}

#[test]
fn a_fetch_does_not_count_thousands_of_batches_again_at_every_append() {
    let mut sim = Sim::with(Setup { storage: Options::default(), ..Setup::default() });
    let scans = sim.create_partition([A, B, C]);
    let want = Want { offset: Offset::ZERO, leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let fetch = requests::fetch(&[(&sim.target(scans), want)], seconds(5)).with_min_bytes(1 << 20);
    let pending = sim.begin(A, &fetch, 16);
    let write = |sim: &mut Sim, numbers: std::ops::Range<u32>| {
        numbers.for_each(|it| drop(sim.send(A, &Parcel::plain(scans, &it.to_string()))));
        sim.run_for(millis(500));
    };

    write(&mut sim, 0..900);
    assert!(!pending.is_answered());
    write(&mut sim, 900..1100);
    assert!(pending.is_answered());
}

#[test]
fn the_reads_of_clients_that_have_gone_do_not_hold_up_the_next() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    write_history(&mut sim, &mut truck, 10);
    let disk = sim.disk_holding(scans, A);
    sim.drive(disk).pace = Pace::Slow(millis(20));
    let want = Want { offset: Offset::ZERO, leader_epoch: NO_EPOCH, max_bytes: 1 };
    let request: FetchRequest = requests::fetch(&[(&sim.target(scans), want)], millis(100));
    sim.weather.breaks = 1.0;
    (0..1000).for_each(|_| _ = sim.begin(A, &request, 16));
    sim.weather.breaks = 0.0;
    sim.run_for(millis(100));

    assert_eq!(sim.fetch_at(A, scans, 0).map(|batches| batches.is_empty()), Ok(false));

    let reads = sim.coverage().times("disk: history read");
    assert!((50..200).contains(&reads), "{reads} reads");
}

#[test]
fn a_retry_that_needs_its_append_time_is_answered_although_each_read_outlasts_its_request() {
    let mut sim = Sim::with(short_memory(3));
    let stamped = [("message.timestamp.type", "LogAppendTime")];
    let scans = sim.create_partition_with([A, B, C], &stamped);
    let mut truck = sim.sender(scans);
    let scan = truck.pack("scan");
    sim.write(&scan);
    (0..5).for_each(|_| _ = sim.write(&truck.pack("later")));
    let mut other = sim.sender(scans);
    write_history(&mut sim, &mut other, 30);
    let (disk, target) = (sim.disk_holding(scans, A), sim.target(scans));
    let request = requests::produce(&[(&target, &scan.batch)], seconds(1));
    let retry = |()| {
        let hung = Pace::WorkQueueHung(WorkQueue::Reads);
        let pace = std::mem::replace(&mut sim.drive(disk).pace, hung);
        let pending = sim.begin(A, &request, 9);
        sim.run_for(millis(1500));
        sim.drive(disk).pace = pace;
        sim.receipt(&pending)
    };

    assert_eq!([(); 2].map(retry), [Err(ErrorCode::RequestTimedOut), Ok(0)]);
}

/// The leader has a segment for each of these batches, and none in memory.
fn with_many_segments() -> (Sim, Vec<Parcel>) {
    let mut sim = Sim::with(short_memory(3));
    let scans = sim.create_partition_with([A, B, C], &[("segment.bytes", "1024")]);
    let mut truck = sim.sender(scans);
    let sent = Vec::from_iter((0..300).map(|number| truck.pack(&format!("{number:.<1000}"))));
    sent.iter().for_each(|scan| _ = sim.write(scan));
    sim.run_for(seconds(30));
    (sim, sent)
}

/// Sends a batch again on `N` connections at once. A read that it needs outlasts them all.
fn retry_slowly<const N: usize>(sim: &mut Sim, scan: &Parcel) -> [Result<u64, ErrorCode>; N] {
    let (disk, target) = (sim.disk_holding(scan.partition, A), sim.target(scan.partition));
    let request = requests::produce(&[(&target, &scan.batch)], seconds(1));
    let pace = std::mem::replace(&mut sim.drive(disk).pace, Pace::WorkQueueHung(WorkQueue::Reads));
    let pending = [(); N].map(|()| sim.begin(A, &request, 9));
    sim.run_for(millis(1500));
    sim.drive(disk).pace = pace;
    pending.map(|it| sim.receipt(&it))
}

#[test]
fn a_retry_of_a_recent_batch_does_not_wait_for_hundreds_of_older_segments_to_be_read() {
    let (mut sim, sent) = with_many_segments();

    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Err(ErrorCode::RequestTimedOut)]);
    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Ok(276)]);
}

#[test]
fn a_retry_of_one_of_a_partitions_last_batches_needs_no_read_although_they_have_left_memory() {
    let (mut sim, sent) = with_many_segments();

    for recent in [292, 284] {
        assert_eq!(retry_slowly(&mut sim, &sent[recent]), [Ok(recent as u64)]);
    }
}

#[test]
fn nor_does_a_retry_of_an_old_one() {
    let (mut sim, sent) = with_many_segments();
    for old in [0, 150] {
        let reads = (0..20).position(|_| retry_slowly(&mut sim, &sent[old]) == [Ok(old as u64)]);
        assert!(reads.is_some_and(|it| it <= 3), "{reads:?} reads");
    }
}

#[test]
fn a_search_that_began_later_does_not_take_the_place_of_one_that_has_come_further() {
    let (mut sim, sent) = with_many_segments();

    assert!((0..40).any(|_| retry_slowly::<2>(&mut sim, &sent[0]).contains(&Ok(0))));
}

#[test]
fn a_search_that_is_left_over_from_an_earlier_batch_holds_up_no_later_one() {
    let (mut sim, sent) = with_many_segments();
    assert_eq!(retry_slowly(&mut sim, &sent[275]), [Err(ErrorCode::RequestTimedOut)]);

    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Err(ErrorCode::RequestTimedOut)]);
    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Ok(276)]);
}

#[test]
fn a_search_is_not_taken_up_in_a_later_leader_epoch() {
    let (mut sim, sent) = with_many_segments();
    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Err(ErrorCode::RequestTimedOut)]);

    crate::late_requests::lead_elsewhere(&mut sim, sent[276].partition, |_| {});

    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Err(ErrorCode::RequestTimedOut)]);
    assert_eq!(retry_slowly(&mut sim, &sent[276]), [Ok(276)]);
}

#[test]
fn a_retry_of_a_producers_last_batch_needs_no_read_for_its_append_time() {
    let mut sim = Sim::with(short_memory(3));
    let stamped = [("message.timestamp.type", "LogAppendTime")];
    let scans = sim.create_partition_with([A, B, C], &stamped);
    let scan = sim.sender(scans).pack("scan");
    sim.write(&scan);
    let mut other = sim.sender(scans);
    write_history(&mut sim, &mut other, 10);

    assert_eq!(retry_slowly(&mut sim, &scan), [Ok(0)], "the retry waits for the disk");
}

#[test]
fn a_new_leader_gives_retries_of_the_last_five_batches_their_append_times_without_a_read() {
    let mut sim = Sim::with(short_memory(3));
    let stamped = [("message.timestamp.type", "LogAppendTime")];
    let scans = sim.create_partition_with([A, B, C], &stamped);
    let (mut truck, target) = (sim.sender(scans), sim.target(scans));
    let sent = [(); 5].map(|()| truck.pack("scan").batch);
    let append_times = |sim: &mut Sim, node| {
        sent.each_ref().map(|batch| {
            sim.run_for(millis(70));
            let answer = sim.request(node, &requests::produce(&[(&target, batch)], seconds(1)), 9);
            answer.unwrap().responses[0].partition_responses[0].log_append_time_ms
        })
    };
    let first = append_times(&mut sim, A);
    assert!(first.is_sorted_by(|one, next| one < next));
    let mut other = sim.sender(scans);
    write_history(&mut sim, &mut other, 10);

    crate::late_requests::lead_elsewhere(&mut sim, scans, |sim| {
        let disk = sim.disk_holding(scans, B);
        let hung = Pace::WorkQueueHung(WorkQueue::Reads);
        let pace = std::mem::replace(&mut sim.drive(disk).pace, hung);
        assert_eq!(append_times(sim, B), first);
        sim.drive(disk).pace = pace;
    });
}

#[test]
fn the_search_for_a_retry_does_not_wait_behind_repairs_on_slow_disks() {
    let mut setup = Setup { disks_per_broker: 1, ..short_memory(4) };
    setup.controller.repair_grace = seconds(1);
    setup.broker.stall_timeout = seconds(10);
    let mut sim = Sim::with(setup);
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    let sent = [(); 12].map(|()| truck.pack("scan"));
    let mut van = sim.sender(scans);
    for scan in &sent {
        sim.write(scan);
        write_history(&mut sim, &mut van, 40);
    }
    let others =
        [(); 46].map(|()| sim.create_partition_with([A, D], &[("min.insync.replicas", "1")]));
    for number in 0..100 {
        let pending =
            others.map(|it| sim.send(A, &Parcel::plain(it, &format!("{it} {number:.<1000}"))));
        sim.run_until(|_| pending.iter().all(Pending::is_answered));
    }
    for node in [A, B, C] {
        let disk = sim.disk_holding(scans, node);
        sim.drive(disk).pace = Pace::Slow(millis(800));
    }
    sim.pause(D);
    sim.run_until(|sim| others.iter().all(|&it| sim.partition(it).moving.is_some()));

    let request = requests::produce(&[(&sim.target(scans), &sent[4].batch)], millis(1500));
    let retry = |_: &usize| {
        let pending = sim.begin(A, &request, 9);
        sim.run_for(seconds(2));
        pending.is_answered() && sim.receipt(&pending) == Ok(4 * 41)
    };
    let unanswered = (0..30).find(retry).unwrap_or(30);

    assert_eq!(sim.leader(scans), Some(A));
    assert!(others.iter().any(|&it| sim.partition(it).moving.is_some()), "the repairs are over");
    assert!(unanswered <= 5, "the producer was held up for {} s", 2 * unanswered);
}

#[test]
fn a_search_that_has_ended_is_not_repeated_for_a_client_that_missed_its_answer() {
    let (mut sim, sent) = with_many_segments();
    assert_eq!(sim.write(&sent[0]), 0);

    assert_eq!(retry_slowly(&mut sim, &sent[0]), [Ok(0)], "the search began again");
}

#[test]
fn many_tries_of_one_retry_are_answered_as_soon_as_one_is() {
    let time_for = |tries: usize| {
        let (mut sim, sent) = with_many_segments();
        let (disk, target) =
            (sim.disk_holding(sent[0].partition, A), sim.target(sent[0].partition));
        let request = requests::produce(&[(&target, &sent[0].batch)], seconds(120));
        sim.drive(disk).pace = Pace::Slow(millis(2));
        let (began, pending) =
            (sim.now(), Vec::from_iter((0..tries).map(|_| sim.begin(A, &request, 9))));
        assert!(sim.run_at_most(seconds(100), |_| pending.iter().all(|it| it.is_answered())));
        assert!(pending.iter().all(|it| sim.receipt(it) == Ok(0)));
        sim.now() - began
    };

    let (one, twenty) = (time_for(1), time_for(20));
    assert!(twenty < 2 * one, "one try took {one:?}, and twenty {twenty:?}");
}

#[test]
fn a_search_past_a_few_large_batches_takes_few_reads() {
    let mut setup = short_memory(3);
    setup.storage = Options::default();
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    let first = truck.pack("first");
    sim.write(&first);
    for batch in 0..20 {
        let add = |it: Builder, record| {
            it.record(Timestamp::new(0), None, Some(format!("{batch}.{record}").as_bytes()))
        };
        sim.write(&Parcel::of(scans, (0..500).fold(Builder::new(), add).finish()));
    }
    (0..6).for_each(|_| _ = sim.write(&truck.pack("later")));
    sim.run_for(seconds(30));

    let reads = (0..20).position(|_| retry_slowly(&mut sim, &first) == [Ok(0)]);
    assert!(reads.is_some_and(|it| it <= 5), "{reads:?} reads");
}
