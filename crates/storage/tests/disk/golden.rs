//! A small disk that an earlier build wrote, which every later build must still read.

use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use hawser_format::FeatureLevel;
use hawser_model::{LeaderEpoch, Offset};
use hawser_storage::fs::{Access, FileSystem};
use hawser_storage::{Change, Options, SavedState};

use crate::rig::{REPLICA, Rig, batches, offsets, quiet};

const LARGE_STATE: [u8; 2100] = [0; 2100];

/// It has every kind of file, and batches that are backfilled, sorted, in a sealed journal file,
/// beyond the checkpoint, and uncommitted.
fn write_disk(level: FeatureLevel) {
    let mut rig = Rig::at_level(level, Options { scrub_bytes_per_second: 1, ..quiet() });
    let (at, start) = (Offset::new(3), Offset::new(1));
    let state = SavedState::Full(LARGE_STATE.to_vec().into());
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
    rig.fill(2..3);
    rig.append(3..5);
    rig.checkpoint();
    rig.options.sort_delay = Some(Duration::from_secs(1 << 30));
    rig.restart();
    rig.append(5..7);
    rig.seal();
    let (at, state) = (Offset::new(6), SavedState::Delta("delta".into()));
    rig.queue(vec![
        Change::Save { replica_id: REPLICA, at, state },
        Change::Adopt { replica_id: REPLICA, epoch: LeaderEpoch::new(4) },
        Change::Append {
            replica_id: REPLICA,
            batches: batches(7..9).into(),
            committed: Offset::new(8),
        },
    ]);
    rig.pass(Duration::from_secs(3));
    for name in rig.files("") {
        hawser_golden::check_bytes(&format!("disk.{level}/{name}"), &rig.contents(&name));
    }
}

#[test]
fn a_disk_that_an_earlier_build_wrote_still_opens() {
    (FeatureLevel::OLDEST.get()..=FeatureLevel::NEWEST.get()).map(FeatureLevel::new).for_each(open);
}

/// To write a level's disk again, delete it and run the test with `HAWSER_UPDATE_GOLDEN=1`, which
/// is allowed only until that level has been released.
fn open(level: FeatureLevel) {
    let folder = Path::new("tests/golden").join(format!("disk.{level}"));
    if env::var_os("HAWSER_UPDATE_GOLDEN").is_some() && !folder.exists() {
        fs::create_dir_all(&folder).unwrap();
        write_disk(level);
    }
    let mut rig = Rig::keeping_in(".journal", Options::tiny());
    rig.memory.wipe();
    for (name, bytes) in hawser_golden::read_folder(&folder) {
        rig.memory.create(&name, Access::Buffered).unwrap();
        rig.overwrite(&name, 0, &bytes);
    }
    rig.memory.sync_folder().unwrap();
    let index = rig.files(".index").remove(0);
    let stored_index = rig.contents(&index);

    let mut found = rig.restart();

    let replica = found.replicas.remove(0);
    let state = replica.state.unwrap();
    assert!(!found.lossy && found.position == 5);
    assert_eq!(replica.start..replica.committed, offsets(1..8));
    assert_eq!(replica.adopted, Some(LeaderEpoch::new(4)));
    assert_eq!((replica.missing, replica.uncommitted), (vec![offsets(1..2)], batches(8..9)));
    assert_eq!(state.saved, [&LARGE_STATE[..], b"delta"]);
    assert!(state.replay.into_iter().eq(batches(6..8).iter().map(|batch| batch.header)));
    assert_eq!(rig.read(2..9), Ok(batches(2..9)));
    rig.pass(Duration::from_secs(10));
    assert_eq!((rig.take_corruption(), rig.contents(&index)), (vec![], stored_index));
}
