//! Has logs searched for the transactions that a loss in another partition has torn, or may have.
//!
//! A reader that meets a batch without a verdict waits for the search, which is all that safety needs. Leaders
//! also search at once for what an operator must decide, so that he is not called back by each later reader.
//!
//! # Invariant
//!
//! Compaction and uploads pass no batch whose transaction an operator may yet have to decide.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::metadata::{Cluster, Sought, WriteOff};
use hawser_model::{Offset, PartitionId, ProducerId, ReplicaId};
use hawser_protocol::peer::admin::DoubtReport;
use hawser_replication::LocalReplica;

use super::{Hosted, Replicas};

/// A heartbeat has no more. The others follow once the metadata has these.
const MOST_REPORTED: usize = 500;

#[derive(Default)]
pub(super) struct Searches {
    /// The batches at which readers have stopped.
    unjudged: RefCell<BTreeMap<(ReplicaId, ProducerId), Offset>>,
    /// The replicas that search, or have found what the metadata lacks.
    unreported: BTreeSet<ReplicaId>,
    /// How many intents the metadata had when it was last looked at, and how many of them name a producer.
    intents: usize,
    sought: usize,
}

/// The producer's transactions that this partition must not show unasked, if any.
pub fn sought_in(cluster: &Cluster, id: PartitionId, producer: ProducerId) -> Option<Sought> {
    let sought =
        Some(cluster.intents().torn_elsewhere(producer, id)).filter(|it| !it.is_empty())?;
    let topic = cluster.topic(id.topic)?;
    let can_doubt = cluster.feature_level() >= WriteOff::TEARS_LEVEL && !topic.is_internal();
    (!topic.ever_compacted || can_doubt).then_some(sought)
}

/// The producers of which this log may have a transaction that is left to an operator. In a topic that was never
/// compacted, one that is surely torn is hidden unasked.
fn doubted_in<'a>(
    cluster: &'a Cluster,
    replica: &'a LocalReplica,
) -> impl Iterator<Item = (ProducerId, Sought)> {
    let topic = cluster.topic(replica.partition.topic).filter(|it| !it.is_internal());
    let producers = BTreeSet::from_iter(cluster.intents().sought_producers());
    producers.into_iter().filter_map(move |producer| {
        let (topic, sought) = (topic?, sought_in(cluster, replica.partition, producer)?);
        let may_have_any = match replica.log.last_marker(producer) {
            Ok(known) => known.is_some_and(|last| {
                sought.suspects.iter().any(|it| last.follows(it.after))
                    || topic.ever_compacted && sought.torn.iter().any(|it| !it.is_after(last))
            }),
            Err(_unread_page) => topic.ever_compacted || !sought.suspects.is_empty(),
        };
        may_have_any.then_some((producer, sought))
    })
}

impl Replicas {
    pub fn note_unjudged(&self, replica_id: ReplicaId, producer: ProducerId, offset: Offset) {
        self.searches.unjudged.borrow_mut().insert((replica_id, producer), offset);
    }

    /// Begins the searches that readers or an operator wait for.
    pub fn seek_unjudged(&mut self, cluster: &Cluster) {
        let (intents, searches) = (cluster.intents(), &mut self.searches);
        if std::mem::replace(&mut searches.intents, intents.count()) != searches.intents
            && std::mem::replace(&mut searches.sought, intents.sought_producers().count())
                != searches.sought
        {
            for replica in self.all().filter(|it| it.leader().is_some()) {
                for (producer, _) in doubted_in(cluster, replica) {
                    self.note_unjudged(replica.id, producer, Offset::ZERO);
                }
            }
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

    /// How far into `range` every transaction is known to be shown or hidden for good. It asks for the searches that
    /// the rest waits for.
    pub fn decided_end(&self, cluster: &Cluster, id: ReplicaId, range: Range<Offset>) -> Offset {
        let Some(Hosted { replica, .. }) = self.get(id) else { return range.start };
        let Some(partition) = cluster.partition(replica.partition) else { return range.start };
        let is_compacted =
            cluster.topic(replica.partition.topic).is_some_and(|it| it.ever_compacted);
        let (log, from) = (&replica.log, range.start.max(replica.log.earliest()));
        let mut end = range.end.min(partition.undecided_from(from));
        for (producer, sought) in doubted_in(cluster, replica) {
            let judged_end = log.judged_end((producer, &sought), from, is_compacted);
            if judged_end < range.end {
                self.note_unjudged(id, producer, judged_end);
            }
            end = end.min(judged_end);
        }
        let listed = partition.written_off.as_ref().map_or(&[][..], |it| &it.torn_elsewhere);
        let unlisted = log.in_doubt_from_elsewhere(listed).into_iter().map(|it| it.0.offsets);
        unlisted.filter(|it| it.end > from).map(|it| it.start).fold(end, Offset::min)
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
