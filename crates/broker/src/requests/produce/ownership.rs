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

use hawser_access::{Proof, User};
use hawser_model::metadata::Cluster;
use hawser_model::{FeatureLevel, ProducerEpoch, ProducerId};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_replication::{Finding, Log, Verdict};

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
    let (sent, mut former) = (batch.contents.producer?.id, None);
    batch.key_fingerprints(cluster);
    if let Some(secret) = cluster.secret().filter(|_| batch.contents.kind == Kind::Plain)
        && (user.proof != Proof::Nothing || sent.has_family())
    {
        let bound = sent.bound_to(&user.name, secret);
        former = (cluster.feature_level() >= FAMILIES).then_some(bound);
        rename(batch, former.map_or(bound, |_| sent.of_user(&user.name, secret)));
    }
    Some(Aliases { sent, former })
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
        use Finding::{Duplicate, Judged, Unread};
        use Verdict::{Fenced, Next, SequenceUsed, Unverifiable};
        let (own, finding) = (stamp.id, log.judge(batch, may_have_lost_state));
        let is_next = finding == Judged(Next);
        let is_settled = batch.contents.kind != Kind::Plain
            || !matches!(finding, Judged(verdict) if verdict != Fenced)
            || is_next && own == self.sent && !log.has_families();
        let Some(secret) = cluster.secret().filter(|_| !is_settled) else { return (finding, own) };
        let family = if own.has_family() { own.family() } else { self.sent.of_any_user(secret) };

        // No other user can have written under these.
        let unbound = Some(self.sent).filter(|&it| it != own && began_unbound(log, it));
        let earlier = self.former.filter(|&it| log.may_know(it)).into_iter().chain(unbound);
        let ids = earlier.clone().chain(log.members_of(family).filter(|&it| it != own));
        let others = Vec::from_iter(ids.map(|id| {
            let mut batch = batch.clone();
            rename(&mut batch, id);
            (log.judge(&batch, false), id)
        }));
        if others.is_empty() && is_next {
            return (finding, own);
        }
        let find = |is_it: fn(Finding) -> bool| others.iter().copied().find(|it| is_it(it.0));
        let is_new = log.last_state(own).is_none();
        let inherited = others.first().copied().filter(|_| is_new && earlier.count() > 0);
        let unread = find(|it| matches!(it, Unread(_))).or_else(|| {
            let page = log.unread_page(family).filter(|_| !log.has_passed(stamp))?;
            Some((Unread(page), family))
        });
        let continued = || match find(|it| it == Judged(Next)).filter(|_| !is_next)? {
            found if is_new => Some(found),
            // A thief may have run ahead, so that a batch which has overtaken another seems due.
            _ => (!log.has_passed(stamp)).then_some((Judged(Unverifiable), own)),
        };
        let is_unexplained = !is_next && finding != Judged(SequenceUsed);
        // A state forgets its earlier batches when its producer comes back from another login.
        let has_returned = finding == Judged(Verdict::OutOfOrder)
            && log.has_passed(stamp)
            && others.iter().any(|it| log.has_passed(Stamp { id: it.1, ..stamp }));
        find(|it| matches!(it, Duplicate(_)))
            .or(unread.filter(|_| is_new || is_unexplained))
            .or(inherited.filter(|it| it.0 == Judged(Fenced)))
            .or_else(continued)
            .or(find(|it| it == Judged(SequenceUsed)).filter(|_| is_unexplained))
            .or(inherited)
            .or(has_returned.then_some((Judged(SequenceUsed), own)))
            .unwrap_or((finding, own))
    }

    /// The latest epoch in which another login has gone past this stamp, since this one last wrote. That is
    /// either a stranger, or the producer itself, which has then closed this batch's connection.
    pub fn overtaking_epoch(
        self,
        (cluster, log): (&Cluster, &Log),
        stamp: Stamp,
    ) -> Option<ProducerEpoch> {
        let (own, secret) = (stamp.id, cluster.secret().filter(|_| log.has_families())?);
        let family = if own.has_family() { own.family() } else { self.sent.of_any_user(secret) };
        let others = log.members_of(family).chain([self.sent]).filter(|&it| it != own);
        let later = others.filter_map(|it| log.producer(it)).filter(|it| {
            (it.epoch > stamp.epoch || it.has_passed(stamp))
                && it.latest_batch() > log.producer(own).and_then(|it| it.latest_batch())
        });
        later.map(|it| it.epoch).max()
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

#[cfg(test)]
mod tests {
    use hawser_access::Rights;
    use hawser_coordinator::transactions::Source;
    use hawser_model::metadata::{ClusterSecret, Record};
    use hawser_model::{Offset, Sequence, Timestamp};
    use hawser_protocol::batch::Builder;
    use hawser_protocol::kafka::TopicRef;
    use hawser_protocol::kafka::produce::{PartitionData, Request};

    use super::super::{Producers, Progress, Stage};
    use super::*;
    use crate::coordinators::Coordinators;
    use crate::fixtures::{SECOND, fsync, manager, shared, submit};
    use crate::requests::Context;
    use crate::waiter::Outcome;

    /// A row at which all batches leave memory.
    const EVICTION: (&str, u16, u32, Option<u64>) = ("(eviction)", 0, 0, None);

    /// Each row has a user, an epoch, a sequence, and the offset that is due in answer. The records differ
    /// only for the thief. The feature level rises to 5 before the row `upgrade`. A user whose name ends in
    /// `?` has closed its connection.
    #[track_caller]
    fn check(upgrade: usize, rows: &[(&str, u16, u32, Option<u64>)]) {
        let mut shared = shared();
        shared.view.cluster.apply(&Record::Secret(ClusterSecret::new([7; 16])));
        let (mut manager, mut producers) = (manager(&mut shared), Producers::default());
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        let (anonymous, opened_at) = (User::anonymous(), shared.view.now());
        let rights = Rights::of(&anonymous, [127, 0, 0, 1].into(), shared.view.cluster.access());
        for (row, &(name, epoch, sequence, due)) in rows.iter().enumerate() {
            if row == upgrade {
                shared.view.cluster.apply(&Record::FeatureLevel(FAMILIES));
            }
            if name == EVICTION.0 {
                let effects = submit(&mut shared, &mut manager);
                fsync(&mut shared, &mut manager, &effects);
                shared.view.config.settings.tail_bytes = 0;
                manager.shorten_tails(&shared.view);
                manager.settle_replicas(&mut shared.env());
                continue;
            }
            let (waits, name) = (!name.ends_with('?'), name.trim_end_matches('?'));
            let user = User { name: name.into(), proof: Proof::Certificate, is_super: true };
            let user = if name.is_empty() { &anonymous } else { &user };
            let value: &[u8] = if name == "thief" { b"forged" } else { b"scan" };
            let (epoch, sequence) = (ProducerEpoch::new(epoch), Some(Sequence::new(sequence)));
            let batch = Builder::new().producer(Stamp { id: ProducerId::new(7), epoch, sequence });
            let batch = Ok(batch.record(Timestamp::new(0), None, Some(value)).finish());
            let topic = TopicRef::Name("scans".into());
            let partitions = vec![PartitionData { topic, index: 0, batch }];
            let request = Request { transactional_id: None, acks: -1, timeout: SECOND, partitions };
            let source = Source { connection: 1, opened_at, ..Source::default() };
            let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
            let sender = (user, rights.as_ref().unwrap());
            let connection = (source, Default::default(), Default::default());
            let progress = match producers.handle(cx, connection, sender, 9, request) {
                Progress::Wait(it) if matches!(it.batches[0].1, Stage::Probing(..)) => {
                    producers.resume(cx, it, 0, Outcome::Probed(waits))
                }
                progress => progress,
            };
            let answer = match progress {
                Progress::Wait(it) if let Stage::Committing { base, .. } = it.batches[0].1 => {
                    Some(base)
                }
                _ => None,
            };
            assert_eq!(answer, due.map(Offset::new), "in row {row}");
        }
    }

    #[test]
    fn a_producer_from_before_logins_goes_on_and_cannot_be_fenced_by_another_user() {
        let mut rows =
            vec![("", 0, 0, Some(0)), ("", 0, 1, Some(1)), ("thief", 32_000, 0, Some(2))];
        let answers = [(1, 1), (2, 3), (0, 0), (2, 3), (3, 4)];
        rows.extend(answers.map(|(sequence, offset)| ("truck", 0, sequence, Some(offset))));
        rows.push(("truck", 0, 5, None));
        (0..=rows.len()).for_each(|upgrade| check(upgrade, &rows));
    }

    #[test]
    fn a_producer_is_the_same_under_a_new_login_and_back_under_the_old() {
        for (blue, green) in [("blue", "green"), ("blue", ""), ("", "green")] {
            check(
                0,
                &[
                    (blue, 0, 0, Some(0)),
                    (green, 0, 0, Some(0)),
                    (green, 0, 2, None),
                    (green, 0, 1, Some(1)),
                    (blue, 0, 1, Some(1)),
                    (blue, 0, 2, None),
                    (blue, 0, 2, Some(2)),
                    (green, 0, 2, Some(2)),
                    (blue, 0, 3, Some(3)),
                    (blue, 0, 0, Some(0)),
                ],
            );
        }
    }

    #[test]
    fn a_thief_that_comes_first_or_runs_ahead_changes_nothing_for_the_producer() {
        let writes = [("thief", 0, 0), ("truck", 0, 0), ("thief", 0, 1), ("truck", 0, 1)];
        let writes = writes.into_iter().chain([("thief", 9, 0), ("truck", 0, 2), ("new", 0, 3)]);
        check(0, &Vec::from_iter(writes.zip(0..).map(|(it, at)| (it.0, it.1, it.2, Some(at)))));
    }

    #[test]
    fn retries_are_known_and_fenced_epochs_refused_across_the_upgrade() {
        let rows =
            [(2, 0, Some(0)), (1, 0, None), (2, 0, Some(0)), (2, 1, Some(1)), (2, 0, Some(0))];
        check(1, &rows.map(|(epoch, sequence, due)| ("truck", epoch, sequence, due)));
    }

    #[test]
    fn a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login() {
        check(0, &[("blue", 0, 0, Some(0)), ("green", 1, 0, Some(1)), ("blue?", 0, 1, None)]);
    }

    #[test]
    fn a_delayed_copy_is_dropped_although_its_original_came_long_ago_under_a_new_login() {
        for delayed in [0, 1] {
            let login = |sequence| if sequence < delayed { "blue" } else { "green" };
            let mut rows = Vec::from_iter((0..7).map(|it| (login(it), 0, it, Some(it.into()))));
            rows.extend([EVICTION, ("blue?", 0, delayed, None), ("green", 0, 7, Some(7))]);
            check(0, &rows);
        }
    }

    #[test]
    fn anothers_lead_in_sequences_costs_a_producer_only_one_probe() {
        let writes = [("thief", 0), ("thief", 1), ("truck", 0), ("thief", 2), ("truck?", 1)];
        check(0, &Vec::from_iter(writes.iter().zip(0..).map(|(it, at)| (it.0, 0, it.1, Some(at)))));
    }

    #[test]
    fn a_newcomer_waits_for_no_search_through_a_strangers_batches() {
        let mut rows = Vec::from_iter((0..6).map(|it| ("thief", 0, it, Some(it.into()))));
        rows.extend([EVICTION, ("truck", 0, 0, Some(6))]);
        check(0, &rows);
    }

    #[test]
    fn anothers_later_epoch_costs_a_producer_only_one_probe() {
        let writes = [("thief", 1, 0), ("truck", 0, 0), ("thief", 1, 1), ("truck?", 0, 1)];
        check(
            0,
            &Vec::from_iter(writes.iter().zip(0..).map(|(it, at)| (it.0, it.1, it.2, Some(at)))),
        );
    }

    // A known bug: journal/bugs/no-login-fences-another.md
    #[test]
    #[should_panic = "in row 2\n  left: Some("]
    fn a_fenced_epoch_is_refused_under_its_old_login_although_a_proxy_hides_the_closure() {
        check(0, &[("blue", 0, 0, Some(0)), ("green", 1, 0, Some(1)), ("blue", 0, 1, None)]);
    }

    // The same bug. It should wait for a search of the log.
    #[test]
    #[should_panic = "in row 7\n  left: Some(Offset(6))"]
    fn an_old_first_batch_is_not_appended_again_under_a_new_login() {
        let mut rows = Vec::from_iter((0..6).map(|it| ("blue", 0, it, Some(it.into()))));
        rows.extend([EVICTION, ("green", 0, 0, None)]);
        check(0, &rows);
    }

    // The same bug. The other state may also be an unrelated producer's, of the same family.
    #[test]
    #[should_panic = "in row 1\n  left: Some("]
    fn anothers_due_sequence_lets_no_later_batch_in_first() {
        check(0, &[("thief", 0, 0, Some(0)), ("truck", 0, 1, None)]);
    }
}
