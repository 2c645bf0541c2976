//! What has been promised to clients, and whether a step breaks it.
//!
//! # Invariant
//!
//! A record is judged by the bytes on the disks, and not by what the controller believes of them.
//! It may be gone only once no holder's disk has it.

use hawser_model::metadata::ReplicaState;

use super::log::{Log, SmallOffset};
use super::{ModelReplica, State};

pub const MOST_WRITES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Promises {
    /// What has been acknowledged, less what an election has had to do without.
    pub acknowledged: Log,
    /// Where each write has been acknowledged, even if it is gone since.
    places: [Option<SmallOffset>; MOST_WRITES],
    /// The furthest commit that a broker knew of when its disk failed.
    pub witnessed: SmallOffset,
    pub has_accepted_a_loss: bool,
    /// Every replica has reported, no disk was ever harmed, and still none was elected.
    pub has_waited_needlessly: bool,
    pub has_dropped_a_record: bool,
    pub has_reused_an_offset: bool,
}

impl Promises {
    /// The operator is told that the new leader's last records may not be the acknowledged ones.
    pub fn accept_loss(&mut self, leader: Log) {
        self.has_accepted_a_loss = true;
        for place in &mut self.places {
            place.take_if(|end| *end <= leader.last().end);
        }
    }

    pub fn acknowledge(&mut self, committed: Log) {
        for record in committed.records() {
            let Some(value) = record.value.map(usize::from) else { continue };
            self.places[value] = None;
            self.has_reused_an_offset |= self.places.contains(&Some(record.end));
            self.places[value] = Some(record.end);
        }
        if committed.starts_with(self.acknowledged) {
            self.acknowledged = committed;
        } else {
            self.has_dropped_a_record |=
                !self.acknowledged.starts_with(committed) && !self.has_accepted_a_loss;
        }
    }
}

impl State {
    fn holders(&self) -> impl Iterator<Item = &ModelReplica> {
        let replicas = self.replicas.iter().zip(self.metadata.replica_states);
        replicas.filter(|(_, state)| state.is_some_and(ReplicaState::is_holder)).map(|it| it.0)
    }

    /// How many of the acknowledged records some holder's disk has, whether it is open or not.
    pub fn records_held(&self) -> u8 {
        let held = |it: &ModelReplica| it.disk.log.common_length(&self.promises.acknowledged);
        self.holders().map(held).max().unwrap_or_default()
    }

    /// Judges a step that has harmed no disk, before which the holders had `held` records. False if
    /// nothing is promised any more, because every holder's disk went back unnoticed.
    pub fn judge(&mut self, held: u8) -> bool {
        self.promises.has_dropped_a_record |= self.records_held() < held;
        let leader = self.metadata.leader.map(|leader| self.replicas[usize::from(leader)]);
        let Some(leader) = leader.filter(ModelReplica::is_open) else { return true };
        let acknowledged = self.promises.acknowledged;
        if leader.disk.log.starts_with(acknowledged) {
            return true;
        }
        let kept = acknowledged.up_to(leader.disk.log.common_length(&acknowledged));
        let is_beyond_help = self.holders().all(|holder| holder.went_back && holder.is_open());
        let promises = &mut self.promises;
        promises.has_dropped_a_record |= (kept.length < held && !promises.has_accepted_a_loss)
            || kept.last().end < promises.witnessed;
        promises.acknowledged = kept;
        promises.has_dropped_a_record || !is_beyond_help
    }

    pub fn holders_reach_known_committed(&self) -> bool {
        let mut kept = self.holders().filter(|holder| holder.condition != super::Condition::Lost);
        kept.all(|holder| holder.disk.position() >= self.metadata.known_committed)
    }

    /// Counts only the replicas that the partition lists, since one that has left is deleted.
    pub fn disks_with_everything(&self) -> usize {
        let replicas =
            self.replicas.iter().zip(self.metadata.replica_states).filter(|it| it.1.is_some());
        replicas.filter(|(it, _)| it.disk.log.starts_with(self.promises.acknowledged)).count()
    }
}
