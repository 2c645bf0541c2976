//! Corruption in segments, sealed journal files, indexes, saved producer state and checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::Offset;
use hawser_storage::fs::{BLOCK_BYTES, FileSystem};
use hawser_storage::{
    Change, Command, Completion, OpenError, Options, ReadError, ReadId, Salvage, SavedState,
};

use crate::rig::{PLACES, REPLICA, Rig, batch, batches, offsets, quiet};

pub const A_PASS_OF_THE_SCRUB: Duration = Duration::from_secs(4);
const LARGE_STATE: [u8; 5000] = [3; 5000];

/// Sixty batches in five segments, with nothing left for recovery to replay.
pub fn settled(mut rig: Rig) -> Rig {
    rig.append(0..60);
    rig.save(60, &LARGE_STATE);
    rig.checkpoint();
    rig
}

#[test]
fn a_reader_is_refused_a_corrupted_batch_until_it_is_repaired() {
    for place in PLACES {
        let mut rig = settled(Rig::keeping_in(place, quiet()));
        rig.corrupt_record(place, 20);

        assert_eq!(rig.read(0..60), Err(ReadError::Missing));
        assert_eq!(rig.take_corruption(), [offsets(20..21)]);
        assert_eq!(rig.read(0..20), Ok(batches(0..20)));
        assert_eq!(rig.read(21..60), Ok(batches(21..60)));

        rig.fill(15..25);
        assert_eq!(rig.read(0..60), Ok(batches(0..60)));
        assert_eq!(rig.restart().replicas[0].missing, []);
        assert_eq!(rig.read(0..60), Ok(batches(0..60)));
    }
}

#[test]
fn a_blanked_stretch_costs_only_the_batches_that_it_touches() {
    for place in PLACES {
        let mut rig = settled(Rig::keeping_in(place, Options::tiny()));
        let ((name, from), (_, to)) = (rig.find(place, 16), rig.find(place, 19));
        rig.overwrite(&name, from, &vec![0; (to - from) as usize]);

        rig.pass(A_PASS_OF_THE_SCRUB);

        // The journal's index knows where each of these batches began.
        let lost = match place {
            ".journal" => Vec::from_iter((16..20).map(|offset| offsets(offset..offset + 1))),
            _ => vec![offsets(16..17), offsets(17..20)],
        };
        assert_eq!(rig.take_corruption(), lost);
        assert_eq!(rig.read(20..60), Ok(batches(20..60)));
    }
}

#[test]
fn an_unreadable_sector_costs_only_the_batches_in_it_and_they_are_repaired() {
    for place in PLACES {
        let mut rig = settled(Rig::keeping_in(place, Options::tiny()));
        let (name, at) = rig.find(place, 20);
        rig.memory.spoil_block(&name, at);

        rig.pass(A_PASS_OF_THE_SCRUB);

        let lost = rig.take_corruption();
        let (from, to) = (lost[0].start.get(), lost[lost.len() - 1].end.get());
        assert!((from..to).contains(&20) && to - from <= 15, "{lost:?}");
        rig.fill(from..to);
        assert_eq!(rig.read(0..60), Ok(batches(0..60)));
    }
}

/// Has lost the sector with record 20, which then works again. That is after a restart, and after
/// sorting has passed the gap.
fn disk_whose_sector_has_come_back(place: &str, segment_bytes: u64) -> Rig {
    lose_a_sector_for_a_while(place, segment_bytes, |_| {})
}

fn lose_a_sector_for_a_while(place: &str, segment_bytes: u64, meanwhile: fn(&mut Rig)) -> Rig {
    let mut rig = settled(Rig::keeping_in(place, Options { segment_bytes, ..Options::tiny() }));
    let (name, at) = rig.find(place, 20);
    let mut intact = rig.contents(&name);
    rig.memory.spoil_block(&name, at);
    rig.pass(A_PASS_OF_THE_SCRUB);
    assert_ne!(rig.take_corruption(), []);
    rig.save(60, b"a reason for a checkpoint");
    rig.checkpoint();
    meanwhile(&mut rig);
    rig.options = Options::tiny();
    rig.restart();
    rig.pass(3 * A_PASS_OF_THE_SCRUB);
    assert_eq!(rig.read(0..60), Err(ReadError::Missing));
    let size = intact.len();
    intact.resize(size.next_multiple_of(BLOCK_BYTES), 0);
    rig.overwrite(&name, 0, &intact);
    rig.shorten(&name, size as u64);
    rig
}

