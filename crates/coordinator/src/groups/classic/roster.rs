//! A classic group's members, on their way to the other protocol or back from it.

use hawser_protocol::kafka::{ErrorCode, consumer};

use super::{Classic, Generation, Phase, Profile};
use crate::Name;
use crate::groups::scope::Scope;

pub struct Roster {
    pub generation: i32,
    pub members: Vec<(Name, Profile)>,
}

impl Classic {
    /// `None` unless its members are consumers.
    pub fn roster(&self) -> Option<Roster> {
        let members = self.members.iter().map(|(id, member)| (id.clone(), member.profile.clone()));
        let roster = || Roster { generation: self.generation.number, members: members.collect() };
        self.is_of_consumers().then(roster)
    }

    /// Tells those who are waiting to ask again.
    pub fn disband(&mut self, scope: &mut Scope) {
        for member in self.members.values_mut() {
            member.turn_away(scope, ErrorCode::RebalanceInProgress);
        }
    }

    /// It begins with a round, since none of its members knows that it leads.
    pub fn reassembled(scope: &mut Scope, roster: Roster) -> Self {
        let (number, protocol_type) = (roster.generation, consumer::PROTOCOL_TYPE.into());
        let generation = Generation { number, protocol_type, ..Generation::default() };
        let mut group = Self { generation, ..Self::default() };
        for (id, profile) in roster.members {
            group.insert(&id, profile).save(scope, &id);
        }
        group.enter(scope, Phase::Joining);
        group.resume(scope);
        group
    }
}
