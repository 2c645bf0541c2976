//! Any damage to any file costs only the batches that it hits, as the seed chooses them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset};
use hawser_protocol::batch::Batch;
use hawser_storage::fs::{BLOCK_BYTES, Damage};
use hawser_storage::{Change, Inspection, Options, Salvage, SavedState};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::for_each_seed;
use crate::rig::{PLACES, REPLICA, Rig, batch, batches, quiet, value};

const MOST_BATCHES_AT_ONCE: u64 = 39;
/// No frame has more bytes than this before its record's value, or after it.
const FRAMING_BYTES: (u64, u64) = (200, 8);

/// A disk with batches in every state, and where its log ends.
fn used_disk(random: &mut SmallRng) -> (Rig, u64) {
    let sort_delay = Some(Duration::from_secs(*[1, 1 << 30].choose(random).unwrap()));
    let (mut rig, mut end) = (Rig::with(Options { sort_delay, ..quiet() }), 0);
    for _ in 0..random.random_range(1..12) {
        let from = end;
        end += random.random_range(1..=MOST_BATCHES_AT_ONCE);
        rig.append(from..end);
        match random.random_range(0..8) {
            0 => rig.seal(),
            1 => rig.checkpoint(),
            2 => rig.save(end, &vec![3; random.random_range(1..6000)]),
            3 => _ = rig.restart(),
            _ => {}
        }
    }
    rig.pass(3 * rig.options.tick);
    rig.memory.crash();
    (rig, end)
}

/// Each place that holds a batch, stale ones included.
fn places(rig: &Rig, end: u64) -> Vec<(u64, String, Range<u64>)> {
    let mut places = Vec::new();
    for name in [rig.files(".journal"), rig.files(".segment")].concat() {
        let bytes = rig.contents(&name);
        for (offset, value) in (0..end).map(|offset| (offset, value(offset))) {
            for at in memchr::memmem::find_iter(&bytes, &value).map(|at| at as u64) {
                let (before, after) = FRAMING_BYTES;
                let frame = at.saturating_sub(before)..at + value.len() as u64 + after;
                places.push((offset, name.clone(), frame));
            }
        }
    }
    places
}

struct Blows {
    /// The offsets of the batches that are hit.
    hit: BTreeSet<u64>,
    story: String,
}

fn strike(rig: &Rig, end: u64, count: usize, random: &mut SmallRng) -> Blows {
    let (places, mut hit, mut story) = (places(rig, end), BTreeSet::new(), String::new());
    let files = Vec::from_iter(rig.memory.files().into_iter().map(|(name, _)| {
        let written = rig.contents(&name).iter().rposition(|&byte| byte != 0).unwrap_or(0);
        (name, written as u64)
    }));
    for _ in 0..count {
        let (name, written) = files.choose(random).unwrap();
        let (position, damage) = (random.random_range(0..=*written), Damage::ALL.choose(random));
        let (damage, reach) = damage.map(|&it| (it, it.reach(position))).unwrap();
        rig.memory.damage(name, position, damage);
        let is_hit = |frame: &Range<u64>| frame.start < reach.end && reach.start < frame.end;
        hit.extend(places.iter().filter(|it| it.1 == *name && is_hit(&it.2)).map(|it| it.0));
        story += &format!("{damage:?} at {position} of {name}; ");
    }
    Blows { hit, story }
}

#[track_caller]
fn assert_has_the_rest(found: &[Batch], end: u64, hit: &BTreeSet<u64>, story: &str) {
    let offsets = BTreeSet::from_iter(found.iter().map(|batch| batch.header.base.get()));
    let lacking = Vec::from_iter((0..end).filter(|it| !hit.contains(it) && !offsets.contains(it)));
    assert!(lacking.is_empty(), "after {story}the intact batches {lacking:?} are lost");
}

fn dump(rig: &Rig) -> Vec<Batch> {
    let (disk, mut found) = (Inspection::of_files(Arc::new(rig.memory.clone())).unwrap(), vec![]);
    for replica in &disk.recovered.replicas {
        disk.read(replica, Offset::ZERO, |batch| found.push(batch.clone())).unwrap();
    }
    found
}

