//! Decides which followers a leader asks the controller to add to the ISR or remove from it.
//!
//! # Invariant
//!
//! A follower is proposed for the ISR only when it has every committed record on disk and commits
//! already wait for it. One proposal is open at a time. Commits stop waiting for a holder only when
//! the controller has confirmed the change.
//!
//! A holder is given up, by a release or by the end of a move, only after every in-sync follower has
//! answered. The controller's view of them may be out of date, and the holder may have the last
//! intact copy. A move ends under min ISR only if the other holders that it keeps have answered too,
//! and are outside the ISR because their disks are full. Only the end of a move may free those.
//! A stand-in gives up no holder, and hands over as soon as it can.

use std::time::Duration;

use hawser_model::metadata::{BrokerState, Cluster, DiskState, Replica, Topic, count_brokers};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::control::{Joiner, Proposal};

use super::{Leader, Peer};
use crate::Log;

/// Commits begin to wait for a joining follower once its lag is below the stall timeout divided
/// by this.
const NEAR_SHARE: u32 = 4;

/// A follower that was removed for lagging stays out of the ISR for this multiple of the stall
/// timeout, unless the partition is under min ISR.
const BARRED_TIMEOUTS: u32 = 4;

/// A follower that min ISR needs may lag by this multiple of the stall timeout. Without it no write
/// would be taken either, and if it has died or is cut off, the controller removes it as soon as ever.
const TIMEOUTS_IF_NEEDED: u32 = 4;

impl Leader {
    /// Measures each follower's lag against `timeout`, the stall timeout, on the clock of `now`. Returns a proposal if
    /// it makes a new one.
    pub fn review(
        &mut self,
        id: PartitionId,
        log: &Log,
        cluster: &Cluster,
        timeout: Duration,
        now: Instant,
    ) -> Option<&Proposal> {
        self.measure(log, cluster, timeout, now);
        if self.proposal.is_some() || self.deposed {
            self.winds_down(false, log, timeout, now);
            return None;
        }
        let lags = |limit| self.peers.iter().any(|it| it.is_in_sync() && !it.stays(limit, now));
        let needs_late = lags(timeout) && !self.meets_min_isr_without_late(timeout, now);
        let limit = if needs_late { timeout * TIMEOUTS_IF_NEEDED } else { timeout };
        let (has_late, needed) = (lags(limit), needs_late || !self.meets_min_isr());
        for peer in &mut self.peers {
            peer.barred_until.take_if(|until| needed || *until <= now);
            let near = timeout / NEAR_SHARE;
            let is_near = peer.lag.current(now) < near
                && (peer.is_caught_up(log) || peer.lag.last().is_some_and(|last| last < near));
            peer.joining = peer.may_join(cluster)
                && (is_near || peer.holds_commits_at(log).is_some())
                && !self
                    .confirmed
                    .does_without(&peer.replica, |it| cluster.is_slow(it.node, it.disk));
        }
        let stands_in =
            self.confirmed.evidence.stand_in == Some(self.replica_id) && !log.is_complete();
        let releases = has_late
            || (!stands_in && self.needs_release(id, log, cluster) && self.have_all_answered());
        let ends_move = self.confirmed.is_ready_to_shrink()
            && !stands_in
            && !(has_late || needs_late)
            && self.have_all_answered()
            && self.keeps_a_complete_replica(log)
            && self.confirmed.unproven_holders().all(|it| self.lacks_only_space(it, log, cluster));
        let ends_move = self.winds_down(ends_move, log, timeout, now);
        let join: Vec<_> = self.peers.iter().filter_map(|peer| peer.as_joiner(log)).collect();
        let (keep, join) = if self.leader_is_likely_at_fault(timeout, now)
            || (stands_in || log.has_missing_page()) && self.can_hand_over()
        {
            let followers = self.peers.iter().filter(|peer| peer.is_in_sync());
            (followers.map(|peer| peer.replica.id).collect(), Vec::new())
        } else if releases || ends_move || !join.is_empty() || self.awaits_failover(log, cluster) {
            self.bar_late_followers(limit, timeout, now);
            let staying = self.peers.iter().filter(|peer| peer.stays(limit, now));
            (staying.map(|peer| peer.replica.id).chain([self.replica_id]).collect(), join)
        } else {
            return None;
        };
        let (version, keeps_holders) = (self.confirmed.version, stands_in || !releases);
        let proposal = Proposal { partition: id, version, join, keep, keeps_holders, ends_move };
        Some(self.proposal.insert(proposal))
    }

