//! Memory, requests and round trips do not grow with the history.

use hawser_model::{Offset, Timestamp};
use hawser_storage::TimeQuery;
use hawser_tiering::*;

use crate::rig::{Rig, SMALL};

#[test]
fn forty_thousand_objects_take_a_small_manifest_and_a_few_requests() {
    let mut rig = Rig::new(1, Limits::default());
    for _ in 0..40_000 {
        rig.upload(1);
        assert!(rig.manifest().head_bytes < 6000);
    }
    assert_eq!(
        rig.requests,
        6 * 40_000 - 2,
        "the base is read twice, and two keys are put and read back"
    );

    let (manifest, middle) = (rig.manifest(), rig.end().get() / 2);
    let find = |query| Command::FindTime { manifest, range: Offset::ZERO..manifest.end, query };
    for command in [
        Command::Read { manifest, range: Offset::new(middle)..manifest.end, max_bytes: 1 },
        find(TimeQuery::AtOrAfter(Timestamp::new(middle as i64))),
        find(TimeQuery::Greatest),
        Command::FindEpoch { manifest, epoch: rig.batches[20_000].header.epoch },
        Command::List { manifest, from: Offset::ZERO, most: 16 },
        Command::Sweep { manifest },
        Command::Write(rig.draft(1).into()),
    ] {
        rig.restart();
        rig.run(command.clone()).unwrap();
        assert!(rig.requests <= 6, "{} requests for {command:?}", rig.requests);
    }
}

/// Replays from each offset to the next at once, over a store that answers once a round. Returns the
/// rounds and the requests.
fn replay_in_rounds(rig: &mut Rig, bounds: &[Offset]) -> (usize, usize) {
    let manifest = rig.manifest();
    let read = |reader: usize, from| {
        let command = Command::Read { manifest, range: from..bounds[reader + 1], max_bytes: 300 };
        (from < bounds[reader + 1]).then_some((Job(reader as u64), command))
    };
    let mut due = Vec::from_iter((0..bounds.len() - 1).filter_map(|it| read(it, bounds[it])));
    let (mut rounds, mut requests, mut calls) = (0, 0, Vec::new());
    loop {
        due.drain(..).for_each(|(job, command)| rig.tiering.submit(job, command));
        for output in rig.tiering.run() {
            match output {
                Output::Call(call, request) => calls.push((call, request)),
                Output::Done(job, Ok(Reply::Read { chunk, .. })) => {
                    due.extend(read(job.0 as usize, chunk.range.end));
                }
                other => panic!("{other:?}"),
            }
        }
        assert!(rig.tiering.cache_bytes() <= rig.limits.cache_bytes && calls.len() <= 128);
        if due.is_empty() && calls.is_empty() {
            return (rounds, requests);
        }
        if due.is_empty() {
            (rounds, requests) = (rounds + 1, requests + calls.len());
            calls.drain(..).for_each(|(call, it)| rig.tiering.answer(call, rig.store.apply(&it)));
        }
    }
}

#[test]
fn replays_overlap_their_requests_in_bounded_memory_and_fetch_little_twice() {
    let limits = Limits { cache_bytes: 200_000, fanout: 8, ..SMALL };
    let mut rig = Rig::new(2, limits).with_objects(300, 48);
    let end = rig.end().get();
    let (rounds, needed) = replay_in_rounds(&mut rig, &[0, end].map(Offset::new));
    assert!(rounds * 20 < needed, "{rounds} rounds for {needed} requests");

    // Here a head takes the memory of six blocks, so those of 30 readers fill half the cache.
    for readers in [4, 15, 30] {
        rig.restart();
        let bounds = Vec::from_iter((0..=readers).map(|it| Offset::new(end * it / readers)));
        let (rounds, requests) = replay_in_rounds(&mut rig, &bounds);
        assert!(rounds * 20 < needed, "{readers} readers took {rounds} rounds");
        assert!(requests < needed * 3 / 2, "{readers} readers: {requests} for {needed}");
    }
}
