//! What a client puts in a record is never taken for the disk's own frames.
//!
//! The forger has a twin of the disk, which has the same id and differs only in its secret. It
//! copies the twin's files into a record, so that each frame lies at the place that it was made for.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_storage::fs::{BLOCK_BYTES, Damage};
use hawser_storage::{Change, Options, WorkQueue};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::for_each_seed;
use crate::rig::{PLACES, REPLICA, Rig, batch, batches, quiet, value};

const VALUE_BYTES: usize = 40_000;

/// Its first journal file has room for the forger's record.
fn disk() -> Rig {
    Rig::with(Options { journal_file_bytes: 144 << 10, segment_bytes: 1 << 20, ..quiet() })
}

fn twin() -> Rig {
    Rig::with(Options { fixed_secret: Some([3, 4]), ..disk().options })
}

fn append(batches: Vec<Batch>) -> Change {
    let committed = batches.last().unwrap().header.end();
    Change::Append { replica_id: REPLICA, batches: batches.into(), committed }
}

/// A disk with ten honest records and then one with this value.
fn victim(value: &[u8]) -> Rig {
    let mut rig = disk();
    rig.append(0..10);
    rig.write(append(vec![batch(Offset::new(10), &[10], value)]));
    rig
}

/// The bytes of `forged` that lie where a victim's last value does in its first file of this kind.
fn forged_value(kind: &str, forged: &[u8]) -> Vec<u8> {
    let mut trial = victim(&[b'V'; VALUE_BYTES]);
    if kind == ".segment" {
        trial.checkpoint();
    }
    let file = trial.contents(&trial.files(kind)[0]);
    let at = file.windows(100).position(|it| it == [b'V'; 100]).unwrap();
    forged[at..].iter().copied().chain(std::iter::repeat(0)).take(VALUE_BYTES).collect()
}

#[test]
fn frames_in_a_record_never_replace_the_history_before_it() {
    let mut twin = twin();
    twin.write(append(Vec::from_iter((0..10).map(|n| batch(Offset::new(n), &[0], &[7; 4000])))));
    twin.checkpoint();
    let forged = twin.contents(&twin.files(".segment")[0]);
    let mut rig = victim(&forged_value(".segment", &forged));
    rig.checkpoint();
    assert_eq!(rig.files(".segment"), twin.files(".segment"));

    for _ in 0..2 {
        for offset in (0..10).rev() {
            assert_eq!(rig.read(offset..offset + 1), Ok(batches(offset..offset + 1)),);
        }
        rig.restart();
    }
}

/// Writes a trim in each group commit until the journal has this file, and then `more` times.
fn trim_into(rig: &mut Rig, file: &str, more: usize, start: u64) {
    let trim = || Change::Trim { replica_id: REPLICA, start: Offset::new(start) };
    while rig.files(file).is_empty() {
        rig.write(trim());
    }
    (0..more).for_each(|_| rig.write(trim()));
}

#[test]
fn group_commits_in_a_record_are_never_replayed_from_a_reused_file() {
    const THIRD_FILE: &str = "00000002.journal";
    let mut twin = twin();
    twin.append(0..10);
    trim_into(&mut twin, THIRD_FILE, 13, 10);
    let mut rig = victim(&forged_value(".journal", &twin.contents(THIRD_FILE)));
    rig.checkpoint();
    trim_into(&mut rig, THIRD_FILE, 6, 0);

    let found = rig.restart();

    assert_eq!((found.lossy, found.replicas[0].start), (false, Offset::ZERO));
}

/// A value for the record at offset 10, with the group commits that could follow in its place.
fn forged_group_commits() -> Vec<u8> {
    let mut twin = twin();
    twin.append(0..10);
    for n in 10..22 {
        twin.queue(vec![append(vec![batch(Offset::new(n), &[0], b"forged")])]);
        while twin.work(WorkQueue::Journal) {}
    }
    forged_value(".journal", &twin.contents(&twin.files(".journal")[0]))
}

#[test]
fn a_record_is_never_taken_for_the_journal_behind_a_lost_header() {
    let mut rig = victim(&forged_group_commits());
    // A power loss that tears the record's write leaves the same.
    let name = rig.files(".journal").remove(0);
    let last = rig.find(".journal", 9).1.next_multiple_of(BLOCK_BYTES as u64);
    rig.overwrite(&name, last, &[0; 512]);
    rig.lose_outlines();

    let found = rig.restart();

    assert_eq!(found.replicas[0].committed, Offset::new(10));
}

