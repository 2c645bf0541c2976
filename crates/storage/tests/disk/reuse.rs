//! Journal files and outlines have a fixed size, and are reused.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_storage::fs::{Access, FileSystem};
use hawser_storage::{Change, Options};

use crate::mending::append_singly;
use crate::rig::{REPLICA, Rig, batches, partition};

#[test]
fn an_empty_disk_takes_at_most_16_mb() {
    let mut rig = Rig::with(Options::default());
    for _ in 0..100 {
        rig.pass(Duration::from_secs(1));
        assert!(rig.memory.used_bytes() <= 16_000_000, "{:?}", rig.memory.files());
    }
}

#[test]
fn the_open_files_never_change_their_size() {
    let (mut rig, mut sizes) = (Rig::new(), BTreeMap::new());
    for n in 0..100 {
        rig.append(3 * n..3 * n + 3);
        rig.pass(rig.options.tick);
        for name in [".journal", ".outline"].map(|kind| rig.files(kind).pop().unwrap()) {
            let size = rig.bytes_in(&name);
            assert_eq!(*sizes.entry(name).or_insert(size), size);
        }
    }
    assert!(sizes.len() > 10);
}

/// Writes until a file has just been begun, and both it and its outline have been used before.
/// Returns the log's end.
fn write_until_reuse(rig: &mut Rig) -> u64 {
    let is_reused = |rig: &Rig, kind, written| {
        rig.contents(&rig.files(kind).pop().unwrap())[written..].iter().any(|&byte| byte != 0)
    };
    let last = (0..200).find(|&n| {
        let before = rig.files(".journal").pop();
        rig.append(n..n + 1);
        rig.pass(rig.options.tick);
        let is_new = rig.files(".journal").pop() != before;
        is_new && is_reused(rig, ".journal", 16 << 10) && is_reused(rig, ".outline", 4 << 10)
    });
    last.expect("no file is reused") + 1
}

fn roomy() -> Options {
    Options { journal_file_bytes: 160 << 10, ..crate::rig::quiet() }
}

#[test]
fn what_a_reused_file_held_never_passes_for_its_new_contents() {
    let mut rig = Rig::with(roomy());
    let end = write_until_reuse(&mut rig);
    let image = rig.memory.image();
    for (operations, seed) in (0..30).flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        rig.memory.restore(&image);
        rig.restart();
        rig.memory.die_after(operations);
        append_singly(&mut rig, end..end + 4);
        rig.memory.power_loss(seed);

        let found = rig.restart();

        let committed = found.replicas[0].committed.get();
        assert!(!found.damaged_end && !found.lossy && (end..=end + 4).contains(&committed));
        assert_eq!(rig.read(0..committed), Ok(batches(0..committed)));
    }
}

#[test]
fn reused_files_keep_neither_deleted_records_nor_their_space() {
    for restarts in [false, true] {
        let mut rig = Rig::with(roomy());
        let journal_bytes = |rig: &Rig| rig.bytes_in(".journal") + rig.bytes_in(".outline");
        let (when_new, end) = (journal_bytes(&rig), write_until_reuse(&mut rig));
        rig.save(end, b"state");
        rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(end) });

        for _ in 0..4 {
            if restarts {
                rig.restart();
            }
            rig.checkpoint();
        }

        assert_eq!((0..end).find_map(|offset| rig.try_find("", offset)), None);
        assert_eq!(journal_bytes(&rig), when_new);
    }
}

#[test]
fn a_file_in_which_a_few_batches_have_been_erased_is_reused() {
    const OWN: u64 = 300;
    const OTHERS: u64 = 30;
    let (replica_id, roomy) = (ReplicaId::new(18), roomy());
    let options = Options {
        sort_delay: None,
        journal_file_bytes: 256 << 10,
        segment_bytes: 1 << 30,
        ..roomy
    };
    let mut rig = Rig::with(options);
    rig.write(Change::Create { replica_id, partition: partition(replica_id) });
    for n in 0..12 {
        let (batches, committed) =
            (batches(OTHERS * n..OTHERS * (n + 1)).into(), Offset::new(OTHERS * (n + 1)));
        rig.append(OWN * n..OWN * (n + 1));
        rig.write(Change::Append { replica_id, batches, committed });
    }
    let mut end = 12 * OWN;
    rig.save(end, b"state");
    rig.write(Change::Delete { replica_id });
    for _ in 0..3 {
        rig.seal();
        rig.pass(Duration::from_secs(60));
    }
    let has_holes = |name: &String| {
        let file = rig.memory.open(name, Access::Buffered).unwrap();
        file.used_bytes().unwrap() < file.size().unwrap()
    };
    let sealed = rig.files(".journal").split_last().unwrap().1.to_vec();
    assert!(sealed.len() > 4 && sealed.iter().all(has_holes), "{:?}", rig.memory.files());

    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(end) });
    rig.pass(rig.options.tick * 5);

    assert!(sealed.iter().any(|it| rig.files(".journal").contains(it)), "none is kept as a spare");
    while sealed.iter().any(|it| rig.files(".journal").contains(it)) {
        assert!(end < 30 * OWN, "the spares are not used");
        rig.append(end..end + OWN);
        end += OWN;
    }
    assert!(rig.restart().replicas.iter().all(|it| it.missing.is_empty()));
    assert_eq!(rig.read(12 * OWN..end), Ok(batches(12 * OWN..end)));
}
