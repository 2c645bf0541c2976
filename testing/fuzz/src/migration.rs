//! What `hawser migrate` reads: the disks of feature levels 2 and 3, and its own plan.

use std::sync::{Arc, LazyLock};

use hawser_migrate::{Folder, Outcome};
use hawser_storage::fs::{BLOCK_BYTES, FileSystem, MemoryFileSystem};
use hawser_storage::{Owner, Recovered};

use crate::disk::{open_and_use, owner};
use crate::pieces::{Piece, Pieces, damage, in_memory, seed};
use crate::stored::{as_entry, as_snapshot, log_file};
use crate::{MIB, Target, golden, split};

/// The number of a disk (1), and then the pieces to replace.
pub const OLD_DISK: Target = Target {
    name: "old-disk",
    run: |it| _ = migrate_disk(it),
    seeds: disks,
    max_heap_bytes: 32 * MIB,
};

/// The frames of a controller's log after its label.
pub const OLD_CONTROLLER_LOG: Target = Target {
    name: "old-controller-log",
    run: |it| _ = migrate_log(it),
    seeds: logs,
    max_heap_bytes: 16 * MIB,
};

static OLD: LazyLock<[Pieces; 3]> = LazyLock::new(|| {
    let mut disks = [2, 3, 3].map(|it| Pieces::of("migrate", it, &[]));
    let journal = disks[DAMAGED].altered(b"").swap_remove(1).1;
    let [start, end] = [1, 2].map(|it| (it * BLOCK_BYTES as u64).to_le_bytes());
    let outlined =
        [&start[..], &end, &start, &900_u32.to_le_bytes(), &journal[BLOCK_BYTES..][..900]];
    for (name, body) in [("00000002.outline", outlined.concat()), ("durable", vec![0; 16])] {
        disks[DAMAGED].files.insert(0, (name.into(), vec![Piece { entry: vec![3, 6], body }]));
    }
    disks
});

/// The disk whose journal must be read by its outline.
const DAMAGED: usize = 2;

fn migrate(fs: &MemoryFileSystem, owner: &Owner) -> anyhow::Result<Outcome> {
    Folder::lock(Arc::new(fs.clone()))?.migrate(owner, &mut |_, _| {})
}

fn migrate_disk(input: &[u8]) -> anyhow::Result<Recovered> {
    let (disk, input) = input.split_first().unwrap_or((&0, b""));
    let disk = usize::from(*disk) % OLD.len();
    let mut files = OLD[disk].altered(input);
    if disk == DAMAGED {
        damage(&mut files, "2.journal");
    }
    let fs = in_memory(&files);
    migrate(&fs, &owner())?;
    Ok(open_and_use(fs)?)
}

fn disks() -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for (disk, old) in (0..).zip(&*OLD) {
        let seeds = [old.seeds(), producer_states(old), plans(old)].concat();
        all.extend(seeds.into_iter().map(|it| [vec![disk], it].concat()));
    }
    all
}

/// Each takes the place of the delta that the journal has, as a full state.
fn producer_states(old: &Pieces) -> Vec<Vec<u8>> {
    let (pieces, delta, full) = (old.all(), [0x82, 6, 6], [0x82, 5, 6]);
    let number = pieces.iter().position(|it| it.entry.ends_with(&delta)).expect("it has a delta");
    let entry = [pieces[number].entry.strip_suffix(&delta).unwrap(), &full].concat();
    golden::samples("migrate", "producer-state").iter().map(|it| seed(number, &entry, it)).collect()
}

/// The first plan that a migration saves, in place of the checkpoint, which is the last piece.
fn plans(old: &Pieces) -> Vec<Vec<u8>> {
    let interrupted = (0..).map(|operations| {
        let fs = in_memory(&old.altered(b""));
        fs.die_after(operations);
        migrate(&fs, &owner()).expect_err("a plan is saved before the end");
        fs.power_loss(0);
        fs.read("a.checkpoint").unwrap_or_default()
    });
    let plans = interrupted.filter(|it| it.starts_with(b"HAWSERCK") && it[24] == 4);
    plans
        .take(1)
        .map(|it| seed(old.all().len() - 1, &with_a_fixed_secret(&it[24..]), b""))
        .collect()
}

/// A plan's new secret is a pair of random numbers, whose bytes could pass for the start of another.
fn with_a_fixed_secret(plan: &[u8]) -> Vec<u8> {
    const FIXED: [u8; 19] = *b"\x82\x1b01234567\x1b89abcdef";
    let is_pair = |it: &[u8]| [0, 1, 10].iter().all(|&at| it[at] == FIXED[at]);
    let at = plan.windows(FIXED.len()).position(is_pair).expect("a plan has a secret");
    [&plan[..at], &FIXED, &plan[at + FIXED.len()..]].concat()
}

fn migrate_log(input: &[u8]) -> anyhow::Result<Outcome> {
    let fs = in_memory(&[("metadata.log".into(), log_file(3, &split(input)))]);
    migrate(&fs, &Owner { cluster: String::new(), ..owner() })
}

fn logs() -> Vec<Vec<u8>> {
    let entries = golden::samples("migrate", "log-entry").into_iter().map(|it| as_entry(&it));
    let snapshots = golden::samples("migrate", "snapshot").into_iter().map(|it| as_snapshot(&it));
    entries.chain(snapshots).map(|write| [&[3], &write[1..]].concat()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_migration_reads_what_is_put_together_here() {
        for (disk, old) in (0..).zip(&*OLD) {
            for input in [Vec::new(), plans(old).remove(0)] {
                let recovered = migrate_disk(&[vec![disk], input].concat()).unwrap();
                let replica = &recovered.replicas[0];
                assert_eq!((replica.committed.get(), replica.missing.len()), (8, 1));
            }
        }
        assert_eq!(migrate_log(&logs()[0]).unwrap(), Outcome::Converted { warnings: Vec::new() });
    }
}