#[test]
fn a_sector_that_can_be_read_again_costs_nothing() {
    // The sector has a part of the large segment, and all of a small one.
    for (place, segment_bytes) in PLACES.into_iter().flat_map(|it| [(it, 1 << 20), (it, 3000)]) {
        let mut rig = disk_whose_sector_has_come_back(place, segment_bytes);

        rig.pass(5 * A_PASS_OF_THE_SCRUB);

        assert!(rig.heard.iter().any(|it| matches!(it, Completion::Reread { .. })));
        assert_eq!(rig.read(0..60), Ok(batches(0..60)), "{place} {segment_bytes}");
        assert_eq!(rig.restart().replicas[0].missing, []);
    }
}

#[test]
fn any_number_of_sectors_that_can_be_read_again_cost_nothing() {
    const END: u64 = 110 * 40;
    for place in PLACES {
        let options = Options { segment_bytes: 1 << 20, ..quiet() };
        let mut rig = Rig::keeping_in(place, options);
        (0..END).step_by(40).for_each(|from| rig.append(from..from + 40));
        rig.save(END, &LARGE_STATE);
        rig.checkpoint();
        let sectors = Vec::from_iter((20..END).step_by(40).map(|it| rig.find(place, it)));
        let intact =
            BTreeMap::from_iter(sectors.iter().map(|(it, _)| (it.clone(), rig.contents(it))));
        sectors.iter().for_each(|(name, at)| rig.memory.spoil_block(name, *at));
        (20..END).step_by(40).for_each(|it| assert!(rig.read(it..it + 1).is_err()));
        rig.save(END, b"a reason for a checkpoint");
        rig.checkpoint();
        assert!(rig.restart().replicas[0].missing.len() > 100);

        for (name, mut bytes) in intact {
            let size = bytes.len();
            bytes.resize(size.next_multiple_of(BLOCK_BYTES), 0);
            rig.overwrite(&name, 0, &bytes);
            rig.shorten(&name, size as u64);
        }
        rig.pass(20 * A_PASS_OF_THE_SCRUB);

        assert_eq!(rig.restart().replicas[0].missing, [], "readable batches stay missing");
        assert!(rig.read(0..END) == Ok(batches(0..END)), "{place}");
    }
}

#[test]
fn a_sector_that_can_be_read_again_costs_nothing_although_its_index_was_rebuilt() {
    let mut rig = lose_a_sector_for_a_while(".journal", 1 << 20, |rig| {
        rig.files(".index").iter().for_each(|name| rig.memory.remove(name).unwrap());
        rig.memory.sync_folder().unwrap();
    });

    rig.pass(5 * A_PASS_OF_THE_SCRUB);

    assert_eq!(rig.restart().replicas[0].missing, [], "readable batches stay missing");
    assert_eq!(rig.read(0..60), Ok(batches(0..60)));
}

#[test]
fn nor_does_one_whose_loss_only_the_rebuilt_index_has_shown() {
    // The sector has the first, the last or other batches of its file, and of their segment.
    for offset in (0..180).step_by(10) {
        let mut rig = Rig::keeping_in(".journal", Options { segment_bytes: 1 << 20, ..quiet() });
        for from in [0, 60, 120] {
            rig.append(from..from + 60);
            rig.save(from + 60, &LARGE_STATE);
            rig.checkpoint();
        }
        let (name, at) = rig.find(".journal", offset);
        let intact = rig.contents(&name);
        rig.memory.spoil_block(&name, at);
        rig.files(".index").iter().for_each(|name| rig.memory.remove(name).unwrap());
        assert!(rig.read(0..180).is_err());
        rig.save(180, b"a reason for a checkpoint");
        rig.checkpoint();
        rig.options = Options::tiny();
        assert_ne!(rig.restart().replicas[0].missing, []);
        rig.pass(3 * A_PASS_OF_THE_SCRUB);

        rig.overwrite(&name, 0, &intact);
        rig.pass(10 * A_PASS_OF_THE_SCRUB);

        assert_eq!(rig.restart().replicas[0].missing, [], "{offset}");
        assert!(rig.read(0..180) == Ok(batches(0..180)), "{offset}");
    }
}

