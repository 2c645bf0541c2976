//! Every answer equals that of a plain list of batches, as the history grows and expires.

use std::cmp::Reverse;

use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_storage::{TimeMatch, TimeQuery};
use hawser_tiering::{Command, Limits, Reply};
use rand::Rng;

use crate::rig::{Rig, SMALL};

#[test]
fn every_answer_equals_that_of_an_untiered_list() {
    for seed in 0..60 {
        let cache_bytes = [0, 3000, 1 << 20][seed as usize % 3];
        let mut rig =
            Rig::new(seed, Limits { fanout: 2 + seed as usize % 4, cache_bytes, ..SMALL });
        for _ in 0..100 {
            let (start, end) = (rig.start.get(), rig.end().get());
            match rig.random.random_range(0..100) {
                0 => rig.start = rig.end() + rig.random.random_range(0..2),
                1..12 => {
                    rig.start = Offset::new(rig.random.random_range(start..=end.min(start + 60)))
                }
                _ => {}
            }
            let batches = rig.random.random_range(0..9);
            rig.upload(batches);
            assert_eq!(rig.histories(), [rig.manifest()]);
            rig.sweep();
            if rig.random.random() {
                rig.restart();
            }
            compare_lists(&mut rig);
            if rig.start < rig.end() {
                (0..4).for_each(|_| compare_searches(&mut rig));
            }
        }
        rig.replay().unwrap();
    }
}

fn compare_lists(rig: &mut Rig) {
    let (manifest, uploaded) = (rig.manifest(), rig.uploaded.clone().unwrap());
    let Ok(Reply::Listed(all)) =
        rig.run(Command::List { manifest, from: Offset::ZERO, most: 1000 })
    else {
        panic!()
    };
    assert_eq!(all.iter().map(|it| it.bytes).sum::<u64>(), uploaded.bytes);
    assert!(all.first().is_none_or(|it| it.end > rig.start));
    assert_eq!(all.last().map_or(rig.start, |it| it.end), uploaded.end);
    for pair in all.windows(2) {
        let batches = rig.batches_in(pair[0].end..pair[1].end);
        assert_eq!(pair[1].bytes, batches.iter().map(|it| it.size() as u64).sum::<u64>());
        assert_eq!(pair[1].last_appended_at, batches.last().unwrap().header.appended_at);
    }
    if let Some(first) = rig.batches_in(rig.start..rig.start + 1).first() {
        assert_eq!(uploaded.first_epoch, first.header.epoch);
        assert_eq!(uploaded.last_epoch, rig.batches.last().unwrap().header.epoch);
    }
    assert_eq!(rig.discover(), [uploaded]);
}

fn compare_searches(rig: &mut Rig) {
    let (manifest, end) = (rig.manifest(), rig.end().get());
    let from = rig.random.random_range(rig.start.get()..end);
    let range = Offset::new(from)..Offset::new(rig.random.random_range(from + 1..=end));

    let max_bytes = rig.random.random_range(0..700);
    let chunk = rig.read(range.clone(), max_bytes).unwrap();
    assert!(chunk.range.contains(&range.start));
    assert!(chunk.batches.len() <= 1 || chunk.size() <= max_bytes as usize);
    assert!(chunk.batches.iter().all(|it| it.header.base < range.end));

    let mut records = Vec::new();
    for batch in rig.batches_in(range.clone()) {
        let (all, epoch) = (batch.records().unwrap(), batch.header.epoch);
        let within = all.iter().filter(|it| range.contains(&it.offset));
        records.extend(within.map(|it| TimeMatch {
            offset: it.offset,
            timestamp: it.timestamp,
            epoch,
        }));
    }
    let time = Timestamp::new(rig.random.random_range(from..end + 250) as i64);
    for (query, expected) in [
        (TimeQuery::AtOrAfter(time), records.iter().find(|it| it.timestamp >= time)),
        (TimeQuery::Greatest, records.iter().max_by_key(|it| (it.timestamp, Reverse(it.offset)))),
    ] {
        let found = rig.run(Command::FindTime { manifest, range: range.clone(), query });
        assert_eq!(found, Ok(Reply::FoundTime(expected.copied())), "{query:?} in {range:?}");
    }

    let uploaded = rig.uploaded.clone().unwrap();
    let epochs = uploaded.first_epoch.get()..uploaded.last_epoch.get() + 2;
    let epoch = LeaderEpoch::new(rig.random.random_range(epochs));
    let (earlier, later) =
        rig.batches.split_at(rig.batches.partition_point(|it| it.header.epoch <= epoch));
    let expected = Reply::FoundEpoch {
        epoch: earlier.last().map(|it| it.header.epoch),
        end: later.first().map_or(rig.end(), |it| it.header.base),
    };
    assert_eq!(rig.run(Command::FindEpoch { manifest, epoch }), Ok(expected));
}