/// The forger's batch has the offsets from 10 to `end`, and holds frames for those in `forged`. Honest
/// batches follow it up to 15. Then its frame's header is corrupted in the segment's file.
fn with_a_corrupt_header(forged: Range<u64>, end: u64) -> Rig {
    let mut twin = twin();
    twin.append(0..10);
    let forged = forged.map(|n| batch(Offset::new(n), &[n as i64], &[b'F'; 200]));
    twin.write(append(forged.collect()));
    twin.checkpoint();
    let forged = twin.contents(&twin.files(".segment")[0]);
    let (mut rig, times) = (disk(), vec![10; end as usize - 10]);
    rig.append(0..10);
    let own = batch(Offset::new(10), &times, &forged_value(".segment", &forged));
    rig.write(append(vec![own]));
    rig.append(end..15);
    rig.checkpoint();
    let (name, at) = rig.find(".segment", 9);
    rig.overwrite(&name, at + value(9).len() as u64 + 1, &[0; 8]);
    rig.restart();
    rig
}

#[test]
fn a_record_is_never_taken_for_the_frames_behind_a_corrupt_header() {
    for forged_end in [12, 15, 30] {
        let mut rig = with_a_corrupt_header(10..forged_end, 11);

        assert!(rig.read(10..11).is_err());
        assert_eq!(rig.read(11..15), Ok(batches(11..15)));
    }
}

#[test]
fn nor_for_the_frames_of_its_own_offsets() {
    assert!(with_a_corrupt_header(10..12, 12).read(11..12).is_err());
}

#[test]
fn a_record_is_never_taken_for_the_journal_when_recovery_goes_on_in_a_later_file() {
    let mut rig = disk();
    rig.append(0..10);
    let own = batch(Offset::new(10), &[10], &forged_group_commits());
    for batch in [own].into_iter().chain(batches(11..30)) {
        rig.queue(vec![append(vec![batch])]);
        while rig.work(WorkQueue::Journal) {}
    }
    let (name, at) = rig.find(".journal", 9);
    rig.overwrite(&name, at.next_multiple_of(BLOCK_BYTES as u64), &[0; 512]);
    rig.lose_outlines();

    assert_eq!(rig.restart().replicas[0].committed, Offset::new(30));

    for n in 10..30 {
        assert!(rig.read(n..n + 1).into_iter().all(|it| it == batches(n..n + 1)), "{n}");
    }
}

/// The frames of a segment's file, each of this size, for the offsets from 10 on.
fn forged_batches(bytes: usize) -> Vec<u8> {
    let mut twin = twin();
    twin.append(0..10);
    twin.write(append(Vec::from_iter(
        (10..40).map(|n| batch(Offset::new(n), &[0], &vec![b'F'; bytes])),
    )));
    twin.checkpoint();
    forged_value(".segment", &twin.contents(&twin.files(".segment")[0]))
}

#[test]
fn no_damage_to_its_file_lets_a_record_replace_another() {
    for_each_seed(|seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let place = *PLACES.choose(random).unwrap();
        let forged = match place {
            ".segment" => forged_batches(random.random_range(1..9000)),
            _ => forged_group_commits(),
        };
        let mut rig = victim(&forged);
        let history = [rig.read(0..11).unwrap(), batches(11..30)].concat();
        (11..30).for_each(|n| rig.append(n..n + 1));
        if place == ".segment" {
            rig.checkpoint();
        }
        // The forger's header is in the block of the batch before it, or in the next.
        let (name, at) = rig.find(place, 9);
        let reach = *[2 * BLOCK_BYTES, 2 * VALUE_BYTES].choose(random).unwrap() as u64;
        let position = (at + random.random_range(0..reach)).min(rig.contents(&name).len() as u64);
        rig.memory.damage(&name, position, *Damage::ALL.choose(random).unwrap());
        for kind in [".outline", ".index"].into_iter().filter(|_| random.random()) {
            rig.files(kind).iter().for_each(|name| rig.remove(name));
        }

        let end = rig.restart().replicas.first().map_or(0, |it| it.committed.get());

        for n in 0..end {
            let read = rig.read(n..n + 1).unwrap_or_default();
            assert!(read.iter().all(|it| *it == history[n as usize]), "{n} is forged");
        }
    });
}