#[test]
fn batches_that_were_to_be_forgotten_are_not_read_again() {
    for place in PLACES {
        let mut rig = disk_whose_sector_has_come_back(place, 3000);

        rig.write(Change::Forget { replica_id: REPLICA, before: Offset::new(60) });
        rig.pass(5 * A_PASS_OF_THE_SCRUB);

        assert_eq!(rig.restart().replicas[0].missing, [offsets(0..60)]);
        assert_eq!(rig.files(".segment"), [""; 0]);
    }
}

#[test]
fn an_unreadable_sector_in_any_other_file_costs_nothing() {
    for kind in ["a.checkpoint", "b.checkpoint", ".index", "scrub", ".outline"] {
        let mut rig = settled(Rig::keeping_in(".journal", Options::tiny()));
        rig.pass(A_PASS_OF_THE_SCRUB);
        rig.memory.spoil_block(&rig.files(kind)[0], 0);

        assert_eq!(rig.restart().replicas[0].missing, [], "{kind}");
        rig.pass(3 * A_PASS_OF_THE_SCRUB);
        assert_eq!(rig.read(0..60), Ok(batches(0..60)), "{kind}");
    }
}

#[test]
fn a_journal_file_that_is_cut_to_nothing_is_sorted_as_a_gap() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    for range in [0..20, 20..40, 40..60] {
        rig.append(range);
        rig.checkpoint();
    }
    rig.shorten(&rig.find(".journal", 30).0, 0);
    rig.options = quiet();

    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..40)]);
    rig.checkpoint();

    rig.fill(20..40);
    assert_eq!(rig.read(0..60), Ok(batches(0..60)));
}

/// Tries each byte of three batches: with one flipped bit, and then with two.
fn flip_every_byte(mut rig: Rig, place: &str, judge: impl Fn(&mut Rig, u64)) {
    rig.append(0..3);
    rig.checkpoint();
    rig.lose_outlines();
    let (image, (name, from), (_, to)) =
        (rig.memory.image(), rig.find(place, 0), rig.find(place, 2));
    for byte in if place == ".segment" { 0..rig.bytes_in(place) } else { from..to } {
        rig.memory.restore(&image);
        rig.memory.flip_bit(&name, byte * 8 + byte % 8);
        judge(&mut rig, byte);

        rig.memory.restore(&image);
        (0..2).for_each(|bit| rig.memory.flip_bit(&name, byte * 8 + (byte + bit) % 8));
        let missing = rig.restart().replicas.remove(0).missing;
        assert!(matches!(&missing[..], [gap] if gap.end - gap.start == 1), "byte {byte}");
    }
}

#[test]
fn one_flipped_bit_in_a_batch_costs_nothing_and_two_are_found() {
    for place in PLACES {
        flip_every_byte(Rig::keeping_in(place, quiet()), place, |rig, byte| {
            assert_eq!(rig.restart().replicas[0].missing, [], "byte {byte}");
            assert_eq!(rig.read(0..3), Ok(batches(0..3)), "byte {byte}");
        });
    }
}

#[test]
fn the_scrub_repairs_one_flipped_bit_in_place() {
    for place in PLACES {
        let mut rig = settled(Rig::keeping_in(place, Options::tiny()));
        let (state, (name, at)) = (rig.files(".state").remove(0), rig.find(place, 20));
        let intact = [rig.contents(&name), rig.contents(&state)];
        rig.memory.flip_bit(&name, at * 8);
        rig.memory.flip_bit(&state, 1000 * 8);

        rig.pass(A_PASS_OF_THE_SCRUB);

        assert_eq!(rig.take_corruption(), []);
        assert!([rig.contents(&name), rig.contents(&state)] == intact);
    }
}

