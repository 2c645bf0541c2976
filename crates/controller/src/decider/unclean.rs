//! The one way in which acknowledged records are given up: an operator says so.
//!
//! # Invariant
//!
//! No other copy survives an unclean election. Each is replaced by a fresh one, since it may hold
//! committed records at offsets that the new leader is about to fill differently. What the
//! survivor lacks is written off, or no other copy could ever become complete.

use hawser_model::metadata::{Member, Partition, Standing};
use hawser_model::{CopyId, LogPosition, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::Lack;

use super::index::place;
use super::mover::{Mover, Queue, staying_brokers, target_places};
use super::{Decider, Outcome, reject};
use crate::rules::{self, Fitness, Report, Surroundings};

impl Decider {
    pub(super) fn elect_survivor(&mut self, id: PartitionId) -> Outcome<String> {
        let mut places = self.draft.partition(id).members.iter().map(place);
        if places.all(|it| self.draft.fitness(it) < Fitness::Ailing) {
            let why =
                "no copy is running; start one, or give up all records with `hawser elect-unclean`";
            return reject(ErrorCode::EligibleLeadersNotAvailable, why);
        }
        self.elect_unclean(id)
    }

    /// Returns what is lost, in words.
    pub(super) fn elect_unclean(&mut self, id: PartitionId) -> Outcome<String> {
        let (partition, name) = (self.draft.partition(id), self.draft.name(id));
        if partition.leader.is_some() {
            return reject(ErrorCode::ElectionNotNeeded, format!("{name} has a leader"));
        }
        let view = self.draft.view(id);
        let mut reports = Vec::new();
        for member in partition.members.iter().filter(|it| view.fitness(it) >= Fitness::Ailing) {
            let Some(report) = view.report(member) else {
                let why = format!("broker {} has not said what it holds; try again", member.node);
                return reject(ErrorCode::EligibleLeadersNotAvailable, why);
            };
            reports.push((report, *member));
        }
        let survivor = choose_survivor(&reports);
        let (home, loss) = match survivor {
            Some((report, best)) => (place(&best), describe_loss(&report)),
            None => (self.home_for_empty_copy(id)?, "ALL of its records are lost".to_owned()),
        };
        let first_fresh = self.draft.cluster().next_copy();
        self.draft.revise(id, |partition, _| {
            start_again(partition, home, survivor.map(|(_, best)| best.copy), first_fresh);
            partition.written_off = survivor.and_then(|(report, _)| Some(report.lack?.to));
        });
        Ok(format!("{name} goes to broker {}, and {loss}", home.broker))
    }

    fn home_for_empty_copy(&mut self, id: PartitionId) -> Outcome<Place> {
        let places = target_places(self.draft.partition(id));
        let mover = Mover::new(&mut self.draft, &self.settings, Queue::Jump);
        let home =
            |&it: &Place| mover.find_home(id, &staying_brokers(&places, it), Some(it), |_| true);
        let nowhere = || reject(ErrorCode::EligibleLeadersNotAvailable, "no disk can take a copy");
        places.iter().find_map(|place| home(place).ok()).map_or_else(nowhere, Ok)
    }
}

/// The complete copy that has come furthest, unless another has more records in spite of its gaps.
fn choose_survivor(reports: &[(Report, Member)]) -> Option<(Report, Member)> {
    let held = |it: &Report| it.position.end.get() - it.lack.map_or(0, |lack| lack.offsets);
    let (complete, others): (Vec<&_>, Vec<&_>) = reports.iter().partition(|(it, _)| it.complete);
    let furthest = complete.into_iter().max_by_key(|(it, _)| it.position);
    others.into_iter().chain(furthest).max_by_key(|(it, _)| held(it)).copied()
}

fn describe_loss(survivor: &Report) -> String {
    let tail =
        format!("any acknowledged records from offset {} on are lost", survivor.position.end);
    match survivor.lack {
        Some(Lack { offsets, from, to }) => {
            format!("{offsets} records between offsets {from} and {to} are lost; {tail} too")
        }
        None => tail,
    }
}

fn start_again(partition: &mut Partition, home: Place, survivor: Option<CopyId>, fresh: CopyId) {
    let mut places = target_places(partition);
    let slot = places.iter().position(|place| place.broker == home.broker).unwrap_or(0);
    places[slot] = home;
    let member = |(copy, at): (u64, Place)| {
        let (copy, standing) = match at == home {
            true => (survivor.unwrap_or(CopyId::new(copy)), Standing::InSync),
            false => (CopyId::new(copy), Standing::Behind),
        };
        Member { copy, node: at.broker, disk: at.disk, standing }
    };
    partition.members = (fresh.get()..).zip(places).map(member).collect();
    partition.moving = None;
    partition.floor = LogPosition::default();
    rules::set_leader(partition, Some(partition.members[slot].copy));
}
