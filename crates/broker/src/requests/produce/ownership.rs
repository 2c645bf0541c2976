//! Lets a producer go on under a new login, and keeps it out of every other user's reach.
//!
//! # Invariant
//!
//! Anyone who may read a topic sees its producers' ids, so an id proves nothing, and a thief looks
//! just like the producer under a new login. So a partition has a state for each pair of id and user,
//! and a batch changes only its own user's. The states of the id's other users are only read, and
//! only in the batch's favour: to find that it is a retry, or that its sequence is due. So nobody can
//! fence another's producer, or use up its sequences.
//!
//! Only the batch's header has the pair's id. Consumers see the id that the client sent. A
//! transactional producer's id belongs to its transactional id, which the coordinator checks.

mod table;
#[cfg(test)]
mod tests;

use hawser_access::{Proof, User};
use hawser_model::metadata::Cluster;
use hawser_model::{FeatureLevel, ProducerId};
use hawser_protocol::batch::{Contents, Kind, Stamp, Submitted};
use hawser_replication::{Finding, Log, Verdict};

use self::table::{Evidence, Login};

/// From this level on, the ids of one producer's users are a [family](ProducerId::family).
const FAMILIES: FeatureLevel = FeatureLevel::new(5);

/// The ids, besides the one in its header, that a batch's producer may have written under.
#[derive(Clone, Copy, Debug)]
pub struct Aliases {
    /// As the client sent it. A producer has its state there while it has no login.
    pub sent: ProducerId,
    /// Where the same user had its state at feature level 4.
    former: Option<ProducerId>,
}

/// Keys the batch's fingerprints with the cluster's secret, and gives it the producer id under which
/// it is to be appended.
pub fn seal(cluster: &Cluster, batch: &mut Submitted, user: &User) -> Option<Aliases> {
    let (id, aliases) = id_under(cluster, &batch.contents, user)?;
    batch.key_fingerprints(cluster);
    rename(batch, id);
    Some(aliases)
}

/// The id under which partitions know a batch's producer, if this user has sent it.
pub fn id_under(cluster: &Cluster, batch: &Contents, user: &User) -> Option<(ProducerId, Aliases)> {
    let sent = batch.producer?.id;
    let is_bound = batch.kind == Kind::Plain && (user.proof != Proof::Nothing || sent.has_family());
    let Some(secret) = cluster.secret().filter(|_| is_bound) else {
        return Some((sent, Aliases { sent, former: None }));
    };
    let bound = sent.bound_to(&user.name, secret);
    let former = (cluster.feature_level() >= FAMILIES).then_some(bound);
    Some((former.map_or(bound, |_| sent.of_user(&user.name, secret)), Aliases { sent, former }))
}

impl Aliases {
    /// Judges a batch by the states of all its producer's logins. Also returns the id of the state
    /// that the finding rests on. See [`Log::judge`].
    pub fn judge(
        self,
        (cluster, log): (&Cluster, &Log),
        (batch, stamp): (&Submitted, Stamp),
        may_have_lost_state: bool,
    ) -> (Finding, ProducerId) {
        let (own, finding) = (stamp.id, log.judge(batch, may_have_lost_state));
        let is_next = finding == Finding::Judged(Verdict::Next);
        let is_settled = batch.contents.kind != Kind::Plain
            || !matches!(finding, Finding::Judged(verdict) if verdict != Verdict::Fenced)
            || is_next && own == self.sent && !log.has_families();
        let Some(secret) = cluster.secret().filter(|_| !is_settled) else { return (finding, own) };
        let family = if own.has_family() { own.family() } else { self.sent.of_any_user(secret) };

        // No other user can have written under these.
        let unbound = Some(self.sent).filter(|&it| it != own && began_unbound(log, it));
        let earlier = self.former.filter(|&it| log.may_know(it)).into_iter().chain(unbound);
        let ids = earlier.clone().chain(log.members_of(family).filter(|&it| it != own));
        let login =
            |id, finding| Login { id, finding, has_passed: log.has_passed(Stamp { id, ..stamp }) };
        let others = Vec::from_iter(ids.map(|id| {
            let mut batch = batch.clone();
            rename(&mut batch, id);
            login(id, log.judge(&batch, false))
        }));
        if others.is_empty() && is_next {
            return (finding, own);
        }
        let evidence = Evidence {
            own: login(own, finding),
            is_new: log.last_state(own).is_none(),
            others: &others,
            has_predecessor: earlier.count() > 0,
            unread_family: log.unread_page(family).map(|page| (page, family)),
        };
        table::look_up(&evidence).1
    }

    /// The id of another login that has gone past this stamp, since this one last wrote. That is either a
    /// stranger, or the producer itself, which has then given this batch's connection up.
    pub fn overtaker(self, (cluster, log): (&Cluster, &Log), stamp: Stamp) -> Option<ProducerId> {
        let own = stamp.id;
        let secret = cluster.secret().filter(|_| own.has_family() || log.has_families())?;
        let family = if own.has_family() { own.family() } else { self.sent.of_any_user(secret) };
        // The archive takes the oldest states first, so none there is later than one in memory.
        let is_in_memory = log.producer(own).is_some();
        let state = |id| if is_in_memory { log.producer(id).copied() } else { log.last_state(id) };
        let others = log.members_of(family).chain([self.sent]).filter(|&it| it != own);
        let later = others.filter_map(|id| Some((id, state(id)?))).filter(|(_, it)| {
            (it.epoch > stamp.epoch || it.has_passed(stamp))
                && it.latest_batch() > state(own).and_then(|it| it.latest_batch())
        });
        later.max_by_key(|it| it.1.latest_batch()).map(|it| it.0)
    }

    /// The ids that a newcomer is looked up under, besides its own.
    pub fn ids(self) -> impl Iterator<Item = ProducerId> {
        self.former.into_iter().chain([self.sent])
    }
}

pub fn rename(batch: &mut Submitted, id: ProducerId) {
    batch.contents.producer.iter_mut().for_each(|stamp| stamp.id = id);
}

/// Whether an idempotent producer wrote here before the cluster had a secret, or logins.
fn began_unbound(log: &Log, id: ProducerId) -> bool {
    !id.is_bound()
        && !id.has_family()
        && log.may_know(id)
        && log.last_state(id).is_none_or(|producer| producer.last_marker().is_none())
        && !log.in_transaction(id)
}
