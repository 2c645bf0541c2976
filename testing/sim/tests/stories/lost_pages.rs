//! What the log still tells of a producer whose page of the archive every replica has lost.

use hawser_model::{Offset, Sequence};
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;

use crate::retries::{delete_saved_state, outlast_expiry, quick_expiry};
use crate::stage::*;
use crate::transactions;

#[test]
fn a_producer_whose_earlier_epoch_is_found_in_the_log_goes_on_in_a_new_one() {
    let (mut sim, first_self, _) = lose_page_of(|it| it.reborn());
    sim.write(&first_self.reborn().reborn().pack("in a new epoch"));
    sim.run_until_settled();
}

/// The truck writes its first batch, at offset 0. Every replica then loses the page that it expires into.
fn lose_page_of(truck: fn(Sender) -> Sender) -> (Sim, Sender, Parcel) {
    let (mut sim, scans, first_self) = three_replicas_in(quick_expiry(50));
    let first = truck(first_self).pack("first");
    sim.write(&first);
    expire_and_lose_pages(&mut sim, scans);
    (sim, first_self, first)
}

pub fn expire_and_lose_pages(sim: &mut Sim, scans: PartitionId) {
    for number in 0..200 {
        let scan = sim.sender(scans).pack(&format!("other {number}"));
        sim.write(&scan);
    }
    outlast_expiry(sim, scans);
    let mut van = sim.sender(scans);
    write_history(sim, &mut van, 40);
    sim.run_for(seconds(40));
    for node in [A, B, C] {
        delete_saved_state(sim, scans, node, &[".state", ".twin"]);
    }
}

/// Sends a batch to its leader until the answer is final.
pub fn final_answer(sim: &mut Sim, parcel: &Parcel) -> Result<u64, ErrorCode> {
    let mut attempts = (0..100).map(|_| {
        sim.run_for(millis(500));
        let leader = sim.leader(parcel.partition).ok_or(ErrorCode::NotLeaderOrFollower)?;
        sim.write_at(leader, parcel)
    });
    attempts.find(|it| !it.is_err_and(|code| code.is_retriable())).expect("no answer is final")
}

#[test]
fn a_retry_is_stored_once_although_every_replica_has_lost_its_page() {
    let (mut sim, _, first) = lose_page_of(|it| it.reborn());
    assert_eq!(final_answer(&mut sim, &first), Ok(0));
}

#[test]
fn a_fenced_epoch_stays_fenced_although_every_replica_has_lost_its_page() {
    let (mut sim, first_self, _) = lose_page_of(|it| it.reborn().reborn());
    let answer = final_answer(&mut sim, &first_self.reborn().pack("zombie"));
    assert_eq!(answer, Err(ErrorCode::InvalidProducerEpoch));
}

#[test]
fn a_producer_goes_on_in_its_epoch_from_the_last_batch_that_the_log_has() {
    let (mut sim, scans, mut truck) = three_replicas_in(quick_expiry(50));
    let [first, second, third] = ["first", "second", "third"].map(|it| truck.pack(it));
    [&first, &second].into_iter().for_each(|it| _ = sim.write(it));
    expire_and_lose_pages(&mut sim, scans);

    assert_eq!(final_answer(&mut sim, &second), Ok(1));
    assert!(final_answer(&mut sim, &third).is_ok());
}

#[test]
fn a_producer_that_no_disk_remembers_is_not_believed() {
    let (mut sim, first_self, first) = lose_page_of(|it| it.reborn().reborn());
    delete_before(&mut sim, first.partition, 1);

    for parcel in [&first, &first_self.reborn().pack("zombie")] {
        assert_eq!(final_answer(&mut sim, parcel), Err(ErrorCode::ProducerFenced));
    }
    let newcomer = sim.sender(first.partition).pack("newcomer");
    assert!(final_answer(&mut sim, &newcomer).is_ok());
}

#[test]
fn the_batches_behind_a_new_epochs_first_are_not_refused_while_the_log_is_searched() {
    let (mut sim, first_self, first) = lose_page_of(|it| it.reborn());
    assert_eq!(final_answer(&mut sim, &first), Ok(0));
    let (mut truck, leader) = (first_self.reborn().reborn(), sim.leader(first.partition).unwrap());
    let scans = ["one", "two"].map(|value| truck.pack(value));

    let target = sim.target(first.partition);
    let batches = scans.each_ref().map(|it| (&target, &it.batch));
    let answer = sim.request(leader, &requests::produce(&batches, seconds(10)), 13).unwrap();

    let answers = answer.responses.iter().flat_map(|it| &it.partition_responses);
    let codes = Vec::from_iter(answers.map(|it| transactions::result(it.error_code)));
    assert_eq!(codes, [Ok(()), Err(ErrorCode::NotLeaderOrFollower)]);
    assert!(final_answer(&mut sim, &scans[1]).is_ok());
}

