//! Keeps a partition from committing records on two branches of the metadata.
//!
//! Controllers that restart together may have been restored from a backup. The replicas at hand may
//! then be ones that were released since, and only the disks of the absent brokers would tell.
//!
//! # Invariant
//!
//! A broker counts as unheard from the quorum's restart until it has shown a disk, or has been removed and
//! the elections are over. The rules say what that holds up: see
//! [`crate::rules::possible_rivals`] and [`crate::rules::may_be_outrun`].

use hawser_model::NodeId;
use hawser_model::metadata::{Broker, EVIDENCE_LEVEL};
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

/// A disk is attached only if the metadata accounts for all that it has seen. One that has failed
/// since counts too, for its broker has kept running. A new disk has seen nothing, so it does not speak
/// for one that is still opening, and may turn out to have been replaced too.
pub fn hear(pending: &mut PendingImage, disks: &Disks, from: NodeId, heartbeat: &Heartbeat) {
    let is_shown = |report: &DiskReport| {
        let known = pending.broker(from).disks.get(&report.disk);
        let is_attached = known.is_some_and(|it| it.disk_session == report.disk_session);
        (report.state.is_in_use() || is_attached)
            && (heartbeat.opening.is_empty() || !disks.is_new(report.disk))
    };
    if pending.notes().is_unheard(from) && heartbeat.disks.iter().any(is_shown) {
        pending.note(Note::Unheard(from, false));
        let offline = pending.elections().keys().copied();
        let unheard = pending.notes().unheard().len();
        let is_affected = |id: &_| {
            let partition = pending.partition(*id);
            unheard < usize::from(partition.min_isr)
                || partition.holders().any(|it| it.node == from)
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
    }
}
