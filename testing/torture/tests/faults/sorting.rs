//! Disks that sort their journal at once, and disks that leave their batches in it.

use std::time::Duration;

use anyhow::Result;
use hawser_torture::nemesis::{DiskAt, Disks, Fault, FileKind, Mishap};
use hawser_torture::trial::{Root, Setup, Variety};

use crate::{blackout, seconds, tell, varied};

#[test]
fn the_power_fails_while_batches_are_sorted_moved_and_compacted() -> Result<()> {
    let setup = Setup {
        disks: Disks::BufferedExt4,
        root: Root::Preferred,
        moves: Some(1),
        ..Setup::default()
    };
    tell(varied(setup, Variety::Sorting), |trial| {
        for (turn, after_ms) in [3000, 100, 4000, 2500].into_iter().enumerate() {
            trial.sleep(Duration::from_millis(after_ms))?;
            trial.inject(&blackout(3))?;
            trial.lift(&blackout(3))?;
            if turn == 2 {
                trial.begin_compaction();
            }
        }
        Ok(())
    })
}

#[test]
fn unsorted_disks_fill_up_and_then_lose_power() -> Result<()> {
    let disks = (1..=3).flat_map(|node| [0, 1].map(|index| DiskAt { node, index }));
    let fills: Vec<_> = disks.map(|disk| Fault::Mishap(disk, Mishap::Fill)).collect();
    tell(varied(Setup::on_real_disks(), Variety::Unsorted), |trial| {
        fills.iter().try_for_each(|fill| trial.inject(fill))?;
        trial.sleep(seconds(4))?;
        trial.inject(&blackout(3))?;
        trial.lift(&blackout(3))?;
        trial.sleep(seconds(2))?;
        fills.iter().try_for_each(|fill| trial.lift(fill))
    })
}

#[test]
fn indexes_are_corrupted_and_so_are_the_batches_that_they_lead_to() -> Result<()> {
    let disk = |node| DiskAt { node, index: 0 };
    let faults = [
        Fault::Corrupt { disk: disk(1), kind: FileKind::Index, seed: 1 },
        Fault::CorruptWhileDown { disk: disk(2), kind: FileKind::Journal, seed: 2 },
        Fault::Corrupt { disk: disk(3), kind: FileKind::Journal, seed: 3 },
    ];
    tell(varied(Setup::default(), Variety::Unsorted), |trial| {
        trial.sleep(seconds(5))?;
        for fault in &faults {
            trial.inject(fault)?;
            trial.lift(fault)?;
            trial.heal()?;
        }
        trial.expect_corruptions(faults.len())
    })
}
