//! The file with a broker's copy of the cluster's metadata.

use std::sync::LazyLock;

use hawser_model::metadata::{Position, Witness};
use hawser_storage::{
    Change, Command, Completion, MetadataChange, MetadataOutcome, Options, SavedMetadata,
    WholeMetadata,
};

use crate::corrupt::A_PASS_OF_THE_SCRUB;
use crate::rig::{REPLICA, Rig, quiet, witness};

const FILE: &str = "cluster.metadata";

fn saved(index: u64, pieces: &[&[u8]]) -> SavedMetadata {
    let witness = Witness { position: Position { term: 1, index }, ..witness() };
    SavedMetadata { witness, pieces: pieces.iter().map(|it| it.to_vec().into()).collect() }
}

fn outcomes(rig: &mut Rig) -> Vec<MetadataOutcome> {
    rig.run();
    rig.take(|it| if let Completion::Metadata(outcome) = it { Some(outcome) } else { None })
}

pub fn replace(rig: &mut Rig, index: u64, piece: &[u8]) -> Vec<MetadataOutcome> {
    let SavedMetadata { witness, mut pieces } = saved(index, &[piece]);
    let whole = WholeMetadata::new(LazyLock::new(Box::new(move || pieces.remove(0))));
    rig.submit(Command::Metadata(MetadataChange::Replace(witness, whole)));
    outcomes(rig)
}

fn append(rig: &mut Rig, index: u64, piece: &[u8]) -> Vec<MetadataOutcome> {
    rig.submit(Command::Metadata(MetadataChange::Append(saved(index, &[piece]))));
    outcomes(rig)
}

#[test]
fn a_power_cut_at_any_point_leaves_the_last_save_that_was_answered_or_the_next() {
    let versions = [saved(1, &[b"a"]), saved(2, &[b"a", b"b"]), saved(3, &[b"c"])];
    for operations in 0.. {
        let mut rig = Rig::new();
        replace(&mut rig, 1, b"a");
        rig.memory.die_after(operations);
        let answered = append(&mut rig, 2, b"b").len() + replace(&mut rig, 3, b"c").len();

        let found = rig.restart();
        let copy = found.metadata.unwrap();
        assert!(versions.iter().skip(answered).take(2).any(|it| *it == copy), "{copy:?}");
        assert_eq!(found.witness, Some(copy.witness));
        assert_eq!(rig.files(".metadata"), [FILE]);
        if answered == 2 {
            break;
        }
    }
}

#[test]
fn a_save_that_does_not_fit_keeps_the_copy_and_nothing_is_added_after_it() {
    for save in [replace, append] {
        let mut rig = Rig::new();
        replace(&mut rig, 1, b"a");
        rig.take_all_free_space();
        assert_eq!(save(&mut rig, 2, &vec![7; 32 << 20]), [MetadataOutcome::NoSpace]);

        rig.memory.set_capacity(None);
        assert_eq!(append(&mut rig, 3, b"c"), [MetadataOutcome::Gone]);
        assert_eq!(rig.files(".metadata"), [FILE]);
        assert_eq!(rig.restart().metadata, Some(saved(1, &[b"a"])));
    }
}

#[test]
fn a_full_disk_saves_from_its_reserve_beyond_the_spare_space_and_after_a_restart() {
    let mut rig = Rig::with(Options { journal_file_bytes: 1 << 20, ..quiet() });
    let was_saved = |index| [MetadataOutcome::Saved(saved(index, &[]).witness)];
    replace(&mut rig, 1, b"a");
    rig.take_all_free_space();
    assert_eq!(append(&mut rig, 2, &[7; 100_000]), was_saved(2));

    rig.restart();
    assert_eq!(replace(&mut rig, 3, &[8; 100_000]), was_saved(3));
    assert_eq!(rig.restart().metadata, Some(saved(3, &[&[8; 100_000]])));
}

#[test]
fn saves_leave_a_full_disk_what_it_needs_to_free_itself() {
    let mut rig = Rig::with(Options { journal_file_bytes: 1 << 20, ..quiet() });
    (0..80).for_each(|it| rig.append(it * 1000..(it + 1) * 1000));
    replace(&mut rig, 1, b"a");
    rig.pass(rig.options.tick * 2);
    rig.take_all_free_space();
    let mut saves = (2..5000).map(|index| append(&mut rig, index, &[7; 20_000]));
    let last = saves.find(|it| !matches!(it[..], [MetadataOutcome::Saved(_)]));
    assert_eq!(last, Some(vec![MetadataOutcome::NoSpace]));

    rig.write(Change::Delete { replica_id: REPLICA });
    rig.pass(rig.options.tick * 10);

    assert!(rig.is_all_durable() && !rig.is_full());
}

#[test]
fn the_scrub_reports_a_copy_that_is_corrupt_or_gone_and_no_other() {
    let harms: [fn(&Rig); 3] = [
        |rig| rig.memory.flip_bit(FILE, 8 * 500),
        |rig| rig.overwrite(FILE, 500, b"noise"),
        |rig| rig.remove(FILE),
    ];
    for harm in harms {
        let mut rig = Rig::with(Options::tiny());
        replace(&mut rig, 1, &[7; 1000]);
        rig.pass(A_PASS_OF_THE_SCRUB);
        assert_eq!(outcomes(&mut rig), []);

        harm(&rig);
        rig.pass(A_PASS_OF_THE_SCRUB);
        assert_eq!(outcomes(&mut rig), [MetadataOutcome::Corrupt]);
    }
}