#[test]
fn one_flipped_bit_costs_neither_the_producer_state_nor_the_uncommitted_batches() {
    let mut rig = settled(Rig::new());
    let (batches, committed) = (batches(60..70), Offset::new(60));
    rig.write(Change::Append { replica_id: REPLICA, batches: batches.clone().into(), committed });
    rig.checkpoint();
    let (name, at) = rig.find(".journal", 60);
    rig.memory.flip_bit(&name, at * 8);
    rig.memory.flip_bit(&rig.files(".state")[0], 1000 * 8);

    let found = rig.restart().replicas.remove(0);

    assert_eq!((found.lost_tail, found.uncommitted), (false, batches));
    assert_eq!(found.state.unwrap().saved, [&LARGE_STATE[..]]);
}

#[test]
fn a_deleted_or_shortened_journal_file_is_missing_rather_than_a_shorter_log() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    for range in [0..20, 20..40] {
        rig.append(range);
        rig.checkpoint();
    }
    rig.append(40..60);
    rig.save(60, b"state");
    rig.checkpoint();
    let (newest, at) = rig.find(".journal", 57);
    rig.shorten(&newest, at);
    rig.remove(&rig.find(".journal", 0).0);

    let found = rig.restart().replicas.remove(0);

    assert_eq!((found.start, found.committed), (Offset::ZERO, Offset::new(60)));
    assert_eq!(found.missing, [offsets(0..20), offsets(57..60)]);
    rig.append(60..62);
    assert_eq!(rig.read(20..57), Ok(batches(20..57)));
    assert_eq!(rig.read(60..62), Ok(batches(60..62)));
}

#[test]
fn a_deleted_or_shortened_segment_is_missing_rather_than_a_shorter_log() {
    let mut rig = settled(Rig::new());
    let (newest, at) = rig.find(".segment", 57);
    rig.shorten(&newest, at);
    rig.remove(&rig.find(".segment", 0).0);

    let found = rig.restart().replicas.remove(0);

    assert_eq!((found.start, found.committed), (Offset::ZERO, Offset::new(60)));
    assert_eq!(found.missing, [offsets(0..14), offsets(57..60)]);
    rig.append(60..62);
    assert_eq!(rig.read(60..62), Ok(batches(60..62)));
}

#[test]
fn the_scrub_finds_a_journal_file_that_is_lost_together_with_its_index() {
    for is_deleted in [true, false] {
        let mut rig = Rig::keeping_in(".journal", Options::tiny());
        for range in [0..20, 20..40, 40..60] {
            rig.append(range);
            rig.checkpoint();
        }
        let journal = rig.find(".journal", 30).0;
        for name in [journal.replace("journal", "index"), journal] {
            match is_deleted {
                true => rig.remove(&name),
                false => rig.overwrite(&name, 0, &vec![0; rig.contents(&name).len()]),
            }
        }

        rig.pass(3 * A_PASS_OF_THE_SCRUB);

        let lost = rig.take_corruption().into_iter().flat_map(|it| it.start.get()..it.end.get());
        assert_eq!(BTreeSet::from_iter(lost), BTreeSet::from_iter(20..40));
    }
}

#[test]
fn the_scrub_finds_the_batches_that_an_index_rebuilt_by_a_reader_lacks() {
    let mut rig = settled(Rig::keeping_in(".journal", quiet()));
    (0..3).for_each(|_| rig.checkpoint());
    let (journal, at) = rig.find(".journal", 40);
    rig.memory.blank_block(&journal, at);
    rig.remove(&journal.replace("journal", "index"));
    assert_eq!(rig.read(0..1), Ok(batches(0..1)));
    rig.pass(rig.options.tick);
    rig.lose_outlines();
    rig.options.scrub_bytes_per_second = Options::tiny().scrub_bytes_per_second;
    assert_eq!(rig.restart().replicas[0].missing, []);

    rig.pass(3 * A_PASS_OF_THE_SCRUB);

    assert!(rig.take_corruption().iter().any(|lost| lost.contains(&Offset::new(40))));
}

