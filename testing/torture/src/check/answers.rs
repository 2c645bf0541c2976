//! Judges the answers that a deposed leader or coordinator would get wrong.
//!
//! An answer is stale if it is behind something that any client had been told before it asked.

use std::collections::{HashMap, HashSet};

use super::facts::Facts;
use crate::history::{Content, Event, Moment};

/// The greatest value that had been seen by each moment.
#[derive(Default)]
pub struct Rising(Vec<(Moment, i64)>);

impl Rising {
    pub fn see(&mut self, at: Moment, value: i64) {
        if self.0.last().is_none_or(|&(_, greatest)| greatest < value) {
            self.0.push((at, value));
        }
    }

    pub fn before(&self, moment: Moment) -> Option<i64> {
        self.0[..self.0.partition_point(|&(at, _)| at < moment)].last().map(|&(_, value)| value)
    }
}

/// No client complained. Nor did one quietly take a new epoch, as stock producers do when a batch
/// is rejected as out of order.
pub fn wrong_rejections(facts: &Facts) -> Vec<String> {
    let mut evidence = facts.evidence(|_, event| match event {
        Event::Complaint { client, error } => Some(format!("{client}: {error}")),
        _ => None,
    });
    for (partition, served) in &facts.served {
        let mut identities = HashMap::new();
        for stored in &served.log.records {
            let Content::Data { record, transactional: false, .. } = &stored.content else {
                continue;
            };
            let identity = (stored.producer, stored.producer_epoch);
            if identities.insert(&record.owner, identity).is_some_and(|old| old != identity) {
                let offset = stored.offset;
                evidence.push(format!("{record} at {offset} of {partition} starts a new epoch"));
            }
        }
    }
    evidence
}

pub fn wrong_end_offsets(facts: &Facts) -> Vec<String> {
    let mut ends = HashMap::<_, Rising>::new();
    facts.evidence(|at, event| {
        let (partition, end) = match event {
            Event::Acked { record, offset } => (facts.writes[record].partition, offset + 1),
            Event::Read { partition, offset, .. } => (partition, offset + 1),
            Event::EndOffset { partition, offset, .. } => (partition, *offset),
            _ => return None,
        };
        let known = ends.entry(partition).or_default();
        known.see(at, end);
        let Event::EndOffset { asked, broker, .. } = event else { return None };
        let least = known.before(*asked).unwrap_or(0);
        let most = facts.served.get(partition).map_or(i64::MAX, |served| served.log.end);
        (!(least..=most).contains(&end)).then(|| {
            format!("broker {broker} said that {partition} ends at {end}, not in {least}..={most}")
        })
    })
}

/// An attempt that got no answer may take effect at any later time. One that was acknowledged or
/// given up must never be seen once a later one has been acknowledged. None may expire early.
pub fn wrong_group_offsets(facts: &Facts) -> Vec<String> {
    let (mut sent, mut unanswered) = (HashMap::new(), HashSet::new());
    let mut acked = HashMap::<_, Rising>::new();
    facts.evidence(|at, event| {
        match event {
            Event::OffsetSent { group, offset } => {
                sent.insert((group, *offset), at);
                unanswered.insert((group, *offset));
            }
            Event::OffsetAcked { group, offset } => {
                unanswered.remove(&(group, *offset));
                acked.entry(group).or_default().see(at, *offset);
            }
            Event::OffsetGivenUp { group, offset } => {
                unanswered.remove(&(group, *offset));
            }
            Event::OffsetFetched { asked, broker, group, offset } => {
                let least = acked.get(group).and_then(|acked| acked.before(*asked));
                let is_wrong = match *offset {
                    Some(offset) => {
                        let is_stale =
                            Some(offset) < least && !unanswered.contains(&(group, offset));
                        is_stale || !sent.contains_key(&(group, offset))
                    }
                    None => least.is_some_and(|least| {
                        at < facts.may_seem_to_pass(sent[&(group, least)], facts.offset_retention)
                    }),
                };
                return is_wrong.then(|| {
                    format!(
                        "broker {broker} put {group} at {offset:?}, after a commit of {least:?}"
                    )
                });
            }
            _ => {}
        }
        None
    })
}

pub fn rival_leaders(facts: &Facts) -> Vec<String> {
    let mut leaders = HashMap::new();
    facts.evidence(|_, event| {
        let Event::Leader { partition, epoch, broker } = event else { return None };
        let rival = leaders.insert((partition, epoch), broker).filter(|&rival| rival != broker)?;
        Some(format!("brokers {rival} and {broker} both led {partition} in epoch {epoch}"))
    })
}
