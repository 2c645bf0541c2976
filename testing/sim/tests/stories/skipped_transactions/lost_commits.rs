//! A coordinator loses the decision on a transaction whose markers have reached only one partition.

use hawser_model::ProducerIdentity;
use hawser_protocol::peer::transaction::Message::{FindTraces, ListOpen};

use super::*;

/// How much of the transaction the coordinator has kept.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kept {
    Nothing,
    Debit,
    Both,
}

const ALL_KEPT: [Kept; 3] = [Kept::Nothing, Kept::Debit, Kept::Both];

struct Transfer {
    sim: Sim,
    truck: Truck,
    debits: PartitionId,
    /// The producer's id and epoch until it has the answer.
    unanswered: ProducerIdentity,
}

/// Only the debit gets its marker. From the skip on, the messages that are `kept_back` are lost.
fn transfer(
    (protocol, kept, outcome): (Protocol, Kept, Outcome),
    is_kept_back: fn(&transaction::Message) -> bool,
) -> Transfer {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    truck.protocol = protocol;
    let (debits, credits) = (truck.scans, sim.create_partition([E, D, SPARED[2]]));
    let (unanswered, log) = (truck.identity, truck.log);
    let write = |sim: &mut Sim, truck: &mut Truck, parts: &[PartitionId]| {
        for &partition in parts {
            (truck.scans, truck.sequence) = (partition, Default::default());
            begin_with(sim, truck, &format!("in {partition}"));
        }
    };
    let parts = [debits, credits];
    let (before, after) = parts.split_at(kept as usize);
    write(&mut sim, &mut truck, before);
    lose_tail_and(&mut sim, log, is_kept_back, |sim| {
        write(sim, &mut truck, after);
        sim.lose(|it| {
            it.to == E && matches!(it.message, Some(Message::Transaction(WriteMarker(_))))
        });
        truck.end(sim, outcome).unwrap();
    });
    Transfer { sim, truck, debits, unanswered }
}

impl Transfer {
    /// The outcomes of the debit and the credit, in the end.
    fn outcomes(mut self) -> [Option<Outcome>; 2] {
        self.sim.clear_all();
        self.sim.run_for(seconds(70));
        let credited = outcomes(&mut self.sim, &self.truck)[0];
        self.truck.scans = self.debits;
        [outcomes(&mut self.sim, &self.truck)[0], credited]
    }

    fn repeat_commit(&mut self) -> Result<(), ErrorCode> {
        self.truck.identity = self.unanswered;
        self.truck.end(&mut self.sim, Commit)
    }
}

#[test]
fn a_v2_transaction_whose_decision_was_lost_has_one_outcome_in_all_partitions() {
    for kept in ALL_KEPT {
        for outcome in [Commit, Abort] {
            let transfer = transfer((Protocol::V2, kept, outcome), |_| false);

            assert_eq!(transfer.outcomes(), [Some(outcome); 2], "{kept:?}");
        }
    }
}

#[test]
fn its_producer_is_granted_the_commit_again_and_goes_on() {
    for kept in ALL_KEPT {
        let mut transfer = transfer((Protocol::V2, kept, Commit), |_| false);

        transfer.repeat_commit().unwrap();
        transact(&mut transfer.sim, &mut transfer.truck, "next", Abort);

        assert_eq!(outcomes(&mut transfer.sim, &transfer.truck), [Commit, Abort].map(Some));
    }
}

#[test]
fn a_new_instance_of_its_producer_does_not_abort_it_before_the_leaders_have_answered() {
    for kept in ALL_KEPT {
        let is_question = |it: &_| matches!(it, ListOpen(..) | FindTraces(..));
        let mut transfer = transfer((Protocol::V2, kept, Commit), is_question);
        let Transfer { sim, truck, .. } = &mut transfer;

        let coordinator = sim.leader(truck.log).unwrap();
        let early = sim.request(coordinator, &Truck::init_request("truck"), 5).unwrap();
        assert_eq!(early.error_code, ErrorCode::CoordinatorLoadInProgress.code());
        sim.clear_all();
        sim.run_for(millis(600));
        let mut next = Truck::new(sim, "truck", Protocol::V2, truck.scans);
        transact(sim, &mut next, "next", Abort);

        assert_eq!(transfer.outcomes(), [Some(Commit); 2], "{kept:?}");
    }
}

#[test]
fn a_v2_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    truck.protocol = Protocol::V2;
    let (debits, credits) = (truck.scans, sim.create_partition(SPARED));
    begin_with(&mut sim, &mut truck, "debit");
    truck.scans = credits;
    lose_tail(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        begin_with(sim, &mut truck, "credit");
    });

    let transfer = Transfer { unanswered: truck.identity, sim, truck, debits };
    assert_eq!(transfer.outcomes(), [Commit, Abort].map(Some));
}

#[test]
fn a_repeated_commit_that_waits_for_a_silent_partition_does_not_time_out_in_half_of_its_own() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let mut transfer =
            transfer((protocol, Kept::Both, Commit), |it| matches!(it, ListOpen(..)));

        assert_eq!(transfer.repeat_commit(), Err(ErrorCode::CoordinatorLoadInProgress));
        transfer.sim.run_for(seconds(30));

        assert_eq!(transfer.outcomes(), [Some(Commit); 2]);
    }
}

// A known bug: journal/bugs/forgotten-commit-ends-in-two-ways.md
#[test]
#[should_panic(expected = "one transaction has two outcomes")]
fn a_lost_v2_commit_has_one_outcome_though_the_partition_with_its_marker_stays_silent() {
    let mut transfer =
        transfer((Protocol::V2, Kept::Both, Commit), |it| matches!(it, FindTraces(..)));
    transfer.sim.run_for(seconds(30));

    let outcomes = transfer.outcomes();
    assert_ne!(outcomes, [Commit, Abort].map(Some), "one transaction has two outcomes");
    assert_eq!(outcomes, [Some(Commit); 2]);
}