fn salvage(rig: &Rig) -> Vec<Batch> {
    rig.memory.crash();
    let (disk, mut found) = (Salvage::of_files(Arc::new(rig.memory.clone())).unwrap(), Vec::new());
    disk.read(REPLICA, |batch| found.push(batch.clone())).unwrap();
    found
}

/// Reads each batch that the disk serves, and then repairs the others.
fn read_and_repair(rig: &mut Rig, end: u64) -> Vec<Batch> {
    let found = Vec::from_iter((0..end).flat_map(|at| rig.read(at..at + 1).unwrap_or_default()));
    rig.fill(0..end);
    rig.options = Options::tiny();
    rig.restart();
    rig.pass(Duration::from_secs(15));
    rig.fill(0..end);
    assert_eq!(rig.read(0..end), Ok(batches(0..end)));
    found
}

fn committed(rig: &mut Rig) -> Option<u64> {
    Some(rig.try_restart().ok()?.replicas.first()?.committed.get())
}

#[test]
fn one_damaged_file_costs_only_the_batches_that_are_hit() {
    for_each_seed(|seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut rig, end) = used_disk(random);
        let Blows { hit, story, .. } = strike(&rig, end, 1, random);
        let dumped = dump(&rig);

        let found = rig.restart();
        let kept = found.replicas.first().map_or(0, |it| it.committed.get());
        assert_has_the_rest(&dumped, end, &hit, &story);
        assert_has_the_rest(&read_and_repair(&mut rig, kept), end, &hit, &story);
    });
}

#[test]
fn a_segment_that_only_a_lost_part_of_the_journal_named_is_set_aside() {
    let mut rig = Rig::new();
    let (at, start, state) = (Offset::new(10), Offset::ZERO, SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
    rig.checkpoint();
    rig.fill(0..10);
    rig.lose_outlines();
    rig.remove(&rig.files(".journal").pop().unwrap());

    assert!(rig.restart().damaged_end);
    rig.pass(Duration::from_secs(3));

    assert_eq!(salvage(&rig), batches(0..10));
}

#[test]
fn a_disk_that_has_only_its_first_journal_file_left_is_not_taken_for_a_new_one() {
    let mut rig = Rig::new();
    rig.append(0..10);
    rig.files("").iter().filter(|it| !it.ends_with(".journal")).for_each(|it| rig.remove(it));

    assert!(rig.try_restart().is_err());
    assert_eq!(salvage(&rig), batches(0..10));
}

#[test]
fn after_any_damage_a_disk_serves_nothing_wrong_and_every_intact_batch_can_be_salvaged() {
    for_each_seed(|seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut rig, end) = used_disk(random);
        let Blows { hit, story } = strike(&rig, end, random.random_range(2..8), random);

        // Recovery must destroy nothing, and so comes first.
        let kept = committed(&mut rig);
        assert_has_the_rest(&salvage(&rig), end, &hit, &story);

        if let Some(kept) = kept {
            rig.restart();
            let served = read_and_repair(&mut rig, kept);
            assert!(served.iter().all(|batch| batches(0..end).contains(batch)));
            assert_has_the_rest(&served, kept, &hit, &story);
        }
    });
}

#[test]
fn a_bad_sector_in_a_journal_file_that_has_lost_its_index_costs_only_the_batch_in_it() {
    let sort_delay = Some(Duration::from_secs(1 << 30));
    let mut rig = Rig::with(Options { sort_delay, ..quiet() });
    (0..40).for_each(|n| rig.append(n..n + 1));
    rig.checkpoint();
    let (name, at) = rig.find(".journal", 1);
    rig.memory.damage(&name, at, Damage::BlankBlock);
    rig.remove(&name.replace("journal", "index"));

    rig.restart();

    assert_eq!(rig.read(2..40), Ok(batches(2..40)));
}

