//! Keeps a partition from committing records on two branches of the metadata.
//!
//! Controllers that restart together may have been restored from a backup. The replicas at hand may
//! then be ones that were released since, and only the disks of the absent brokers would tell.
//!
//! # Invariant
//!
//! A broker counts as unheard from the quorum's restart until it has shown a disk, or has been removed and
//! the elections are over. If it restarts meanwhile, so does each of its disks. The rules say what that
//! holds up: see
//! [`crate::rules::possible_rivals`] and [`crate::rules::may_be_outrun`].

use hawser_model::NodeId;
use hawser_model::metadata::{Broker, DiskState, EVIDENCE_LEVEL};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::{DiskReport, Heartbeat};

use super::disks::Disks;
use super::pending::PendingImage;
use crate::notes::Note;

pub fn note_restart(pending: &mut PendingImage) {
    if pending.cluster().feature_level() >= EVIDENCE_LEVEL {
        let brokers = Vec::from_iter(pending.cluster().brokers().map(|broker| broker.id));
        brokers.into_iter().for_each(|broker| pending.note(Note::Unheard(broker, true)));
    }
}

/// Later metadata is written only to disks that have something else to write. A process that has kept
/// running knows what all of them have seen, but in a new one each must be shown.
///
/// Called before the registration, which makes every disk absent.
pub fn note_new_process(pending: &mut PendingImage, broker: NodeId) {
    if pending.notes().is_unheard(broker) {
        let disks = pending.cluster().broker(broker).into_iter().flat_map(|it| it.disks.keys());
        let places = disks.map(|&disk| Place { broker, disk });
        let places = Vec::from_iter(places.filter(|&it| !is_out_of_service(pending, it)));
        places.into_iter().for_each(|place| pending.note(Note::UnheardDisk(place, true)));
    }
}

/// Whether the cluster does without this disk. One that was retired or has failed stays in the metadata.
fn is_out_of_service(pending: &PendingImage, place: Place) -> bool {
    match pending.disk_state(place) {
        None | Some(DiskState::Replaced) => true,
        Some(state) => !state.is_in_use() && pending.index().disk(place).partitions.is_empty(),
    }
}

/// A disk is attached only if the metadata accounts for all that it has seen. One that has failed
/// since counts too, for its broker has kept running. A new disk has seen nothing, so it does not speak
/// for one that is still opening, and may turn out to have been replaced too.
pub fn hear(pending: &mut PendingImage, disks: &Disks, from: NodeId, heartbeat: &Heartbeat) {
    let is_attached = |report: &DiskReport| {
        let known = pending.broker(from).disks.get(&report.disk);
        report.state.is_in_use() || known.is_some_and(|it| it.disk_session == report.disk_session)
    };
    let shown = heartbeat.disks.iter().filter(|it| is_attached(it));
    let places = shown.clone().map(|it| Place { broker: from, disk: it.disk });
    let awaited = places.filter(|it| pending.notes().unheard_disks().contains(it));
    let mut notes = Vec::from_iter(awaited.map(|place| Note::UnheardDisk(place, false)));
    let speaks_for_all = |it: &DiskReport| heartbeat.opening.is_empty() || !disks.is_new(it.disk);
    if pending.notes().is_unheard(from) && shown.clone().any(speaks_for_all) {
        notes.push(Note::Unheard(from, false));
    }
    if !notes.is_empty() {
        notes.into_iter().for_each(|note| pending.note(note));
        let offline = pending.elections().keys().copied();
        let unheard = pending.notes().unheard().len();
        let is_affected = |id: &_| {
            let partition = pending.partition(*id);
            unheard < usize::from(partition.min_isr)
                || partition.replicas.iter().any(|it| it.node == from)
        };
        let own = pending.index().partitions_on(from).into_iter();
        let marked = own.filter(|&id| pending.partition(id).evidence.has_lost_rival);
        pending.review(Vec::from_iter(offline.filter(is_affected).chain(marked)));
    }
}

/// Its removal does not undo what a broker may have committed, so it counts until the elections are over.
/// Those of an unheard leader's partitions begin only when that is fenced.
pub fn forget_removed(pending: &mut PendingImage) {
    let may_lead = |it: &Broker| it.is_up() && pending.notes().is_unheard(it.id);
    if pending.elections().is_empty() && !pending.cluster().brokers().any(may_lead) {
        let unheard = pending.notes().unheard().iter().copied();
        let removed = Vec::from_iter(unheard.filter(|&it| pending.cluster().broker(it).is_none()));
        removed.into_iter().for_each(|broker| pending.note(Note::Unheard(broker, false)));
        let unheard = pending.notes().unheard_disks().iter().copied();
        let removed = Vec::from_iter(unheard.filter(|&it| is_out_of_service(pending, it)));
        removed.into_iter().for_each(|place| pending.note(Note::UnheardDisk(place, false)));
    }
}
