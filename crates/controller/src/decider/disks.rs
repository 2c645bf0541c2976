//! Disks arrive, ail, fail and are replaced.
//!
//! # Invariant
//!
//! A disk serves only in an opening that was attached here, and attaching it first settles how far
//! each of its replicas can still be trusted. A disk is given up in the very change that records
//! its replicas' last words, so no election can come between the two.

use std::collections::BTreeSet;

use hawser_model::metadata::{Broker, Disk, DiskState, Replica};
use hawser_model::{DiskId, LogPosition, Map, NodeId, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::{DiskReport, Heartbeat, OpenedDisk};
use hawser_storage::fs::Space;

use super::chronicle::Shift;
use super::{Decider, News};
use crate::notes::Note;
use crate::rules::{self, Reopening};

impl Decider {
    pub(super) fn follow_disks(&mut self, id: NodeId, heartbeat: &Heartbeat) {
        let known = self.broker(id);
        let is_new = |arrival: &&OpenedDisk| !is_attached(known, arrival);
        let arrivals: Vec<_> = (heartbeat.arrivals.iter().filter(is_new))
            .map(|arrival| (arrival, self.judge(known, arrival)))
            .collect();
        let is_news = |report: &DiskReport| {
            attached_state(known, report).is_some_and(|state| state != report.state)
        };
        let is_just_unreadable = |disk: &Disk| is_unreadable(disk, heartbeat);
        if !arrivals.is_empty()
            || heartbeat.disks.iter().any(is_news)
            || known.disks.values().any(is_just_unreadable)
        {
            self.change_disks(id, &arrivals, heartbeat);
        }
        heartbeat.disks.iter().for_each(|report| self.take_gauges(id, report));
    }

    fn judge(&self, broker: &Broker, arrival: &OpenedDisk) -> Reopening {
        let noted = self.draft.notes().position(Place { broker: broker.id, disk: arrival.disk });
        let last_user = broker.disks.get(&arrival.disk).map(|disk| disk.broker_epoch);
        if arrival.lossy || arrival.position < noted {
            Reopening::Lossy
        } else if arrival.closed_by.is_some() && arrival.closed_by == last_user {
            Reopening::Intact
        } else {
            Reopening::Unclean
        }
    }

    fn change_disks(
        &mut self,
        id: NodeId,
        arrivals: &[(&OpenedDisk, Reopening)],
        beat: &Heartbeat,
    ) {
        let old = self.broker(id).clone();
        let mut new = old.clone();
        arrivals.iter().for_each(|(arrival, _)| attach(&mut new, arrival));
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
        let places = changed.iter().map(|&(disk, _)| Place { broker: id, disk });
        let affected: BTreeSet<PartitionId> =
            places.flat_map(|place| &self.draft.index.disk(place).partitions).copied().collect();
        self.tell_of_disks(&old, &changed, arrivals);
        self.draft.put_broker(new);
        for (arrival, _) in arrivals {
            let place = Place { broker: id, disk: arrival.disk };
            self.positions.remove(&place);
            self.draft.note(Note::Position(place, arrival.position));
        }
        let final_commits =
            beat.final_commits.iter().map(|word| (word.replica_id, word.committed)).collect();
        for partition in affected {
            self.revise_replicas(id, partition, arrivals, &final_commits);
        }
    }

    /// A disk that opens as expected is routine. Any other change is an event.
    fn tell_of_disks(
        &mut self,
        old: &Broker,
        changed: &[(DiskId, &Disk)],
        arrivals: &[(&OpenedDisk, Reopening)],
    ) {
        let mut notable = Vec::new();
        for &(id, disk) in changed {
            let found = arrivals.iter().find(|(arrival, _)| arrival.disk == id).map(|it| it.1);
            let shift = match found {
                Some(Reopening::Unclean) if old.disks.contains_key(&id) => {
                    Shift::DiskOpenedAfterCrash
                }
                Some(Reopening::Unclean | Reopening::Intact) => Shift::DiskOpened,
                Some(Reopening::Lossy) | None => {
                    notable.push((disk.path.as_str(), disk.state, found.is_some()));
                    continue;
                }
            };
            self.draft.shifts.note(shift, None, Some(old.id));
        }
        if !notable.is_empty() {
            self.announce(News::disks_changed(old.id, &notable));
        }
    }

    fn revise_replicas(
        &mut self,
        broker: NodeId,
        id: PartitionId,
        disks: &[(&OpenedDisk, Reopening)],
        final_commits: &Map<ReplicaId, LogPosition>,
    ) {
        let here =
            self.draft.partition(id).replicas.iter().filter(|replica| replica.node == broker);
        let here: Vec<Replica> = here.copied().collect();
        // The verdict on each reopened replica's log, and whether it still has its producer state.
        let reopened = here.iter().filter_map(|replica| {
            let (arrival, of_disk) = disks.iter().find(|(it, _)| it.disk == replica.disk)?;
            let is_corrupt = arrival.corrupt.contains(&replica.id);
            let verdict = if is_corrupt { Reopening::Lossy } else { *of_disk };
            Some((replica, verdict, !arrival.without_state.contains(&replica.id)))
        });
        self.draft.revise(id, |partition, _| {
            for &committed in here.iter().filter_map(|replica| final_commits.get(&replica.id)) {
                rules::raise_known_committed(partition, committed);
            }
            for (replica, verdict, has_state) in reopened.clone() {
                let verdict = if has_state { verdict } else { Reopening::Lossy };
                rules::reopen(partition, replica.id, verdict);
            }
        });
        let Some(vacancy) = self.draft.vacancies.get_mut(&id) else { return };
        for (replica, verdict, has_state) in reopened {
            if verdict == Reopening::Lossy {
                vacancy.up_to_date.remove(&replica.id);
            } else if replica.state.is_holder() && !has_state {
                vacancy.up_to_date.insert(replica.id);
            }
        }
    }

    fn take_gauges(&mut self, broker: NodeId, report: &DiskReport) {
        if attached_state(self.broker(broker), report).is_none() {
            return;
        }
        let place = Place { broker, disk: report.disk };
        if report.position > self.draft.notes().position(place) {
            self.positions.insert(place, report.position);
        }
        let space = Space { total_bytes: report.total_bytes, free_bytes: report.free_bytes };
        self.draft.spaces.insert(place, space);
    }

    pub(super) fn note_positions(&mut self) {
        for (place, position) in std::mem::take(&mut self.positions) {
            self.draft.note(Note::Position(place, position));
        }
    }
}

fn is_attached(broker: &Broker, arrival: &OpenedDisk) -> bool {
    (broker.disks.get(&arrival.disk)).is_some_and(|disk| {
        disk.disk_session == arrival.disk_session && disk.broker_epoch == broker.broker_epoch
    })
}

/// `None` unless the report is about the opening in use. A failed opening never recovers.
fn attached_state(broker: &Broker, report: &DiskReport) -> Option<DiskState> {
    let disk =
        broker.disks.get(&report.disk).filter(|disk| disk.disk_session == report.disk_session)?;
    disk.state.is_in_use().then_some(disk.state)
}

fn is_unreadable(disk: &Disk, heartbeat: &Heartbeat) -> bool {
    disk.state == DiskState::Absent && heartbeat.unreadable.contains(&disk.path)
}

fn attach(broker: &mut Broker, arrival: &OpenedDisk) {
    for disk in broker.disks.values_mut().filter(|disk| disk.path == arrival.path) {
        disk.state = DiskState::Replaced;
    }
    let OpenedDisk { path, disk_session, .. } = arrival.clone();
    let disk =
        Disk { path, state: DiskState::Online, broker_epoch: broker.broker_epoch, disk_session };
    broker.disks.insert(arrival.disk, disk);
}