#[test]
fn every_intact_batch_can_be_salvaged_from_a_disk_with_no_checkpoint() {
    let mut rig = settled(Rig::with(quiet()));
    let (replica_id, committed) = (REPLICA, Offset::new(70));
    rig.append(60..70);
    let stale = vec![batch(committed, &[0, 0], b"truncated")];
    rig.write(Change::Append { replica_id, batches: stale.into(), committed });
    rig.write(Change::Truncate { replica_id, end: committed });
    rig.append(70..75);
    rig.files(".checkpoint").iter().for_each(|name| rig.remove(name));
    rig.corrupt_record(".journal", 65);
    rig.memory.crash();

    let salvage = Salvage::of_files(Arc::new(rig.memory.clone())).unwrap();

    let mut found = Vec::new();
    salvage.read(REPLICA, |batch| found.push(batch.clone())).unwrap();
    assert_eq!(found, [batches(0..65), batches(66..75)].concat());
    assert_eq!(salvage.replicas().unwrap()[&REPLICA], [offsets(0..65), offsets(66..75)]);
}

#[test]
fn a_corrupt_index_gives_no_wrong_answer_and_is_rebuilt() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    for range in [0..30, 30..60] {
        rig.append(range);
        rig.checkpoint();
    }
    let indexes = rig.files(".index");
    let contents =
        |rig: &Rig| indexes.iter().map(|it| rig.memory.read(it).unwrap()).collect::<Vec<_>>();
    let intact = contents(&rig);
    rig.remove(&indexes[0]);
    rig.overwrite(&indexes[1], 0, &vec![0xff; intact[1].len()]);

    for offset in 0..60 {
        assert_eq!(rig.read(offset..offset + 1), Ok(batches(offset..offset + 1)));
    }

    rig.pass(rig.options.tick);
    assert_eq!(rig.take_corruption(), []);
    assert_eq!(contents(&rig), intact);
}

#[test]
fn corrupted_state_is_reported_as_lost() {
    let mut rig = settled(Rig::new());
    assert_eq!(rig.restart().replicas[0].state.as_ref().unwrap().saved, [&LARGE_STATE[..]]);
    [".state", ".twin"].iter().for_each(|kind| rig.overwrite(&rig.files(kind)[0], 1000, &[0]));
    assert!(rig.restart().replicas[0].state.is_none());
}

#[test]
fn producer_state_outlasts_the_loss_of_either_copy_and_then_of_the_other() {
    let mut rig = settled(Rig::with(Options::tiny()));
    let [state, twin] = [".state", ".twin"].map(|kind| rig.files(kind).remove(0));

    rig.remove(&twin);
    rig.pass(A_PASS_OF_THE_SCRUB);
    rig.overwrite(&state, 512, &[0; 512]);
    assert_eq!(rig.restart().replicas[0].state.as_ref().unwrap().saved, [&LARGE_STATE[..]]);

    rig.remove(&twin);
    assert_eq!(rig.restart().replicas[0].state.as_ref().unwrap().saved, [&LARGE_STATE[..]]);
}

#[test]
fn the_scrub_asks_for_corrupted_state_to_be_saved_again() {
    let mut rig = settled(Rig::with(Options::tiny()));
    [".state", ".twin"].iter().for_each(|kind| rig.overwrite(&rig.files(kind)[0], 1000, &[0]));

    rig.pass(A_PASS_OF_THE_SCRUB);

    assert!(
        rig.heard.iter().any(|it| matches!(it, Completion::SaveNeeded { replica_id: REPLICA }))
    );
    rig.save(60, b"anew");
    assert_eq!(rig.restart().replicas[0].state.as_ref().unwrap().saved, [&b"anew"[..]]);
}

#[test]
fn either_file_of_a_page_may_be_lost_and_the_scrub_repairs_it() {
    let (mut rig, page) = (Rig::with(Options::tiny()), Bytes::from(vec![7; 64 << 10]));
    rig.write(Change::SavePage { replica_id: REPLICA, number: 0, page: page.clone() });
    rig.checkpoint();
    let files = [rig.files(".state"), rig.files(".twin")].concat();
    assert_eq!(files.len(), 2);

    for file in files {
        rig.remove(&file);
        rig.submit(Command::ReadPage { id: ReadId(1), replica_id: REPLICA, number: 0 });
        rig.pass(3 * A_PASS_OF_THE_SCRUB);
        let read = rig.take(|it| match it {
            Completion::ReadPage { result, .. } => Some(result),
            _ => None,
        });
        assert_eq!(read, [Ok(page.clone())]);
        rig.restart();
    }
}

