//! What replicas say of the epochs that they have adopted.
//!
//! # Invariant
//!
//! A follower counts toward commit in an epoch only once its disk records that epoch, and stands
//! for election with no less. To lose a record without these takes an old disk on top of a rare run
//! of elections, so they are checked where they are claimed.

use hawser_model::{LeaderEpoch, ReplicaId};
use hawser_protocol::peer::control::Candidate;
use hawser_protocol::peer::pull::Update;

use super::Checks;

impl Checks {
    pub(super) fn update_sent(&mut self, replica_id: ReplicaId, update: &Update) {
        match update {
            Update::Follow(_, follow) => drop(self.followed.insert(replica_id, follow.epoch)),
            Update::Progress(progress) if progress.adopted => {
                let (followed, reach) = (self.followed[&replica_id], self.reaches.get(&replica_id));
                assert!(
                    reach.and_then(|it| it.adopted) >= Some(followed),
                    "replica {replica_id} counts in epoch {followed}, which its disk does not record"
                );
            }
            _ => {}
        }
    }

    pub(super) fn candidacy_sent(&self, candidate: &Candidate) {
        let adopted = self.adopted_on_disk(candidate);
        assert!(Some(candidate.position.epoch) >= adopted, "{candidate:?} has adopted {adopted:?}");
    }

    fn adopted_on_disk(&self, candidate: &Candidate) -> Option<LeaderEpoch> {
        let replica =
            self.cluster().partition(candidate.partition)?.replica(candidate.replica_id)?;
        self.durable_log(replica.disk, replica.id)?.adopted
    }
}
