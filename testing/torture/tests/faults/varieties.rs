//! One short story for each variety that the fixed seeds and the other stories leave out.
//!
//! In all but the careless one, batches are compressed, some groups must outlive their coordinators without a
//! rebalance, and some transactions are left to their timeouts.

use anyhow::Result;
use hawser_torture::nemesis::Fault;
use hawser_torture::trial::{Setup, Variety};

use crate::{blackout, ride_out, seconds, tell, varied};

fn moving(brokers: u32, variety: Variety) -> Setup {
    varied(Setup { brokers, moves: Some(1), ..Setup::default() }, variety)
}

#[test]
fn transactions_are_compacted_while_replicas_move_and_are_rebuilt() -> Result<()> {
    ride_out(moving(3, Variety::Compacting), &[Fault::Kill(1), Fault::Wipe(2)])
}

#[test]
fn topics_come_and_go_while_brokers_are_removed_and_replaced() -> Result<()> {
    let faults =
        [(1, false), (2, true)].map(|(node, keeps_disks)| Fault::Remove { node, keeps_disks });
    ride_out(moving(4, Variety::Changing), &faults)
}

#[test]
fn passwords_and_rights_hold_through_an_empty_broker_and_a_blackout() -> Result<()> {
    tell(moving(3, Variety::Secure), |trial| {
        for fault in [Fault::Wipe(1), Fault::Wipe(1001), blackout(3)] {
            trial.inject(&fault)?;
            trial.lift(&fault)?;
            trial.heal()?;
        }
        Ok(())
    })
}

#[test]
fn careless_clients_have_each_record_land_once_and_each_transaction_whole() -> Result<()> {
    ride_out(moving(3, Variety::Careless), &[Fault::Pause(1), Fault::Kill(2), Fault::Pause(3)])
}

#[test]
fn tiered_history_stays_whole_while_the_store_fails_and_replicas_move_and_are_rebuilt() -> Result<()>
{
    let mut setup = moving(4, Variety::Tiered);
    setup.load.topic_seed = Some(1);
    ride_out(setup, &[Fault::Kill(1), Fault::Wipe(2), Fault::Pause(3)])
}

#[test]
fn a_mirror_ends_up_like_its_source_after_random_faults_at_both_sites() -> Result<()> {
    hawser_torture::trial::random(3, 5, Variety::Mirrored).map(|summary| println!("{summary}"))
}

/// Each broker in turn is lost, so every leader and every coordinator is.
#[test]
fn share_groups_keep_their_rules_through_the_loss_of_each_broker_and_a_blackout() -> Result<()> {
    let faults = [Fault::Kill(1), Fault::Pause(2), Fault::Wipe(3), blackout(3)];
    tell(varied(Setup::default(), Variety::Sharing), |trial| {
        trial.share_through((1, faults.len() as u32), |trial, round| {
            let fault = &faults[round as usize];
            trial.inject(fault)?;
            trial.sleep(seconds(2))?;
            trial.lift(fault)
        })
    })
}