#[test]
fn no_flipped_bit_in_one_header_hides_other_batches_from_a_salvage() {
    let mut rig = Rig::new();
    rig.append(0..12);
    rig.checkpoint();
    let (name, before) = rig.find(".segment", 4);
    let header = before + value(4).len() as u64..rig.find(".segment", 5).1;
    for bit in 8 * header.start..8 * header.end {
        rig.memory.flip_bit(&name, bit);

        let found = salvage(&rig);

        let mut others = [batches(0..4), batches(6..12)].concat().into_iter();
        assert!(others.all(|it| found.contains(&it)), "bit {bit}");
        rig.memory.flip_bit(&name, bit);
    }
}

#[test]
fn nor_does_it_hide_the_next_batch_where_the_disk_has_only_one_copy() {
    let mut rig = Rig::new();
    rig.append(0..12);
    rig.checkpoint();
    rig.files(".journal").iter().for_each(|name| rig.remove(name));
    for hit in [4, 5] {
        let (name, before) = rig.find(".segment", hit - 1);
        // A record has one byte after its value.
        let header = before + value(hit - 1).len() as u64 + 1..rig.find(".segment", hit).1;
        for bit in 8 * header.start..8 * header.end {
            rig.memory.flip_bit(&name, bit);

            let found = salvage(&rig);

            let mut others = [batches(0..hit), batches(hit + 1..12)].concat().into_iter();
            assert!(others.all(|it| found.contains(&it)), "bit {bit} of batch {hit}");
            rig.memory.flip_bit(&name, bit);
        }
    }
}

#[test]
fn nor_the_last_batch_or_one_of_an_earlier_epoch() {
    for place in PLACES {
        let mut all = batches(0..8);
        all[4..].iter_mut().for_each(|it| it.header.epoch = LeaderEpoch::new(2));
        let mut rig = Rig::keeping_in(place, quiet());
        let committed = Offset::new(8);
        rig.write(Change::Append { replica_id: REPLICA, batches: all.clone().into(), committed });
        rig.checkpoint();
        let others = PLACES.into_iter().filter(|&it| it != place);
        others.flat_map(|kind| rig.files(kind)).for_each(|name| rig.remove(&name));
        for hit in 1..8 {
            let (name, before) = rig.find(place, hit - 1);
            let header = before + value(hit - 1).len() as u64 + 1..rig.find(place, hit).1;
            for bit in 8 * header.start..8 * header.end {
                rig.memory.flip_bit(&name, bit);

                let found = salvage(&rig);

                let lost =
                    all.iter().filter(|it| !found.contains(it)).map(|it| it.header.base.get());
                let lost = Vec::from_iter(lost.filter(|&it| it != hit));
                assert!(lost.is_empty(), "bit {bit} of batch {hit} in {name} hides {lost:?}");
                rig.memory.flip_bit(&name, bit);
            }
        }
    }
}

#[test]
fn no_flipped_bit_in_a_truncation_or_beside_it_hides_a_batch_from_a_salvage() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    let (replica_id, committed) = (REPLICA, Offset::new(6));
    rig.append(0..6);
    rig.write(Change::Append { replica_id, batches: batches(6..8).into(), committed });
    let mut last = batch(Offset::new(7), &[7], value(70).as_bytes());
    last.header.epoch = LeaderEpoch::new(2);
    let replace = Change::Append { replica_id, batches: vec![last.clone()].into(), committed };
    rig.queue(vec![Change::Truncate { replica_id, end: Offset::new(7) }, replace]);
    rig.run();
    assert_eq!(salvage(&rig), [batches(0..7), vec![last]].concat());
    let (name, end) = rig.find(".journal", 70);
    for bit in 8 * (end - end % BLOCK_BYTES as u64)..8 * end {
        rig.memory.flip_bit(&name, bit);

        let found = salvage(&rig);

        assert!(batches(0..7).iter().all(|it| found.contains(it)), "bit {bit}");
        rig.memory.flip_bit(&name, bit);
    }
}
