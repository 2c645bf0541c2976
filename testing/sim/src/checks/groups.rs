//! What the members of groups are told.
//!
//! # Invariant
//!
//! An offset never goes back: no read returns a commit that had been acknowledged before a later
//! acknowledged one was even sent. A commit that was refused for good is never read. An offset is
//! gone only once its last commit is truly older than `offset_retention`. A generation has one
//! leader, unless all the group's offsets were that old at some moment between the two.

use std::collections::BTreeMap;

use hawser_protocol::kafka::{ErrorCode, StrBytes};

use super::Checks;
use crate::agenda::Time;

/// Each commit stores its own number as the offset. The numbers also serve as the clock.
#[derive(Default)]
pub struct Offsets {
    commits: Vec<Commit>,
    /// Of each group, the acknowledged commit that was sent last.
    floors: BTreeMap<StrBytes, usize>,
    /// Of each group, when a commit last ended a silence in which the group may have expired.
    revivals: BTreeMap<StrBytes, Time>,
}

struct Commit {
    group: StrBytes,
    sent_at: Time,
    fate: Fate,
}

enum Fate {
    InDoubt,
    /// With how many commits had been sent by then.
    Acknowledged(usize),
    Refused,
}

impl Offsets {
    /// To be taken before a read is sent.
    pub fn floor(&self, group: &StrBytes) -> Option<usize> {
        self.floors.get(group).copied()
    }
}

impl Checks {
    /// Returns the offset to commit.
    pub fn commit_asked(&mut self, group: StrBytes) -> i64 {
        let commits = &mut self.offsets.commits;
        commits.push(Commit { group, sent_at: self.time.now(), fate: Fate::InDoubt });
        commits.len() as i64 - 1
    }

    /// Whether an offset whose commit was sent at this time may have expired.
    pub(super) fn offset_may_have_expired(&self, sent_at: Time) -> bool {
        self.time.has_passed(self.setup.broker.coordinator.offset_retention, sent_at)
    }

    /// Whether the group may have no offset now, in which case it may have been deleted.
    fn group_may_have_expired(&self, group: &StrBytes) -> bool {
        let latest = self.offsets.floor(group).map(|it| &self.offsets.commits[it]);
        latest.is_none_or(|commit| self.offset_may_have_expired(commit.sent_at))
    }

    pub fn offset_read(&mut self, offset: i64, floor: Option<usize>) {
        let Ok(number) = usize::try_from(offset) else {
            let Some(sent_at) = floor.map(|it| self.offsets.commits[it].sent_at) else { return };
            let is_old = self.offset_may_have_expired(sent_at);
            assert!(is_old, "a group lost its offset {floor:?}, which was sent at {sent_at:?}");
            return self.coverage.count("expiry: a group's offset was forgotten");
        };
        match self.offsets.commits[number].fate {
            Fate::InDoubt => {}
            Fate::Refused => panic!("offset {offset} was refused, and then read"),
            Fate::Acknowledged(sent) => {
                assert!(floor < Some(sent), "an offset went back from {floor:?} to {offset}");
            }
        }
    }

    pub fn commit_answered(&mut self, offset: i64, code: i16) {
        self.coverage.count_code("offset commit:", code);
        let was_silent = self.group_may_have_expired(&self.offsets.commits[offset as usize].group);
        let Offsets { commits, floors, revivals } = &mut self.offsets;
        let (number, sent) = (offset as usize, commits.len());
        let commit = &mut commits[number];
        match ErrorCode::try_from_code(code) {
            Some(code) if code.is_retriable() => {}
            Some(_) => commit.fate = Fate::Refused,
            None => {
                commit.fate = Fate::Acknowledged(sent);
                let floor = floors.entry(commit.group.clone()).or_default();
                *floor = number.max(*floor);
                if was_silent {
                    revivals.insert(commit.group.clone(), self.time.now());
                }
            }
        }
    }

    /// The answer may have been decided at any time since its request was sent.
    pub fn generation_formed(
        &mut self,
        group: StrBytes,
        generation: i32,
        leader: StrBytes,
        sent_at: Time,
    ) {
        self.coverage.count("group: a member joined a generation");
        let named = (leader.clone(), sent_at);
        if let Some((first, at)) = self.group_leaders.insert((group.clone(), generation), named) {
            // A group that has expired counts its generations from the beginning again.
            let was_silent = self.group_may_have_expired(&group)
                || self.offsets.revivals.get(&group).is_some_and(|revived| *revived >= at);
            let is_new_group = was_silent && self.offset_may_have_expired(at);
            assert!(first == leader || is_new_group, "generation {generation} has two leaders");
        }
    }
}
