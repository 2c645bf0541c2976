//! Compares a partition's replicas with each other: how long each takes to make the same write durable.
//!
//! The leader times one write at a time for each replica, itself included, from its append. Such a
//! *lap* covers all that a commit waits for: the link, the follower's broker, and the disk.
//!
//! # Invariant
//!
//! A lap is late only beside at least two other in-sync replicas, and beside the slowest of them. So
//! slowness that two replicas share makes neither late, and commits would have gained the whole
//! difference without the late one. For a follower that is marked already, the leader alone will do, or its mark
//! would lapse while it stands in for another.

use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::admin::Place;

use super::Leader;
use crate::Log;

/// A lap is late if it takes this many times as long as the others', and a margin longer.
const MUCH_SLOWER: u32 = 3;
/// A marked replica that is late by this much is not waited for, since its lap may never end.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Lap {
    end: Offset,
    began: Instant,
    /// Set once all the other in-sync replicas have made the write durable.
    peers_took: Option<Duration>,
    /// When this replica did.
    reached_at: Option<Instant>,
}

/// A lap of a replica whose disk is marked as slow, late or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrialLap {
    pub place: Place,
    pub took: Duration,
    /// Half of what would have been late.
    pub allowed: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateLap {
    pub place: Place,
    pub took: Duration,
    pub peers_took: Duration,
}

/// The laps that have ended, in any number of partitions.
#[derive(Debug, Default)]
pub struct Laps {
    pub late: Vec<LateLap>,
    pub trials: Vec<TrialLap>,
    /// The longest that a write has taken on all replicas but its slowest. No one replica can lengthen it.
    pub longest_on_peers: Option<Duration>,
}

impl Leader {
    /// Ends and begins laps. `now` is on a clock that does
    /// not run slow.
    pub fn time_replicas(
        &mut self,
        log: &Log,
        cluster: &Cluster,
        margin: Duration,
        now: Instant,
        laps: &mut Laps,
    ) {
        let has_appended = std::mem::replace(&mut self.timed_end, log.end()) < log.end();
        let own = self.own_durable(log);
        // The leader comes after its peers.
        for index in 0..=self.peers.len() {
            let peer = self.peers.get(index);
            let (id, durable) =
                peer.map_or((self.replica_id, own), |it| (it.replica.id, it.durable()));
            // One that was removed for being late goes on being timed, to show whether it still is.
            let is_marked =
                peer.is_some_and(|it| cluster.is_slow(it.replica.node, it.replica.disk));
            let is_member = peer.is_none_or(|it| it.is_in_sync() || it.was_late);
            // A move loads the replica that it copies from, which must not lose its place for that.
            let is_timed = is_marked || is_member && self.confirmed.moving.is_none();
            let others = self.durable_without(id, own, is_marked).filter(|_| is_timed);
            let slot = self.peers.get_mut(index).map_or(&mut self.own_lap, |it| &mut it.lap);
            let Some(others) = others else {
                *slot = None;
                continue;
            };
            let ended = slot.take_if(|it| it.has_ended(durable, others, is_marked, now));
            if has_appended && (durable.is_some() || is_marked) {
                slot.get_or_insert(Lap {
                    end: log.end(),
                    began: now,
                    peers_took: None,
                    reached_at: None,
                });
            }
            laps.longest_on_peers = laps.longest_on_peers.max(ended.and_then(|it| it.peers_took));
            let Some(Lap { began, peers_took: Some(peers_took), reached_at, .. }) = ended else {
                continue;
            };
            let took = reached_at.unwrap_or(now) - began;
            let is_late = took > (peers_took * MUCH_SLOWER).max(peers_took + margin);
            if (is_late || is_marked)
                && let Some(replica) = self.confirmed.replica(id)
            {
                let place = Place { broker: replica.node, disk: replica.disk };
                let allowed = (peers_took * MUCH_SLOWER + margin) / 2;
                laps.late.extend(is_late.then_some(LateLap { place, took, peers_took }));
                laps.trials.extend(is_marked.then_some(TrialLap { place, took, allowed }));
            }
        }
    }

    /// How far the log is durable on all the other in-sync replicas. `None` if there are fewer than
    /// two, unless `one_will_do`, or one has yet to adopt the epoch.
    fn durable_without(
        &self,
        id: ReplicaId,
        own: Option<Offset>,
        one_will_do: bool,
    ) -> Option<Offset> {
        let peers = self.peers.iter().filter(|it| it.is_in_sync() && it.replica.id != id);
        let mut others = peers.map(|it| it.durable()).chain((id != self.replica_id).then_some(own));
        let first = others.next()?;
        let first_two = first.min(others.next().or(one_will_do.then_some(first))?);
        others.fold(first_two, Option::min)
    }
}

impl Lap {
    /// A marked replica's lap lasts until the others have ended it too, so that it gains by being quicker.
    fn has_ended(
        &mut self,
        durable: Option<Offset>,
        others: Offset,
        is_marked: bool,
        now: Instant,
    ) -> bool {
        if others >= self.end {
            self.peers_took.get_or_insert(now - self.began);
        }
        if durable >= Some(self.end) {
            self.reached_at.get_or_insert(now);
        }
        let is_hopeless = |peers_took| now - self.began > peers_took * MUCH_SLOWER + GIVEN_UP_AFTER;
        match self.peers_took {
            _ if !is_marked => self.reached_at.is_some(),
            Some(peers_took) => self.reached_at.is_some() || is_hopeless(peers_took),
            None => false,
        }
    }
}
