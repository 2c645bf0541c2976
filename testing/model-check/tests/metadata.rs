//! The metadata cannot fork, and none of the rules that ensure it can be spared.

use hawser_model_check::metadata::Weakness::*;
use hawser_model_check::metadata::{MetadataCheck, Weakness};

const THREE_BROKERS: MetadataCheck = MetadataCheck {
    brokers: 3,
    added_brokers: 0,
    disks_per_broker: 1,
    changes: 3,
    restores: 2,
    emptied_disks: 2,
    restored_disks: 0,
    trusts_disks: false,
    weakness: None,
};
const FOUR_BROKERS: MetadataCheck = MetadataCheck { brokers: 4, emptied_disks: 1, ..THREE_BROKERS };
const ADDED_BROKERS: MetadataCheck =
    MetadataCheck { added_brokers: 2, emptied_disks: 0, ..THREE_BROKERS };
const THREE_DISKS: MetadataCheck = MetadataCheck {
    disks_per_broker: 3,
    changes: 2,
    restores: 1,
    emptied_disks: 1,
    ..THREE_BROKERS
};
const RESTORED_DISKS: MetadataCheck =
    MetadataCheck { disks_per_broker: 2, emptied_disks: 0, restored_disks: 3, ..THREE_DISKS };
const AN_EMPTIED_BROKER: MetadataCheck =
    MetadataCheck { emptied_disks: 2, restored_disks: 1, trusts_disks: true, ..RESTORED_DISKS };

fn holds(check: MetadataCheck) {
    let verdict = check.run();
    println!("{check:?}: {} states", verdict.states);
    if let Some(violation) = verdict.violation {
        panic!("{violation}");
    }
}

fn breaks(check: MetadataCheck, weakness: Weakness) {
    let verdict = MetadataCheck { weakness: Some(weakness), ..check }.run();
    assert!(verdict.violation.is_some(), "{weakness:?} went unnoticed");
}

#[test]
fn the_metadata_does_not_fork_through_two_restores_and_emptied_disks() {
    holds(THREE_BROKERS);
    holds(FOUR_BROKERS);
}

#[test]
fn the_metadata_does_not_fork_when_a_backup_lacks_brokers() {
    holds(ADDED_BROKERS);
}

#[test]
fn the_metadata_does_not_fork_when_one_broker_becomes_three_and_a_disk_is_emptied() {
    holds(MetadataCheck { brokers: 1, emptied_disks: 1, ..ADDED_BROKERS });
}

#[test]
fn the_metadata_does_not_fork_when_only_some_of_a_brokers_disks_open() {
    holds(THREE_DISKS);
    holds(MetadataCheck { trusts_disks: true, ..THREE_DISKS });
}

#[test]
fn no_unreadable_disk_is_passed_over_beside_emptied_and_restored_ones() {
    holds(AN_EMPTIED_BROKER);
    holds(RESTORED_DISKS);
}

#[test]
fn no_rule_of_counting_a_change_can_be_spared() {
    breaks(THREE_BROKERS, CountOnOneBroker);
    breaks(THREE_DISKS, CountOnOneDisk);
    breaks(ADDED_BROKERS, CountNewcomersAtOnce);
    breaks(ADDED_BROKERS, ForgetNewcomersInARecovery);
}

#[test]
fn no_rule_of_a_restart_can_be_spared() {
    breaks(FOUR_BROKERS, GoOnWithHalf);
    breaks(ADDED_BROKERS, HearNewcomersAtOnce);
    breaks(THREE_BROKERS, TakeAnEmptyDiskForTheOld);
    breaks(THREE_DISKS, LetOneDiskSpeakForAll);
    breaks(AN_EMPTIED_BROKER, AwaitNoSingleDisk);
    breaks(THREE_BROKERS, RecoverWithMost);
    breaks(RESTORED_DISKS, TrustDisksInEveryRecovery);
    breaks(THREE_BROKERS, AttachAnotherHistory);
}