    pub fn is_only_replica(&self) -> bool {
        self.peers.is_empty()
    }

    /// Whether there are in-sync followers, and all have reported that they lack nothing.
    pub fn can_hand_over(&self) -> bool {
        let followers = || self.peers.iter().filter(|peer| peer.is_in_sync());
        followers().next().is_some()
            && followers().all(|peer| peer.progress().is_some_and(|it| it.adopted && it.complete))
    }

    /// Whether the next review could decide differently just because time has passed.
    pub fn needs_watching(&self, log: &Log) -> bool {
        log.committed() < log.end()
            || self.is_winding_down()
            || self.peers.iter().any(|peer| peer.barred_until.is_some())
    }

    fn measure(&mut self, log: &Log, cluster: &Cluster, timeout: Duration, now: Instant) {
        let own = self.own_durable(log);
        // An electable follower counts as lagging only while records are waiting to be committed.
        let pace = own.filter(|&own| own > log.committed());
        for peer in &mut self.peers {
            let durable = peer.durable();
            let lag = peer.lag.observe(durable, if peer.is_electable() { pace } else { own }, now);
            // Commits would wait in vain for one that may not join.
            let is_new = self.confirmed.is_newcomer(peer.replica.id)
                && !self
                    .confirmed
                    .does_without(&peer.replica, |it| cluster.is_slow(it.node, it.disk));
            if is_new && !peer.is_in_sync() && cluster.is_healthy(&peer.replica) {
                let newcomer = peer.newcomer.get_or_insert_default();
                lag.inspect(|&lag| newcomer.note_lag(lag, timeout / NEAR_SHARE, timeout));
                newcomer.review(durable, log.end(), timeout, now);
            } else {
                peer.newcomer = None;
            }
        }
        let mut awaited = self.peers.iter().filter(|peer| peer.is_electable());
        self.stuck = self.proposal.is_some() && awaited.any(|p| p.lag.is_late(2 * timeout, now));
    }

    /// Whether there are several in-sync followers and all are lagging at once. The leader is then
    /// more likely at fault than they are, so it proposes an ISR without itself.
    fn leader_is_likely_at_fault(&self, timeout: Duration, now: Instant) -> bool {
        let followers = || self.peers.iter().filter(|peer| peer.is_in_sync());
        followers().any(|peer| peer.lag.is_late(timeout, now))
            && followers().all(|peer| peer.lag.current(now) > timeout / 2)
            && followers().count() > 1
    }

    /// Whether a record waits for a follower that is fenced, but still in the ISR, as in a large failover
    /// that has not come to this partition. Any proposal has the controller review it out of turn.
    fn awaits_failover(&self, log: &Log, cluster: &Cluster) -> bool {
        log.committed() < log.end()
            && self.peers.iter().any(|peer| peer.is_in_sync() && !cluster.is_up(peer.replica.node))
    }

    /// Whether the holders outside the ISR stand in the way of anything. Until they do, they have
    /// every committed record, and can take over if the other disks are lost.
    fn needs_release(&self, id: PartitionId, log: &Log, cluster: &Cluster) -> bool {
        let suspects = || self.peers.iter().filter(|peer| peer.replica.state.is_suspect());
        let is_gone = |peer: &Peer| {
            cluster.disk_state(&peer.replica).is_none_or(|it| it == DiskState::Replaced)
        };
        // A coordinator serves only once every holder has adopted its epoch.
        let delays_coordinator =
            || !self.has_taken_over(log) && cluster.topic(id.topic).is_some_and(Topic::is_internal);
        suspects().any(|peer| !peer.joining)
            && self.meets_min_isr()
            && (self.commit_limit_among(log, Peer::is_in_sync) > Some(log.committed())
                || suspects().all(is_gone)
                || delays_coordinator())
    }

