//! Compares what consumers were given with the log as it stood at the end.
//!
//! All of them read committed records from the start, so each must be given exactly the visible
//! records, one after another. Only a new assignment lets a group's member carry on elsewhere.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::facts::Facts;
use crate::history::{Content, Event, Partition, Stored, Tag};

#[derive(Default)]
struct Readers<'a> {
    visible: BTreeMap<&'a Partition, Vec<&'a Stored>>,
    team_of: HashMap<&'a str, &'a str>,
    team_topics: BTreeSet<(&'a str, &'a str)>,
    /// The place in `visible` that each reader is due next, or `None` if just assigned.
    due: HashMap<(&'a str, &'a Partition), Option<usize>>,
    seen: HashMap<(&'a str, &'a Partition), HashSet<usize>>,
}

pub fn misled(facts: &Facts) -> Vec<String> {
    let visible = facts.served.iter().map(|(at, served)| (*at, served.log.visible())).collect();
    let mut readers = Readers { visible, ..Readers::default() };
    let mut evidence = facts.evidence(|_, event| readers.follow(event));
    evidence.extend(readers.unread());
    evidence
}

impl<'a> Readers<'a> {
    fn follow(&mut self, event: &'a Event) -> Option<String> {
        match event {
            Event::Reader { reader, team, topic } => {
                self.team_of.insert(reader, team);
                self.team_topics.insert((team, topic));
            }
            Event::Assigned { reader, partition } => {
                self.due.insert((reader, partition), None);
            }
            Event::Read { reader, partition, offset, record, digest } => {
                let fault = self.read(reader, partition, *offset, (record, digest))?;
                return Some(format!("{reader} read {record} at {offset} of {partition}, {fault}"));
            }
            _ => {}
        }
        None
    }

    fn read(
        &mut self,
        reader: &'a str,
        partition: &'a Partition,
        offset: i64,
        given: (&Tag, &Option<u32>),
    ) -> Option<String> {
        let visible = self.visible.get(partition)?;
        let Ok(place) = visible.binary_search_by_key(&offset, |stored| stored.offset) else {
            return Some("where the final log has nothing committed".into());
        };
        self.seen.entry((self.team_of[reader], partition)).or_default().insert(place);
        let due = self.due.insert((reader, partition), Some(place + 1)).unwrap_or(Some(0));
        let content = &visible[place].content;
        if !matches!(content, Content::Data { record, digest, .. } if (record, digest) == given) {
            return Some(format!("where the final log has {content:?}"));
        }
        let due = due.filter(|&due| due != place)?;
        Some(format!("when {:?} was due", visible.get(due).map(|stored| stored.offset)))
    }

    fn unread(&self) -> Vec<String> {
        let mut evidence = Vec::new();
        for &(team, topic) in &self.team_topics {
            for (partition, visible) in self.visible.iter().filter(|(at, _)| at.topic == topic) {
                let seen = self.seen.get(&(team, *partition));
                let is_unread = |place: &usize| !seen.is_some_and(|seen| seen.contains(place));
                if let Some(place) = (0..visible.len()).find(is_unread) {
                    let offset = visible[place].offset;
                    evidence.push(format!("{team} never read {offset} of {partition}"));
                }
            }
        }
        evidence
    }
}
