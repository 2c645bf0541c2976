//! A producer of librdkafka whose offsets do not follow its AddOffsetsToTxn is stuck, and only a closed
//! connection wakes it. No other producer's connection is closed.

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::Abort;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::LIBRDKAFKA;

use crate::groups::coordinate;
use crate::stage::*;
use crate::transactions::truck;

#[derive(Clone, Copy)]
enum Step {
    Add,
    Offsets,
    Aborts,
}

fn is_closed_after(software: &'static str, steps: &[Step]) -> bool {
    let (mut sim, truck) = truck(Protocol::V1);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let [calls, commits] = [truck.log, offsets].map(|it| {
        let leader = sim.leader(it).unwrap();
        sim.open_as(leader, software)
    });
    for (offset, step) in (1..).zip(steps) {
        let request = truck.offset_request(&sim, offset);
        match step {
            Step::Add => _ = sim.request_on(&calls, &truck.add_offsets_request(), 1).unwrap(),
            Step::Offsets => _ = sim.request_on(&commits, &request, 3).unwrap(),
            Step::Aborts => _ = sim.request_on(&calls, &truck.end_request(Abort), 1).unwrap(),
        }
    }
    sim.run_for(seconds(2));
    assert!(sim.is_open(&calls), "it is closed too soon");
    sim.run_for(seconds(5));
    !sim.is_open(&calls)
}

#[test]
fn librdkafkas_connection_is_closed_if_its_offsets_do_not_follow() {
    assert!(is_closed_after(LIBRDKAFKA, &[Step::Add]));
    assert!(is_closed_after(LIBRDKAFKA, &[Step::Add, Step::Offsets, Step::Add]));
}

#[test]
fn no_connection_is_closed_whose_producer_only_takes_its_time() {
    use Step::*;
    for steps in [&[Add, Offsets][..], &[Add, Offsets, Add, Offsets], &[Add, Aborts]] {
        assert!(!is_closed_after(LIBRDKAFKA, steps));
    }
    assert!(!is_closed_after("sarama", &[Add]));
}