    /// Whether every in-sync follower has answered since the controller last demoted a replica, or
    /// made a move ready to end. Until then they may have failed unnoticed.
    fn have_all_answered(&self) -> bool {
        self.peers.iter().filter(|peer| peer.is_in_sync()).all(Peer::has_answered)
    }

    /// Whether a follower's disk is full, and it has just shown that it has every committed record.
    fn lacks_only_space(&self, replica: &Replica, log: &Log, cluster: &Cluster) -> bool {
        let peer = self.peers.iter().find(|peer| peer.replica.id == replica.id);
        cluster.disk_state(replica) == Some(DiskState::Full)
            && peer.is_some_and(|peer| {
                peer.has_answered()
                    && peer.is_current(cluster)
                    && peer.is_caught_up(log)
                    && peer.progress().is_some_and(|it| it.complete)
            })
    }

    /// Whether an in-sync replica that the move keeps lacks nothing. Otherwise one that it drops may
    /// have the only intact copy of a batch.
    fn keeps_a_complete_replica(&self, log: &Log) -> bool {
        let is_complete =
            |it: &&Peer| it.is_in_sync() && it.progress().is_some_and(|it| it.complete);
        let followers = self.peers.iter().filter(is_complete).map(|peer| peer.replica.id);
        let mut complete = followers.chain(log.is_complete().then_some(self.replica_id));
        complete.any(|id| self.confirmed.moving.as_ref().is_some_and(|it| it.target.contains(&id)))
    }

    fn meets_min_isr_without_late(&self, timeout: Duration, now: Instant) -> bool {
        let is_late =
            |id| self.peers.iter().any(|it| it.replica.id == id && !it.stays(timeout, now));
        count_brokers(self.confirmed.in_sync().filter(|it| !is_late(it.id)))
            >= self.confirmed.min_isr.into()
    }

    fn bar_late_followers(&mut self, limit: Duration, timeout: Duration, now: Instant) {
        for peer in &mut self.peers {
            if peer.is_in_sync() && !peer.stays(limit, now) {
                peer.barred_until = Some(now + timeout * BARRED_TIMEOUTS);
                peer.was_late = true;
            }
        }
    }
}

impl Peer {
    fn stays(&self, timeout: Duration, now: Instant) -> bool {
        self.is_in_sync() && !self.lag.is_late(timeout, now)
    }

    /// Whether the controller would admit the follower to the ISR once it has caught up.
    fn may_join(&self, cluster: &Cluster) -> bool {
        let Some(subscription) = &self.subscription else { return false };
        !self.is_in_sync()
            && self.barred_until.is_none()
            && subscription.has_free_space
            && subscription.progress.is_some_and(|progress| progress.adopted && progress.complete)
            && cluster.is_healthy(&self.replica)
            && self.is_current(cluster)
    }

    /// Whether the follower's broker is not fenced, and has not reopened the disk since it subscribed.
    fn is_current(&self, cluster: &Cluster) -> bool {
        let Some(subscription) = &self.subscription else { return false };
        let Joiner { broker_epoch, disk_session, .. } = subscription.identity;
        cluster.broker(self.replica.node).is_some_and(|broker| {
            broker.state != BrokerState::Fenced
                && broker.broker_epoch == broker_epoch
                && broker.disks[&self.replica.disk].disk_session == disk_session
        })
    }

    fn has_answered(&self) -> bool {
        self.durable().is_some() && self.subscription.as_ref().is_some_and(|it| it.has_answered())
    }

    fn is_caught_up(&self, log: &Log) -> bool {
        self.durable() >= Some(log.committed())
    }

    fn as_joiner(&self, log: &Log) -> Option<Joiner> {
        let subscription = self.subscription.as_ref()?;
        (self.joining && self.is_caught_up(log)).then_some(subscription.identity)
    }
}
