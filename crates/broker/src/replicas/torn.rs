//! Has logs searched for the transactions that a loss in another partition has torn, or may have.
//!
//! A reader that meets a batch without a verdict waits for the search, which is all that safety needs. Leaders
//! also search at once for what an operator must decide, so that he is not called back by each later reader.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Cluster;
use hawser_model::{Offset, ProducerId, ReplicaId};
use hawser_protocol::peer::admin::DoubtReport;

use super::{Hosted, Replicas};

/// A heartbeat has no more. The others follow once the metadata has these.
const MOST_REPORTED: usize = 500;

#[derive(Default)]
pub(super) struct Searches {
    /// The batches at which readers have stopped.
    unjudged: RefCell<BTreeMap<(ReplicaId, ProducerId), Offset>>,
    /// The replicas that search, or have found what the metadata lacks.
    unreported: BTreeSet<ReplicaId>,
    /// How many of the metadata's doubts have been searched for.
    doubts: usize,
}

impl Replicas {
    pub fn note_unjudged(&self, replica_id: ReplicaId, producer: ProducerId, offset: Offset) {
        self.searches.unjudged.borrow_mut().insert((replica_id, producer), offset);
    }

    /// Begins the searches that readers or an operator wait for.
    pub fn seek_unjudged(&mut self, cluster: &Cluster) {
        let doubts = || cluster.intents().doubts_from(ProducerId::new(0));
        if std::mem::replace(&mut self.searches.doubts, doubts().count()) != self.searches.doubts {
            self.note_suspects(cluster, &doubts().map(|it| it.0).collect());
        }
        for ((replica_id, producer), offset) in self.searches.unjudged.take() {
            if let Some(Hosted { replica, .. }) = self.edit(replica_id) {
                let sought = cluster.intents().torn_elsewhere(producer, replica.partition);
                let is_compacted =
                    cluster.topic(replica.partition.topic).is_some_and(|it| it.ever_compacted);
                replica.log.seek_torn_elsewhere((producer, sought), offset, is_compacted);
                self.searches.unreported.insert(replica_id);
            }
        }
    }

    fn note_suspects(&self, cluster: &Cluster, producers: &BTreeSet<ProducerId>) {
        for replica in self.all().filter(|it| it.leader().is_some()) {
            if cluster.topic(replica.partition.topic).is_none_or(|it| it.is_internal()) {
                continue;
            }
            for &producer in producers {
                let suspects =
                    cluster.intents().torn_elsewhere(producer, replica.partition).suspects;
                let may_have_any = |after| match replica.log.last_marker(producer) {
                    Ok(known) => known.is_some_and(|it| it.follows(after)),
                    Err(_unread_page) => true,
                };
                if suspects.iter().any(|it| may_have_any(it.after)) {
                    self.note_unjudged(replica.id, producer, Offset::ZERO);
                }
            }
        }
    }

    /// Adds the searches that are under way, and what the others have found.
    pub fn report_torn_elsewhere(&mut self, cluster: &Cluster, report: &mut DoubtReport) {
        self.seek_unjudged(cluster);
        let mut unreported = std::mem::take(&mut self.searches.unreported);
        unreported.retain(|&id| {
            let Some(Hosted { replica, .. }) = self.get(id) else { return false };
            let Some(partition) = cluster.partition(replica.partition) else { return false };
            let listed = partition.written_off.as_ref().map_or(&[][..], |it| &it.torn_elsewhere);
            let found = replica.log.in_doubt_from_elsewhere(listed);
            let is_unreported = !found.is_empty() || replica.log.seeks_torn_elsewhere();
            let found = found.into_iter().take(MOST_REPORTED - report.torn_elsewhere.len());
            report.torn_elsewhere.extend(found.map(|it| (replica.partition, it)));
            is_unreported
        });
        report.is_searching |= !unreported.is_empty();
        self.searches.unreported = unreported;
    }
}