#[test]
fn a_transactional_id_goes_on_although_its_page_is_lost_and_its_batches_are_deleted() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, scans, _) = three_replicas_in(quick_expiry(50));
        let mut truck = transactions::Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        let offset = truck.write(&mut sim, "first").unwrap();
        truck.end(&mut sim, Commit).unwrap();
        expire_and_lose_pages(&mut sim, scans);
        delete_before(&mut sim, scans, offset + 2);

        let mut truck = transactions::Truck::new(&mut sim, "truck", protocol, scans);
        let is_written = (0..30).any(|_| {
            sim.run_for(millis(500));
            truck.sequence = Sequence::ZERO;
            truck.begin(&mut sim);
            sim.leader(scans).is_some() && truck.write(&mut sim, "second").is_ok()
        });
        assert!(is_written, "{protocol:?}");
        truck.end(&mut sim, Commit).unwrap();
    }
}

fn delete_before(sim: &mut Sim, scans: PartitionId, offset: u64) {
    let request = requests::delete_records(&sim.target(scans), Offset::new(offset));
    sim.request(sim.leader(scans).unwrap(), &request.with_timeout_ms(10_000), 2).unwrap();
    assert_eq!(sim.start_offset(scans), offset);
}

/// Every replica has lost its pages and their index. Returns the first record.
fn lose_index_and_pages(writer: fn(Sender) -> Sender) -> (Sim, Parcel) {
    let mut setup = short_memory(3);
    (setup.broker.producer_memory_bytes, setup.broker.page_producers) = (1, 8);
    let (mut sim, scans, truck) = three_replicas_in(setup);
    let first = writer(truck).pack("first");
    sim.write(&first);
    for number in 0..600 {
        let scan = sim.sender(scans).pack(&format!("scan {number}"));
        sim.write(&scan);
    }
    sim.run_for(seconds(10));
    for node in [A, B, C] {
        delete_saved_state(&mut sim, scans, node, &[".state", ".twin"]);
    }
    (sim, first)
}

#[test]
fn new_producers_get_in_although_every_replica_has_lost_the_index_too() {
    let (mut sim, first) = lose_index_and_pages(|it| it.reborn());
    let newcomer = sim.sender(first.partition).reborn().pack("newcomer");
    assert!(final_answer(&mut sim, &newcomer).is_ok());
}

#[test]
fn a_retry_is_stored_once_although_every_replica_has_lost_the_index_too() {
    let (mut sim, first) = lose_index_and_pages(|it| it.reborn());
    assert_eq!(final_answer(&mut sim, &first), Ok(0));
}

#[test]
fn a_producers_very_first_batch_is_stored_once_although_nothing_is_left_of_it() {
    let (mut sim, first) = lose_index_and_pages(|it| it);
    delete_before(&mut sim, first.partition, 1);
    assert!(!final_answer(&mut sim, &first).is_ok_and(|it| it > 0), "the retry is stored again");
}

#[test]
fn a_new_producers_first_batch_is_told_from_that_one_by_its_timestamp() {
    let (mut sim, first) = lose_index_and_pages(|it| it);
    delete_before(&mut sim, first.partition, 1);
    let newcomer = sim.sender(first.partition).pack_dated("newcomer", sim.true_wall_time().get());
    assert!(final_answer(&mut sim, &newcomer).is_ok());
}

#[test]
fn a_producers_very_first_batch_is_stored_once_although_the_log_is_empty_too() {
    let (mut sim, first) = lose_index_and_pages(|it| it);
    delete_before(&mut sim, first.partition, 601);
    assert!(!final_answer(&mut sim, &first).is_ok_and(|it| it > 0), "the retry is stored again");
    let newcomer = sim.sender(first.partition).pack_dated("newcomer", sim.true_wall_time().get());
    assert!(final_answer(&mut sim, &newcomer).is_ok());
}

#[test]
fn a_new_replica_is_sent_several_pages_of_the_archive_in_a_tick() {
    let (mut sim, scans, _) = three_replicas_in(Setup { brokers: 4, ..quick_expiry(1) });
    for number in 0..200 {
        let scan = sim.sender(scans).pack(&format!("scan {number}"));
        sim.write(&scan);
    }
    outlast_expiry(&mut sim, scans);
    sim.run_for(seconds(20));

    reassign(&mut sim, scans, [A, B, D]);

    // One page in each tick would take 10 s.
    assert!(sim.run_at_most(seconds(5), |sim| sim.partition(scans).moving.is_none()));
    sim.audit();
}
