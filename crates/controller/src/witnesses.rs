//! What brokers have lately said of the metadata that they, and their disks, have acted on.
//!
//! # Invariant
//!
//! That a broker has seen something stays true. That it has seen no more counts only if the report echoes
//! our *question*, a nonce that is drawn anew whenever a controller is seen to have started. So no report
//! vouches for a controller's disk that was restored after the report was made, however late it is read.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{Broker, Cluster, DiskState, Record, Witness};
use hawser_model::{DiskId, Instant, MetadataLogId, NodeId, Nonce};
use hawser_protocol::peer::control::{FromBroker, WitnessReport};

use crate::broker_quorum::{Showing, have_reported, may_decide};

/// Reports and testimony are repeated several times in this span, and lapse after it.
pub const EVIDENCE_LIFE: Duration = Duration::from_secs(1);
/// Long enough for every running node to notice that no controller answers, and to speak up.
pub const WAIT_FOR_ANY_TO_SPEAK: Duration = Duration::from_millis(800);

/// The brokers that a log lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// Each with the disks that it last used.
    pub brokers: BTreeMap<NodeId, Vec<DiskId>>,
    /// See [`Cluster::newcomers`].
    pub newcomers: Vec<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub struct Testimony {
    pub boot: Nonce,
    /// Of each disk that is not attached yet, and last of its memory.
    pub seen: Vec<Witness>,
    /// The versions of the metadata that it would send if it were asked, that of its disks first.
    pub offered: Vec<Witness>,
    /// Of a process that has not registered: its open disks, and how many more it cannot open.
    pub disks: Option<(Vec<DiskId>, usize)>,
    /// The sessions of the disks that it is using.
    pub disk_sessions: Vec<Nonce>,
    /// The questions that it had been asked. `None` if its release cannot say.
    pub echoes: Option<Vec<Nonce>>,
}

#[derive(Default)]
pub struct Witnesses {
    pub question: Nonce,
    heard: BTreeMap<NodeId, (Instant, Testimony)>,
    /// Since when some broker has been heard without a break.
    heard_since: Option<Instant>,
    have_had_time: bool,
    /// The brokers that are still opening their disks and may have used ones, and when each last said so.
    opening: BTreeMap<NodeId, Instant>,
}

impl Witnesses {
    pub fn hear(&mut self, now: Instant, broker: NodeId, testimony: Option<Testimony>) {
        match testimony {
            Some(late) if !late.answers(self.question) && self.of(broker).is_some() => {}
            Some(testimony) => {
                self.heard.insert(broker, (now, testimony));
                self.heard_since.get_or_insert(now);
                self.opening.remove(&broker);
            }
            None => {
                self.opening.insert(broker, now);
                self.heard.remove(&broker);
            }
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.heard.retain(|_, (at, _)| now - *at < EVIDENCE_LIFE);
        self.opening.retain(|_, at| now - *at < EVIDENCE_LIFE);
        self.heard_since.take_if(|_| self.heard.is_empty());
        self.have_had_time = self.heard_since.is_some_and(|at| now - at >= WAIT_FOR_ANY_TO_SPEAK);
    }

    /// What a broker has said in answer to the present question.
    pub fn of(&self, broker: NodeId) -> Option<&Testimony> {
        self.heard.get(&broker).map(|(_, said)| said).filter(|it| it.answers(self.question))
    }

    pub fn is_opening(&self, broker: NodeId) -> bool {
        self.opening.contains_key(&broker)
    }

    pub fn all(&self) -> impl Iterator<Item = (NodeId, &Testimony)> + Clone {
        self.heard.iter().map(|(&broker, (_, said))| (broker, said))
    }

    /// A broker of another cluster is no witness to ours.
    pub fn of_log(&self, log: MetadataLogId) -> impl Iterator<Item = (NodeId, &Testimony)> + Clone {
        self.all().filter(move |(_, said)| said.is_of(Some(log)))
    }

    fn showing(&self, broker: NodeId, disks: &[DiskId], log: Option<MetadataLogId>) -> Showing {
        match self.of(broker).filter(|it| it.is_of(log)).map(|it| &it.disks) {
            // It joined us without a disk, and those that it has opened since have another history.
            None if disks.is_empty() && self.of(broker).is_some() => Showing::FirstDisks,
            None => Showing::Nothing,
            Some(Some((opened, unreadable))) => Showing::of(disks, opened, *unreadable),
            // Its memory has all that any of its disks was given.
            Some(None) => Showing::OwnDisks,
        }
    }

    /// The brokers that restarted controllers wait for, or `None` if they may go on.
    pub fn awaited(&self, roster: &Roster, log: Option<MetadataLogId>) -> Option<Vec<NodeId>> {
        // The order to found a cluster may be a mistake, so brokers of an older one get time to show that.
        if roster.brokers.is_empty() {
            let mut ours = self.all().filter(|it| it.1.is_of(log));
            let has_one = ours.any(|it| self.showing(it.0, &[], log) != Showing::Nothing);
            let has_heard_enough = has_one && self.have_had_time && self.opening.is_empty();
            return (!has_heard_enough).then(|| self.opening.keys().copied().collect());
        }
        let (_, shown) = self.showings(roster, log);
        let silent = self.silent(roster, log);
        let is_due = silent.is_empty() || self.have_had_time;
        (!is_due || !may_decide(&shown, roster.newcomers.len())).then_some(silent)
    }

    /// The brokers that have not reported, or not for a disk that is needed.
    pub fn silent(&self, roster: &Roster, log: Option<MetadataLogId>) -> Vec<NodeId> {
        let (brokers, shown) = self.showings(roster, log);
        let mut said = self.heard.keys().filter_map(|&broker| self.of(broker));
        let has_one_kept_running = said.any(|it| it.is_of(log) && it.disks.is_none());
        let reported = have_reported(&shown, roster.newcomers.len(), has_one_kept_running);
        let silent = brokers.into_iter().zip(reported).filter(|(_, has_reported)| !has_reported);
        let mut silent = Vec::from_iter(silent.map(|(id, _)| id));
        silent.sort();
        silent
    }

    /// The brokers that run with other disks in the place of those that had their copies.
    pub fn emptied(&self, roster: &Roster, log: Option<MetadataLogId>) -> Vec<NodeId> {
        let brokers = roster.brokers.keys().copied();
        brokers
            .filter(|&it| self.showing_in(roster, it, log) == Some(Showing::WhatIsLeft))
            .collect()
    }

    /// A broker that registered with no working disk may have got some since, so its empty ones prove
    /// nothing either. But a log in which no broker has a disk is as good as a new cluster's.
    fn showing_in(
        &self,
        roster: &Roster,
        broker: NodeId,
        log: Option<MetadataLogId>,
    ) -> Option<Showing> {
        let showing = self.showing(broker, roster.brokers.get(&broker)?, log);
        let may_have_had_others = showing == Showing::FirstDisks
            && self.of(broker).is_some_and(|it| it.seen.is_empty())
            && roster.brokers.values().any(|disks| !disks.is_empty());
        Some(if may_have_had_others { Showing::WhatIsLeft } else { showing })
    }

    /// With the newcomers last.
    fn showings(&self, roster: &Roster, log: Option<MetadataLogId>) -> (Vec<NodeId>, Vec<Showing>) {
        let settled = roster.brokers.keys().filter(|it| !roster.newcomers.contains(it));
        let show = |&id| Some((id, self.showing_in(roster, id, log)?));
        settled.chain(&roster.newcomers).filter_map(show).unzip()
    }
}

impl Testimony {
    /// `None` if the message is not one that testifies, or the broker is still opening its disks.
    pub fn of(said: &FromBroker) -> Option<Self> {
        let own = of_sender(said);
        match said {
            FromBroker::Register(it) if matches!(it.witness_report, WitnessReport::Seen(_)) => {
                Some(Self {
                    boot: it.boot,
                    seen: Vec::from_iter(own),
                    offered: Vec::from_iter(it.metadata_copy),
                    disks: Some((it.disks.clone(), it.unreadable_disks as usize)),
                    disk_sessions: Vec::new(),
                    echoes: it.echoes.clone(),
                })
            }
            FromBroker::Heartbeat(it) => {
                let of_disks = it.opened_disks.iter().filter_map(|disk| disk.witness);
                let offered = it.metadata_copy.into_iter().chain(own).collect();
                let seen = of_disks.chain(own).collect();
                let in_use = it.disks.iter().filter(|disk| disk.state.is_in_use());
                let disk_sessions = in_use.map(|disk| disk.disk_session).collect();
                let (boot, echoes) = (it.clock.boot, it.echoes.clone());
                Some(Self { boot, seen, offered, disks: None, disk_sessions, echoes })
            }
            _ => None,
        }
    }

