//! The rules keep the promises, and none of them can be spared.

use hawser_model_check::Weakness::*;
use hawser_model_check::{Bounds, Check, Weakness};

const NO_BAD_DISKS: Bounds = Bounds {
    writes: 1,
    last_epoch: 2,
    restarts: 1,
    old_disks: 0,
    early_images: false,
    lost_disks: 0,
    failed_disks: 0,
    moving: false,
    operator: true,
    broken_links: false,
    min_isr: 2,
    restored_controllers: false,
    salvage: false,
};
const ONE_OLD_DISK: Bounds = Bounds { old_disks: 1, ..NO_BAD_DISKS };

fn holds(bounds: Bounds) {
    if let Some(violation) = (Check { bounds, weakness: None }).run().violation {
        panic!("{violation}");
    }
}

fn breaks(bounds: Bounds, weakness: Option<Weakness>) {
    assert!(Check { bounds, weakness }.run().violation.is_some(), "{weakness:?} went unnoticed");
}

#[test]
fn the_promises_hold_through_suspicion_and_restarts() {
    holds(Bounds { writes: 2, ..NO_BAD_DISKS });
}

#[test]
fn the_promises_hold_with_an_old_disk_that_nobody_notices() {
    holds(ONE_OLD_DISK);
}

#[test]
fn the_promises_hold_with_two_disks_lost() {
    holds(Bounds { lost_disks: 2, ..NO_BAD_DISKS });
}

#[test]
fn the_promises_hold_through_a_move_and_its_cancellation() {
    holds(Bounds { moving: true, ..ONE_OLD_DISK });
}

#[test]
fn an_old_disk_loses_no_record_that_the_broker_of_a_failed_one_knew_to_be_committed() {
    let bounds = Bounds { restarts: 0, failed_disks: 2, early_images: true, ..ONE_OLD_DISK };
    holds(bounds);
    breaks(bounds, Some(IgnoreFinalCommits));
    breaks(bounds, Some(WitnessTheUncommitted));
    breaks(bounds, Some(VouchByAFollowersHighWatermark));
}

#[test]
fn old_disks_wait_for_an_intact_one_that_opens_late() {
    let bounds = Bounds { old_disks: 2, early_images: true, ..NO_BAD_DISKS };
    holds(bounds);
    breaks(bounds, Some(ElectWithoutEveryHolder));
}

#[test]
fn no_offset_is_used_twice_when_the_only_disks_at_hand_are_old() {
    let bounds =
        Bounds { writes: 2, restarts: 0, lost_disks: 2, early_images: true, ..ONE_OLD_DISK };
    holds(bounds);
    breaks(bounds, Some(ResumeWithoutASkip));
}

#[test]
fn no_move_drops_the_last_replica_for_disks_whose_loss_is_yet_to_be_noticed() {
    let bounds = Bounds { moving: true, lost_disks: 2, ..NO_BAD_DISKS };
    holds(bounds);
    breaks(bounds, Some(EndAMoveUnasked));
}

#[test]
fn a_holder_that_is_cut_off_gives_way_to_no_old_disk() {
    let bounds = Bounds {
        broken_links: true,
        old_disks: 2,
        restarts: 0,
        early_images: true,
        ..NO_BAD_DISKS
    };
    holds(bounds);
    breaks(bounds, Some(StandInWithoutProof));
}

#[test]
fn holders_that_ran_through_a_salvage_vouch_only_for_what_they_must_have() {
    let bounds =
        Bounds { salvage: true, operator: false, restarts: 0, early_images: true, ..ONE_OLD_DISK };
    holds(bounds);
    breaks(bounds, Some(LetOneHolderVouchForAll));
    breaks(bounds, Some(LetAReopenedHolderVouch));
}

#[test]
fn no_part_of_the_commit_rule_can_be_spared() {
    for weakness in [CommitBelowTheMinimum, CommitWithoutSuspects, CommitWithoutJoiners] {
        breaks(NO_BAD_DISKS, Some(weakness));
    }
}

#[test]
fn a_restart_must_void_what_was_known_of_the_replica() {
    breaks(Bounds { writes: 2, ..NO_BAD_DISKS }, Some(ResumeAnEpochAfterRestart));
    breaks(ONE_OLD_DISK, Some(AdmitARestartedJoiner));
    breaks(ONE_OLD_DISK, Some(TrustAnUncleanDisk));
    breaks(ONE_OLD_DISK, Some(ElectALoneDoubtfulReplica));
}

#[test]
fn restored_controllers_use_no_offset_of_an_absent_holder_again() {
    for min_isr in [1, 2] {
        let bounds = Bounds {
            writes: 2,
            restarts: 0,
            min_isr,
            restored_controllers: true,
            early_images: true,
            ..NO_BAD_DISKS
        };
        holds(bounds);
        breaks(bounds, Some(BelieveACleanStopAfterARestart));
    }
}
