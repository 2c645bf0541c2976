//! What the members of groups are told.
//!
//! # Invariant
//!
//! An offset never goes back: no read returns a commit that had been acknowledged before a later
//! acknowledged one was even sent. A commit that was refused for good is never read. A generation
//! has one leader.

use std::collections::BTreeMap;

use hawser_protocol::kafka::{ErrorCode, StrBytes};

use super::Checks;

/// Each commit stores its own number as the offset. The numbers also serve as the clock.
#[derive(Default)]
pub struct Offsets {
    commits: Vec<Commit>,
    /// Of each group, the acknowledged commit that was sent last.
    floors: BTreeMap<StrBytes, usize>,
}

struct Commit {
    group: StrBytes,
    fate: Fate,
}

enum Fate {
    InDoubt,
    /// With how many commits had been sent by then.
    Acknowledged(usize),
    Refused,
}

impl Offsets {
    /// Returns the offset to commit.
    pub fn commit_asked(&mut self, group: StrBytes) -> i64 {
        self.commits.push(Commit { group, fate: Fate::InDoubt });
        self.commits.len() as i64 - 1
    }

    /// To be taken before a read is sent.
    pub fn floor(&self, group: &StrBytes) -> Option<usize> {
        self.floors.get(group).copied()
    }

    pub fn read(&self, offset: i64, floor: Option<usize>) {
        let Ok(number) = usize::try_from(offset) else {
            return assert!(floor.is_none(), "a group lost its offset {floor:?}");
        };
        match self.commits[number].fate {
            Fate::InDoubt => {}
            Fate::Refused => panic!("offset {offset} was refused, and then read"),
            Fate::Acknowledged(sent) => {
                assert!(floor < Some(sent), "an offset went back from {floor:?} to {offset}");
            }
        }
    }
}

impl Checks {
    pub fn commit_answered(&mut self, offset: i64, code: i16) {
        self.coverage.count_code("offset commit:", code);
        let Offsets { commits, floors } = &mut self.offsets;
        let (number, sent) = (offset as usize, commits.len());
        let commit = &mut commits[number];
        match ErrorCode::try_from_code(code) {
            Some(code) if code.is_retriable() => {}
            Some(_) => commit.fate = Fate::Refused,
            None => {
                commit.fate = Fate::Acknowledged(sent);
                let floor = floors.entry(commit.group.clone()).or_default();
                *floor = number.max(*floor);
            }
        }
    }

    pub fn generation_formed(&mut self, group: StrBytes, generation: i32, leader: StrBytes) {
        self.coverage.count("group: a member joined a generation");
        let first = self.group_leaders.entry((group, generation)).or_insert(leader.clone());
        assert_eq!(*first, leader, "generation {generation} has two leaders");
    }
}
