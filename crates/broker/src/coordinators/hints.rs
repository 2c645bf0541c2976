//! Passes on to a new coordinator what a client has told only the former one, and will not repeat.
//!
//! # Invariant
//!
//! A [`Hint`] is harmless however late it comes. So it is sent once, and kept for seconds at most, while its
//! coordinator is unknown or loading.

use std::time::Duration;

use hawser_coordinator::transactions::Source;
use hawser_coordinator::{Granted, Groups, Transactions};
use hawser_model::{Instant, LeaderEpoch, Map, PartitionId, ProducerId, ProducerIdentity};
use hawser_protocol::peer::transaction::{Hint, Message};

use super::{Coordinators, Intent, coordinating_partition};
use crate::env::Env;
use crate::event::ConnectionId;
use crate::replica_manager::ReplicaManager;
use crate::view::View;

const KEPT_FOR: Duration = Duration::from_secs(3);
const MOST_WAITING: usize = 1000;

#[derive(Default)]
pub struct Hints {
    /// The last transaction that was ended on each open connection of librdkafka's.
    ended: Map<ConnectionId, Option<Granted>>,
    /// The commits that each former shard had loaded, and by when they had been asked for.
    loaded: Map<u32, Map<ProducerId, (Granted, Instant)>>,
    waiting: Vec<Waiting>,
}

struct Waiting {
    hint: Hint,
    origin: Origin,
    until: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// Its request was refused here.
    Refused,
    /// Its request was taken here, by a coordinator that may have been replaced without knowing it.
    TakenIn(LeaderEpoch),
    /// It is not passed on again.
    Peer,
}

impl Hints {
    pub fn expect_end(&mut self, source: Source) {
        self.ended.insert(ConnectionId(source.connection), None);
    }

    pub fn note_end(&mut self, source: Source, transaction: Granted) {
        if let Some(ended) = self.ended.get_mut(&ConnectionId(source.connection)) {
            *ended = Some(transaction);
        }
    }

    /// An idle producer stays connected to a broker that was its coordinator only for a while.
    pub fn keep_commits(&mut self, shard: u32, began_at: Instant, commits: Vec<Granted>) {
        let earlier = self.loaded.remove(&shard).unwrap_or_default();
        let dated = commits.into_iter().map(|commit| {
            let known = earlier.get(&commit.producer.id).filter(|it| it.0 == commit);
            (commit.producer.id, known.copied().unwrap_or((commit, began_at)))
        });
        self.loaded.insert(shard, dated.collect());
    }

    /// What a request proves that has just come on this connection, to add to a transaction. It was
    /// sent after the connection was opened, and librdkafka adds nothing once it has asked to commit.
    pub fn of_add(
        &self,
        view: &View,
        source: Source,
        (id, sender): (&str, ProducerIdentity),
    ) -> Option<Hint> {
        let loaded = || {
            let shard = coordinating_partition::<Transactions>(view, id).ok()?.index;
            let &(commit, by) = self.loaded.get(&shard)?.get(&sender.id)?;
            (commit.producer == sender && source.opened_at > by).then_some(commit)
        };
        let Granted { producer, serial } = match self.ended.get(&ConnectionId(source.connection)) {
            None if source.abort_awaits_add => loaded()?,
            ended => (*ended?)?,
        };
        Some(Hint::WentOn { transactional_id: id.into(), producer, after: serial })
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.ended.remove(&connection);
    }
}

impl Coordinators {
    pub fn hint(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        hint: Hint,
        origin: Origin,
    ) {
        if !self.deliver_hint(env, replicas, &hint, origin)
            && self.hints.waiting.len() < MOST_WAITING
        {
            self.hints.waiting.push(Waiting { hint, origin, until: env.view.now() + KEPT_FOR });
        }
    }

    pub(super) fn deliver_hints(&mut self, env: &mut Env, replicas: &mut ReplicaManager) {
        let (mut waiting, now) = (std::mem::take(&mut self.hints.waiting), env.view.now());
        waiting
            .retain(|it| !self.deliver_hint(env, replicas, &it.hint, it.origin) && now < it.until);
        self.hints.waiting = waiting;
    }

    fn deliver_hint(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        hint: &Hint,
        origin: Origin,
    ) -> bool {
        let Some((log, epoch)) = log_of(env.view, hint) else { return false };
        let shard = (log.index, Intent::Read);
        match (env.view.leader_of(log), hint) {
            _ if origin == Origin::TakenIn(epoch) => false,
            (Some(leader), _) if leader != env.view.config.id && origin != Origin::Peer => {
                if env.view.cluster.feature_level() >= Hint::SENT_FROM {
                    env.out.send(leader, Message::Hint(hint.clone()).into());
                }
                true
            }
            (_, &Hint::WentOn { ref transactional_id, producer, after }) => self
                .call(env, replicas, shard, None, |it: &mut Transactions, _| {
                    it.note_went_on(transactional_id, Granted { producer, serial: after })
                })
                .is_ok(),
            (_, Hint::Left { group, member }) => self
                .call(env, replicas, shard, None, |it: &mut Groups, context| {
                    it.doubt_member(context, group, member)
                })
                .is_ok(),
        }
    }
}

fn log_of(view: &View, hint: &Hint) -> Option<(PartitionId, LeaderEpoch)> {
    let log = match hint {
        Hint::WentOn { transactional_id: id, .. } => {
            coordinating_partition::<Transactions>(view, id)
        }
        Hint::Left { group, .. } => coordinating_partition::<Groups>(view, group),
    };
    log.ok().and_then(|log| Some((log, view.cluster.partition(log)?.epoch)))
}