    pub fn answers(&self, question: Nonce) -> bool {
        self.echoes.as_ref().is_none_or(|echoes| echoes.contains(&question))
    }

    fn is_of(&self, log: Option<MetadataLogId>) -> bool {
        log.is_none_or(|log| self.seen.iter().all(|it| it.metadata_log_id == log))
    }
}

/// The metadata that the message itself rests on.
pub fn of_sender(said: &FromBroker) -> Option<Witness> {
    let report = match said {
        FromBroker::Register(registration) => registration.witness_report,
        FromBroker::Heartbeat(heartbeat) => heartbeat.witness_report,
        FromBroker::Ask { witness, .. } | FromBroker::Relay { witness, .. } => {
            return witness.as_deref().copied();
        }
        FromBroker::Metadata(_) | FromBroker::Recover(_) => return None,
    };
    let (WitnessReport::Seen(seen) | WitnessReport::Opening(seen)) = report;
    seen
}

impl Roster {
    pub fn of(cluster: &Cluster) -> Self {
        let brokers = cluster.brokers().map(|it| (it.id, last_used_disks(it))).collect();
        Self { brokers, newcomers: cluster.newcomers().to_vec() }
    }

    /// Follows a record that may not be committed.
    pub fn follow(&mut self, record: &Record, has_topics: bool) {
        match record {
            Record::Broker(it) => {
                let is_new = self.brokers.insert(it.id, last_used_disks(it)).is_none();
                self.newcomers.extend((is_new && has_topics).then_some(it.id));
            }
            Record::RemoveBroker(id) => {
                self.brokers.remove(id);
                self.newcomers.retain(|it| it != id);
            }
            Record::NewcomersCounted => self.newcomers.clear(),
            _ => {}
        }
    }
}

/// A disk that was retired or has failed stays in the metadata. If all have failed, the copies are on those.
fn last_used_disks(broker: &Broker) -> Vec<DiskId> {
    if broker.disks.is_empty() {
        return broker.first_disks.clone();
    }
    let last_user = broker.disks.values().map(|disk| disk.broker_epoch).max();
    let used = broker.disks.iter().filter(|(_, disk)| {
        Some(disk.broker_epoch) == last_user && disk.state != DiskState::Replaced
    });
    let have_all_failed = used.clone().all(|(_, disk)| disk.state == DiskState::Failed);
    let used = used.filter(|(_, disk)| have_all_failed || disk.state != DiskState::Failed);
    used.map(|(&id, _)| id).collect()
}

hawser_format::schema! {
    struct Roster { 0 brokers: BTreeMap<NodeId, Vec<DiskId>>, 1 newcomers: Vec<NodeId> }
}
