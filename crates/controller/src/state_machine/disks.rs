//! Follows the state of each disk as it is opened, slows down, fails or is replaced.
//!
//! # Invariant
//!
//! A disk serves only in a disk session that was attached here, and attaching it first settles how
//! far each of its replicas can still be trusted. A disk is marked as failed in the same change
//! that records its replicas' final commit reports, so no election can come between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hawser_model::metadata::{Broker, Disk, DiskState, Replica};
use hawser_model::{DiskId, Map, NodeId, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::{DiskReport, FinalCommit, Heartbeat, OpenedDisk};
use hawser_storage::fs::Space;

use super::pending::PendingImage;
use super::reporter::{ChangeKind, EventText};
use crate::notes::Note;
use crate::rules::{self, Reopening};

#[derive(Clone, Default)]
pub struct Disks {
    /// The disks' write counters that have been reported but not yet written to the notes.
    positions: BTreeMap<Place, u64>,
    /// On each node with both roles, the path of the disk that has the controller's store.
    controller_disks: Map<NodeId, String>,
    /// The paths that each broker could not open or was still opening, as of its last heartbeat.
    unopened: Map<NodeId, Vec<(String, DiskState)>>,
}

impl Disks {
    pub fn follow(&mut self, pending: &mut PendingImage, id: NodeId, heartbeat: &Heartbeat) {
        match &heartbeat.controller_disk {
            Some(path) => self.controller_disks.insert(id, path.clone()),
            None => self.controller_disks.remove(&id),
        };
        let failed = heartbeat.unreadable.iter().map(|path| (path.clone(), DiskState::Failed));
        let opening = heartbeat.opening.iter().map(|path| (path.clone(), DiskState::Absent));
        self.unopened.insert(id, failed.chain(opening).collect());
        let known = pending.broker(id);
        let is_new = |opened: &&OpenedDisk| !is_attached(known, opened);
        let mut opened_disks: Vec<_> = (heartbeat.opened_disks.iter().filter(is_new))
            .map(|opened| (opened, judge(pending, known, opened)))
            .collect();
        let verdicts =
            opened_disks.iter().map(|(it, by)| (Place { broker: id, disk: it.disk }, *by));
        if !opened_disks.is_empty() && !pending.prepare_to_attach(&Vec::from_iter(verdicts)) {
            opened_disks.clear();
        }
        let known = pending.broker(id);
        let has_changed = |report: &DiskReport| {
            attached_state(known, report).is_some_and(|state| state != report.state)
        };
        let is_just_unreadable = |disk: &Disk| is_unreadable(disk, heartbeat);
        if !opened_disks.is_empty()
            || heartbeat.disks.iter().any(has_changed)
            || known.disks.values().any(is_just_unreadable)
        {
            self.change_disks(pending, id, &opened_disks, heartbeat);
        }
        heartbeat.disks.iter().for_each(|report| self.take_disk_report(pending, id, report));
    }

    fn change_disks(
        &mut self,
        pending: &mut PendingImage,
        id: NodeId,
        opened_disks: &[(&OpenedDisk, Reopening)],
        beat: &Heartbeat,
    ) {
        let old = pending.broker(id).clone();
        let mut new = old.clone();
        opened_disks.iter().for_each(|(opened, _)| attach(&mut new, opened));
        for report in &beat.disks {
            if attached_state(&new, report).is_some() {
                new.disks.entry(report.disk).and_modify(|disk| disk.state = report.state);
            }
        }
        for disk in new.disks.values_mut().filter(|disk| is_unreadable(disk, beat)) {
            disk.state = DiskState::Failed;
        }
        let changed = new.disks.iter().filter(|&(disk, it)| old.disks.get(disk) != Some(it));
        let changed: Vec<_> = changed.map(|(&disk, it)| (disk, it)).collect();
        let places = Vec::from_iter(changed.iter().map(|&(disk, _)| Place { broker: id, disk }));
        log_disk_changes(pending, &old, &changed, opened_disks);
        pending.put_broker(new);
        for (opened, _) in opened_disks {
            let place = Place { broker: id, disk: opened.disk };
            self.positions.remove(&place);
            pending.note(Note::Position(place, opened.position));
        }
        let final_commits: Map<_, _> =
            beat.final_commits.iter().map(|&it| (it.replica_id, it)).collect();
        let has_news = |place: &&Place| {
            let opened = opened_disks.iter().find(|it| it.0.disk == place.disk);
            let is_news = |&(disk, verdict): &(&OpenedDisk, Reopening)| {
                !is_plain(disk, verdict) || pending.count_lowered(**place, verdict) > 0
            };
            !final_commits.is_empty() || opened.is_some_and(is_news)
        };
        let affected =
            places.iter().filter(has_news).flat_map(|&it| &pending.index().disk(it).partitions);
        for partition in BTreeSet::from_iter(affected.copied()) {
            revise_replicas(pending, id, partition, opened_disks, &final_commits);
        }
        pending.review_disks(&places);
    }

    fn take_disk_report(
        &mut self,
        pending: &mut PendingImage,
        broker: NodeId,
        report: &DiskReport,
    ) {
        if attached_state(pending.broker(broker), report).is_none() {
            return;
        }
        let place = Place { broker, disk: report.disk };
        if report.position > pending.notes().position(place) {
            self.positions.insert(place, report.position);
        }
        let space = Space { total_bytes: report.total_bytes, free_bytes: report.free_bytes };
        pending.set_space(place, space);
    }

    /// The disk's path, if it works and has the store of one of the cluster's controllers.
    pub fn with_controller_store(&self, pending: &PendingImage, place: Place) -> Option<&str> {
        let (cluster, path) = (pending.cluster(), self.controller_disks.get(&place.broker)?);
        let disk = cluster.broker(place.broker)?.disks.get(&place.disk)?;
        let is_listed = cluster.controllers().iter().any(|it| it.id == place.broker);
        (is_listed && disk.state.is_in_use() && Path::new(path) == Path::new(&disk.path))
            .then_some(path)
    }

    /// The paths that the broker has not opened, and at which the metadata has no disk to show it.
    pub fn never_opened(&self, broker: &Broker) -> impl Iterator<Item = &(String, DiskState)> {
        let known = broker.disks.values().filter(|disk| disk.state != DiskState::Replaced);
        let paths = self.unopened.get(&broker.id).into_iter().flatten();
        paths.filter(move |(path, _)| known.clone().all(|disk| disk.path != *path))
    }

    pub fn note_positions(&mut self, pending: &mut PendingImage) {
        for (place, position) in std::mem::take(&mut self.positions) {
            pending.note(Note::Position(place, position));
        }
    }

    pub fn forget(&mut self, pending: &mut PendingImage, place: Place) {
        self.positions.remove(&place);
        pending.note(Note::ForgetDisk(place));
    }
}

/// Controllers that have restarted may have been restored from a backup. What they knew of a disk that
/// was closed, or had failed, then no longer shows that nothing was committed without it.
pub fn note_restart(pending: &mut PendingImage) {
    pending.note(Note::Restarted(pending.cluster().position));
    let bounded =
        pending.cluster().partitions().filter(|it| !it.1.evidence.commit_bounds.is_empty());
    for id in Vec::from_iter(bounded.map(|(id, _)| id)) {
        pending.revise(id, |partition, _| partition.evidence.commit_bounds.clear());
    }
}

fn judge(pending: &PendingImage, broker: &Broker, opened: &OpenedDisk) -> Reopening {
    let noted = pending.notes().position(Place { broker: broker.id, disk: opened.disk });
    let last_user = broker.disks.get(&opened.disk).map(|disk| disk.broker_epoch);
    let restarted_at = pending.notes().restarted_at();
    if opened.lossy || opened.position < noted {
        Reopening::Lossy
    } else if opened.damaged_end {
        Reopening::DamagedEnd
    } else if opened.witness.map(|it| it.position).unwrap_or_default() < restarted_at {
        Reopening::Unclean
    } else if opened.closed_by.is_some() && opened.closed_by == last_user {
        Reopening::Intact
    } else {
        Reopening::Unclean
    }
}

/// Reports changed disks to the event log. A disk that opens as expected is routine, and any
/// other change is an event.
fn log_disk_changes(
    pending: &mut PendingImage,
    old: &Broker,
    changed: &[(DiskId, &Disk)],
    opened_disks: &[(&OpenedDisk, Reopening)],
) {
    let mut notable = Vec::new();
    for &(id, disk) in changed {
        let opened = opened_disks.iter().find(|(opened, _)| opened.disk == id);
        let has_crashed =
            old.disks.contains_key(&id) && opened.is_some_and(|it| it.0.closed_by.is_none());
        let found = opened.map(|it| it.1);
        let kind = match found {
            Some(Reopening::Unclean | Reopening::DamagedEnd) if has_crashed => {
                ChangeKind::DiskOpenedAfterCrash
            }
            Some(Reopening::Unclean | Reopening::DamagedEnd | Reopening::Intact) => {
                ChangeKind::DiskOpened
            }
            None if old.disks.get(&id).is_some_and(|it| it.state == disk.state) => continue,
            Some(Reopening::Lossy) | None => {
                notable.push((disk.path.as_str(), disk.state, found.is_some()));
                continue;
            }
        };
        pending.count_change(kind, old.id);
    }
    if !notable.is_empty() {
        pending.open_event(EventText::disks_changed(old.id, &notable));
    }
}

/// Whether the opening of a disk says the same of all its replicas, and leaves them holders.
fn is_plain(opened: &OpenedDisk, verdict: Reopening) -> bool {
    matches!(verdict, Reopening::Intact | Reopening::Unclean)
        && opened.corrupt.is_empty()
        && opened.without_state.is_empty()
        && opened.severed.is_empty()
}

fn revise_replicas(
    pending: &mut PendingImage,
    broker: NodeId,
    id: PartitionId,
    disks: &[(&OpenedDisk, Reopening)],
    final_commits: &Map<ReplicaId, FinalCommit>,
) {
    let here = pending.partition(id).replicas.iter().filter(|replica| replica.node == broker);
    let here: Vec<Replica> = here.copied().collect();
    let severed = |replica: &Replica| {
        let mut logs = disks.iter().flat_map(|(opened, _)| &opened.severed);
        logs.find(|it| it.replica_id == replica.id).copied()
    };
    // The verdict on each reopened replica's log, and whether it still has its producer state.
    let reopened = here.iter().filter_map(|replica| {
        let (opened, of_disk) = disks.iter().find(|(it, _)| it.disk == replica.disk)?;
        let is_corrupt = opened.corrupt.contains(&replica.id) && severed(replica).is_none();
        let verdict = if is_corrupt { Reopening::Lossy } else { *of_disk };
        Some((replica, verdict, !opened.without_state.contains(&replica.id)))
    });
    // A report is repeated for a while, but its bound lapses when the disk is opened again.
    let final_commit = |replica: &Replica| {
        let report = *final_commits.get(&replica.id)?;
        let has_failed = pending.cluster().disk_state(replica) == Some(DiskState::Failed);
        Some(FinalCommit { bound: report.bound.filter(|_| has_failed), ..report })
    };
    let final_commits: Vec<_> = here.iter().filter_map(final_commit).collect();
    pending.revise(id, |partition, _| {
        final_commits.into_iter().for_each(|report| rules::take_final_commit(partition, report));
        for (replica, verdict, has_state) in reopened.clone() {
            let verdict = if has_state { verdict } else { Reopening::Lossy };
            rules::reopen(partition, replica.id, verdict);
            severed(replica).into_iter().for_each(|log| rules::sever(partition, log));
        }
    });
    let Some(election) = pending.election_mut(id) else { return };
    for (replica, verdict, has_state) in reopened {
        if verdict == Reopening::Lossy {
            election.up_to_date.remove(&replica.id);
        } else if replica.state.is_holder() && !has_state {
            election.up_to_date.insert(replica.id);
        }
    }
}

fn is_attached(broker: &Broker, opened: &OpenedDisk) -> bool {
    (broker.disks.get(&opened.disk)).is_some_and(|disk| {
        disk.disk_session == opened.disk_session && disk.broker_epoch == broker.broker_epoch
    })
}

/// The disk's recorded state. `None` unless the report is about the disk session in use. A session
/// that has failed never recovers.
fn attached_state(broker: &Broker, report: &DiskReport) -> Option<DiskState> {
    let disk =
        broker.disks.get(&report.disk).filter(|disk| disk.disk_session == report.disk_session)?;
    disk.state.is_in_use().then_some(disk.state)
}

fn is_unreadable(disk: &Disk, heartbeat: &Heartbeat) -> bool {
    disk.state == DiskState::Absent && heartbeat.unreadable.contains(&disk.path)
}

/// Mounts can be swapped. So a disk that has come from another path replaces nothing, and the one whose
/// path it has taken is now expected at the path that it left. If an empty disk has been found there
/// already, that one is what it replaced.
fn attach(broker: &mut Broker, opened: &OpenedDisk) {
    let is_listed = |disk: &Disk| disk.state != DiskState::Replaced;
    let known = broker.disks.get(&opened.disk).filter(|it| it.path != opened.path);
    let left = known.cloned();
    for disk in broker.disks.values_mut().filter(|it| is_listed(it) && it.path == opened.path) {
        match &left {
            Some(left) => {
                disk.path.clone_from(&left.path);
                if !is_listed(left) {
                    disk.state = DiskState::Replaced;
                }
            }
            None if opened.witness.is_none() => disk.state = DiskState::Replaced,
            // A disk that has been used may be the older of the two.
            None => {}
        }
    }
    let OpenedDisk { path, disk_session, .. } = opened.clone();
    let (state, broker_epoch) = (DiskState::Online, broker.broker_epoch);
    let disk = Disk { path, state, broker_epoch, disk_session, is_slow: false };
    broker.disks.insert(opened.disk, disk);
    broker.first_disks.clear();
}
