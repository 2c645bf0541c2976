//! A migration that is interrupted can be repeated, and then ends as if it had not been.

use std::sync::Arc;

use hawser_storage::{OpenError, check_owner};

use crate::{CONTROLLER, OldDisk};

fn interrupt_each_step(fixture: &str, node: u32) {
    let disk = OldDisk::of(fixture, node);
    let image = disk.fs.image();
    disk.migrate().unwrap();
    let whole = disk.describe();
    for operations in 0.. {
        disk.fs.restore(&image);
        disk.fs.die_after(operations);
        let has_ended = disk.migrate().is_ok() && !disk.fs.has_died();
        // What a killed process has not fsynced is still there, until the power fails as well.
        for is_killed_first in [false, true] {
            disk.fs.restore(&image);
            disk.fs.die_after(operations);
            drop(disk.migrate());
            if is_killed_first {
                disk.fs.crash();
                disk.fs.die_after(operations * 7919 % (operations + 50));
                drop(disk.migrate());
            }
            disk.fs.power_loss(operations);

            if node != CONTROLLER {
                match check_owner(Arc::new(disk.fs.clone()), &disk.owner) {
                    Err(OpenError::Refused(why)) => assert!(why.contains("hawser migrate")),
                    _ => assert!(disk.describe() == whole, "it opens after {operations}"),
                }
            }
            disk.migrate().unwrap_or_else(|error| panic!("after {operations}: {error:#}"));
            disk.fs.power_loss(operations);
            assert!(disk.describe() == whole, "after {operations}");
        }
        if has_ended {
            return assert!(operations > 5);
        }
    }
}

#[test]
fn a_power_loss_at_any_step_costs_a_disk_of_level_2_nothing() {
    interrupt_each_step("ab53891-killed", 1);
}

#[test]
fn a_power_loss_at_any_step_costs_a_disk_with_both_layouts_nothing() {
    interrupt_each_step("upgraded-killed", 2);
}

#[test]
fn a_power_loss_at_any_step_costs_a_controller_nothing() {
    crate::FIXTURES.into_iter().for_each(|it| interrupt_each_step(it, CONTROLLER));
}