#[test]
fn either_checkpoint_may_be_corrupt_and_the_scrub_repairs_it() {
    let mut rig = settled(Rig::with(Options::tiny()));
    rig.pass(3 * A_PASS_OF_THE_SCRUB);
    rig.memory.flip_bit("a.checkpoint", 300);
    rig.pass(A_PASS_OF_THE_SCRUB);
    rig.memory.flip_bit("b.checkpoint", 300);

    rig.restart();
    assert_eq!(rig.read(0..60), Ok(batches(0..60)));
}

#[test]
fn a_flipped_bit_in_each_checkpoint_costs_nothing() {
    for bits in [[300, 300], [300, 555]] {
        let mut rig = settled(Rig::new());
        rig.memory.flip_bit("a.checkpoint", bits[0]);
        rig.memory.flip_bit("b.checkpoint", bits[1]);

        rig.restart();

        assert_eq!(rig.read(0..60), Ok(batches(0..60)));
    }
}

#[test]
fn a_disk_that_has_lost_both_checkpoints_fails_rather_than_starting_empty() {
    let mut rig = settled(Rig::new());
    rig.files(".checkpoint").iter().for_each(|name| rig.memory.blank_block(name, 0));
    assert!(matches!(rig.try_restart(), Err(OpenError::Failed(_))));

    rig.files(".checkpoint").iter().for_each(|name| rig.remove(name));
    assert!(matches!(rig.try_restart(), Err(OpenError::Failed(_))));
}

#[test]
fn a_backfill_resumes_after_a_crash_and_continues_its_own_segment() {
    let mut rig = Rig::with(Options { segment_bytes: 1 << 20, ..Options::tiny() });
    let (at, start, state) = (Offset::new(100), Offset::new(10), "state".into());
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state: SavedState::Full(state) });
    rig.append(100..101);
    (50..100).step_by(10).for_each(|from| rig.fill(from..from + 10));
    assert_eq!(rig.files(".segment").len(), 1);

    assert_eq!(rig.restart().replicas[0].missing, [offsets(10..50)]);
    rig.fill(0..60);
    assert_eq!(rig.read(10..101), Ok(batches(10..101)));
    assert_eq!(rig.read(9..10), Err(ReadError::Gone));
}

/// About 230 kB, with a corrupt batch near the end. At its least rate the scrub would take half a
/// minute to get there.
fn corrupt_near_the_end(place: &str, options: Options) -> Rig {
    let options = Options { segment_bytes: 1 << 20, scrub_bytes_per_second: 0, ..options };
    let mut rig = Rig::keeping_in(place, options);
    (0..600).step_by(10).for_each(|from| rig.append(from..from + 10));
    rig.save(600, b"state");
    rig.checkpoint();
    rig.corrupt_record(place, 590);
    rig.options.scrub_bytes_per_second = 8 << 10;
    rig.restart();
    rig
}

#[test]
fn the_scrub_gets_through_a_disk_that_crashes_more_often_than_a_pass_takes() {
    for place in PLACES {
        let mut rig = corrupt_near_the_end(place, Options::tiny());
        let mut corruption = Vec::new();
        for _ in 0..20 {
            rig.pass(Duration::from_secs(3));
            corruption.extend(rig.take_corruption());
            rig.restart();
        }
        assert_eq!(corruption.first(), Some(&offsets(590..591)));
    }
}

#[test]
fn the_scrub_speeds_up_to_end_a_pass_within_its_period_and_says_how_far_it_is() {
    for place in PLACES {
        let scrub_period = Duration::from_secs(6);
        let mut rig = corrupt_near_the_end(place, Options { scrub_period, ..Options::tiny() });
        let progress = |rig: &Rig| {
            let mut heard = rig.heard.iter().rev();
            heard.find_map(|it| if let Completion::Scrubbing(it) = it { Some(*it) } else { None })
        };

        rig.pass(scrub_period / 4);
        let early = progress(&rig).unwrap();
        assert!((1..early.total_bytes * 3 / 4).contains(&early.checked_bytes), "{early:?}");
        assert_eq!(early.completed_at, None);

        rig.pass(scrub_period * 3 / 4);
        assert!(progress(&rig).unwrap().completed_at.is_some());
        assert_eq!(rig.take_corruption(), [offsets(590..591)]);
    }
}
