//! Whether the brokers say that the cluster is well.

use super::topics;
use crate::history::Moment;
use crate::wire::{Placement, Survey, View};

const REPLICAS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// Each partition has a leader and three replicas in sync, so it can afford to lose one.
    Protected,
    /// Besides, no replica is out of sync, and the brokers agree on where they all are.
    Settled,
}

impl Health {
    /// What is lacking, going only by answers that were asked for after `since`.
    pub fn shortfall(self, survey: &Survey, since: Moment, absent: &[String]) -> Option<String> {
        let mut present = survey.addresses().iter().filter(|address| !absent.contains(address));
        present.find_map(|address| match survey.view(address).filter(|view| view.asked > since) {
            None => Some(format!("{address} does not answer")),
            Some(view) => Some(format!("{address} says {}", self.flaw(survey, &view)?)),
        })
    }

    fn flaw(self, survey: &Survey, view: &View) -> Option<String> {
        if let Some(unknown) = topics::usual().find(|it| !view.placements.contains_key(it)) {
            return Some(format!("nothing of {unknown}"));
        }
        let (partition, placement) = view.placements.iter().find(|(partition, placement)| {
            let is_agreed = || survey.placement(partition).as_ref() == Some(placement);
            !(is_protected(placement)
                && (self == Self::Protected || is_whole(placement) && is_agreed()))
        })?;
        Some(format!("that {partition} has {placement:?}"))
    }
}

fn is_protected(placement: &Placement) -> bool {
    placement.leader.is_some() && placement.in_sync.len() >= REPLICAS
}

fn is_whole(placement: &Placement) -> bool {
    placement.in_sync.len() == placement.brokers.len()
}
