//! The list of a classic group's members, for converting the group to the consumer protocol or
//! back.

use hawser_protocol::kafka::{ErrorCode, consumer};

use super::{Classic, Generation, Phase, Profile};
use crate::Name;
use crate::groups::scope::Scope;

pub struct Roster {
    pub generation: i32,
    pub members: Vec<(Name, Profile)>,
}

impl Classic {
    /// `None` unless the group's protocol type is `consumer`.
    pub fn roster(&self) -> Option<Roster> {
        let members = self.members.iter().map(|(id, member)| (id.clone(), member.profile.clone()));
        let roster = || Roster { generation: self.generation.number, members: members.collect() };
        self.is_of_consumers().then(roster)
    }

    /// Tells the members whose requests are waiting to join again.
    pub fn refuse_waiting_requests(&mut self, scope: &mut Scope) {
        for member in self.members.values_mut() {
            member.refuse_waiting(scope, ErrorCode::RebalanceInProgress);
        }
    }

    /// Makes a classic group of these members. It begins with a rebalance, since none of them has
    /// been told that it is the leader.
    pub fn from_roster(scope: &mut Scope, roster: Roster) -> Self {
        let (number, protocol_type) = (roster.generation, consumer::PROTOCOL_TYPE.into());
        let generation = Generation { number, protocol_type, ..Generation::default() };
        let mut group = Self { generation, ..Self::default() };
        for (id, profile) in roster.members {
            group.insert(&id, profile);
        }
        group.enter(scope, Phase::Joining);
        group.resume(scope);
        group
    }
}
