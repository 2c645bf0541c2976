//! Salvage: carrying on from the newest copy of the metadata, when the controllers have lost decisions.
//!
//! # Invariant
//!
//! A salvage continues one history, and takes nothing of a partition from any other. It reuses no id
//! or epoch, and keeps no leader: a lost failover may have released a holder, so every holder becomes
//! doubtful, and their logs are compared. That allows for any disk which has seen only failovers more.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_model::metadata::{Broker, Cluster, Partition, Position, Record, Replica, Witness};
use hawser_model::{LeaderEpoch, NodeId, PartitionEpoch, PartitionId};

use super::MetadataImage;
use crate::notes::Note;
use crate::rules;
use crate::witnesses::{Roster, Testimony, Witnesses};

/// Counters skip this many values, and one more for each entry that is known to be lost. The log's
/// index skips as many.
const LEAST_LEAP: u64 = 1 << 20;

#[derive(Clone)]
pub struct Salvage {
    /// Where the log began again.
    pub resumed: Position,
    /// The structural changes (see [`Witness`]) whose loss an operator has accepted.
    given_up: Vec<Position>,
    /// The end of the furthest log that any controller had reported.
    replaces: Option<Position>,
    /// The end that each had reported. Empty below feature level 5.
    reported: BTreeMap<NodeId, Position>,
}

/// The versions of the metadata that are at hand for a salvage.
pub struct Versions {
    own: MetadataImage,
    /// The one to carry on from.
    pub chosen: Arc<Cluster>,
    /// The brokers' copies that the controllers' own history does not account for.
    copies: Vec<Arc<Cluster>>,
    /// What the brokers and their disks have acted on.
    seen: Vec<Witness>,
}

impl MetadataImage {
    /// Whether what a broker has seen is a part of this history, or a salvage has allowed for it.
    pub fn accounts_for(&self, witness: Witness) -> bool {
        let was_salvaged = self.resumed().is_some_and(|it| witness.position.index < it.index);
        self.cluster.metadata_log_id() == Some(witness.metadata_log_id)
            && (self.contains(witness.position) || was_salvaged && self.has_structure_of(witness))
    }

    /// Whether a voter's log, which ends at `last`, has entries that our salvage knew nothing of, and yet
    /// outranks. Restored voters may have gone on in a term below that of another's log.
    pub fn is_salvage_overtaken_by(&self, voter: NodeId, last: Position) -> bool {
        let Some(Salvage { resumed, replaces: Some(furthest), reported, .. }) = &self.salvage
        else {
            return false;
        };
        let is_known = reported.is_empty()
            || reported.get(&voter).is_some_and(|&end| last <= end)
            || reported.values().any(|end| end.term == last.term && last <= *end)
            || self.cluster.descends_from(last);
        last < *resumed && (last > *furthest || !is_known)
    }

    /// Whether the witness has seen no structural change that we lack, unless it was given up.
    pub fn has_structure_of(&self, witness: Witness) -> bool {
        let change = witness.last_structural;
        self.cluster.metadata_log_id() == Some(witness.metadata_log_id)
            && (self.cluster.descends_from(change)
                || self.salvage.as_ref().is_some_and(|it| it.given_up.contains(&change)))
    }
}

impl Versions {
    /// Follows the controllers' `own` history, or the one that leads `from` there, to its newest copy.
    pub fn choose(
        own: MetadataImage,
        mut copies: Vec<Arc<Cluster>>,
        seen: Vec<Witness>,
        from: Option<Witness>,
    ) -> Self {
        copies.retain(|it| it.witness().is_some_and(|it| !own.accounts_for(it)));
        copies.sort_by_key(|it| it.position);
        let mut chosen = &own.cluster;
        for copy in &copies {
            let continues = (copy.descends_from(chosen.position)
                || copy.descends_from(own.cluster.position) && leaves_behind(copy, chosen))
                && from.is_none_or(|it| copy.descends_from(it.position));
            // What only the controllers have has not counted, and no broker has acted on it.
            if continues || seen.iter().all(|it| copy.descends_from(it.position)) {
                chosen = copy;
            }
        }
        Self { chosen: Arc::clone(chosen), own, copies, seen }
    }

    /// Whether a copy is of another history than the chosen version. One that only has failovers which
    /// the controllers went on without is not.
    pub fn have_diverged(&self) -> bool {
        let (own, chosen) = (self.own.cluster.position, &self.chosen);
        self.copies.iter().any(|copy| {
            let was_left_behind = chosen.descends_from(own)
                && (leaves_behind(chosen, copy)
                    || !copy.descends_from(own)
                        && copy.witness().is_some_and(|it| self.own.has_structure_of(it)));
            !chosen.descends_from(copy.position) && !was_left_behind
        })
    }

    /// The structural changes that disks have seen, and that no version has. The disks of another
    /// history may have our ids for other replicas, so none of its changes is ever given up.
    pub fn undone(&self) -> Vec<Position> {
        let lost = self.seen.iter().filter(|it| self.lacks(**it)).map(|it| it.last_structural);
        if self.have_diverged() { Vec::new() } else { lost.collect() }
    }

    /// What is undone of the other histories that are at hand, among them the one that we have `dropped`.
    pub fn describe_undone(&self, dropped: Option<&Arc<Cluster>>) -> Vec<String> {
        let all = self.copies.iter().chain([&self.own.cluster]).chain(dropped).map(Arc::as_ref);
        let has = |one: &Cluster, change: Position, other: &Cluster| {
            one.metadata_log_id() == other.metadata_log_id() && one.descends_from(change)
        };
        let given_up = all.clone().filter(|&it| {
            it.witness().is_some_and(|seen| !has(&self.chosen, seen.last_structural, it))
                && !all
                    .clone()
                    .any(|later| later.position > it.position && has(later, it.position, it))
        });
        super::undone::describe(&self.chosen, given_up)
    }

    /// Whether the witness has seen a structural change that the chosen version lacks.
    pub fn lacks(&self, witness: Witness) -> bool {
        !self.chosen.descends_from(witness.last_structural) && !self.own.has_structure_of(witness)
    }

    /// The registration of a process whose memory is not of the chosen history. Without it, the process
    /// would take itself for removed.
    fn registration(&self, broker: NodeId, said: &Testimony) -> Option<Broker> {
        let memory = said.seen.last().filter(|_| said.disks.is_none())?.position;
        self.chosen.broker(broker).filter(|_| !self.chosen.descends_from(memory))?;
        let mut versions = self.copies.iter().chain([&self.own.cluster]);
        let registered = versions.rfind(|it| it.descends_from(memory))?.broker(broker)?;
        (registered.boot == said.boot).then(|| registered.clone())
    }

    /// Whether a controller may have been active in a term that the controllers' own log lacks. Its
    /// cluster time may have been behind theirs, by which its stamps would seem older than they are.
    fn may_lack_a_term(&self, witnesses: &Witnesses) -> bool {
        let is_known = |it: Position| self.own.cluster.descends_from(Position { index: 0, ..it });
        let mut seen = self.seen.iter().map(|it| it.position).chain([self.chosen.position]);
        !seen.all(is_known)
            || witnesses.awaited(&Roster::of(&self.chosen), self.chosen.metadata_log_id()).is_some()
    }

    /// Resumes the log in a `term` that was never used, at an index beyond `furthest`. It replaces
    /// the controllers' logs as they were `reported`.
    pub fn salvaged(
        &self,
        term: u64,
        furthest: u64,
        reported: BTreeMap<NodeId, Position>,
        witnesses: &Witnesses,
    ) -> MetadataImage {
        let Self { own, chosen, copies, .. } = self;
        let lost = furthest.max(own.applied.index).saturating_sub(chosen.position.index);
        let resumed = Position { term, index: chosen.position.index + LEAST_LEAP + lost };
        let leap = u32::try_from(LEAST_LEAP + lost).expect("fewer than four billion were lost");
        let mut notes = own.notes.clone();
        let structure = |it: &Cluster| it.witness().map(|it| it.last_structural);
        if structure(chosen) != structure(&own.cluster) {
            // The other notes may name topics and brokers that are gone.
            let time = Note::Time(std::mem::take(&mut notes).steady_time());
            if own.cluster.metadata_log_id() == chosen.metadata_log_id() {
                notes.apply(&time);
            }
            notes.recover(chosen.intents());
        }
        if self.may_lack_a_term(witnesses) {
            notes.apply(&Note::Time(notes.steady_time().with_ages_begun_again()));
        }
        let is_whole = !self.have_diverged()
            && self.undone().is_empty()
            && witnesses.silent(&Roster::of(chosen), chosen.metadata_log_id()).is_empty();
        let has_kept_running = |it: &Replica| {
            let disk = chosen.broker(it.node).and_then(|broker| broker.disks.get(&it.disk));
            let said = witnesses.of(it.node).zip(disk);
            said.is_some_and(|(said, disk)| said.disk_sessions.contains(&disk.disk_session))
        };
        let doubt = |(id, old)| {
            let mut new = self.without_a_leader(id, old, leap);
            rules::doubt_holders(&mut new, is_whole.then_some(has_kept_running));
            Record::Partition(id, new)
        };
        let running = witnesses.all().filter_map(|(broker, said)| self.registration(broker, said));
        let brokers = running.map(Box::new).map(Record::Broker);
        let mut cluster = Cluster::clone(chosen);
        brokers.chain(chosen.partitions().map(doubt)).for_each(|record| cluster.apply(&record));
        cluster.carry_out_announced_starts();
        cluster.skip_ids(copies.iter().chain([&own.cluster]).map(Arc::as_ref), leap);
        cluster.reach(resumed);
        let given_up = own.salvage.iter().flat_map(|it| it.given_up.clone()).chain(self.undone());
        MetadataImage {
            cluster: Arc::new(cluster),
            notes,
            event_log: own.event_log.clone(),
            applied: resumed,
            terms: vec![resumed],
            salvage: Some(Salvage {
                resumed,
                given_up: given_up.collect(),
                replaces: reported.values().max().copied(),
                reported,
            }),
            follows_restart: true,
            ..MetadataImage::default()
        }
    }

    /// The partition without a leader, in epochs beyond those of every version.
    fn without_a_leader(&self, id: PartitionId, old: &Partition, leap: u32) -> Partition {
        let mut new = Partition { leader: None, ..old.clone() };
        for other in self.copies.iter().chain([&self.own.cluster]).filter_map(|it| it.partition(id))
        {
            (new.version, new.epoch) = (new.version.max(other.version), new.epoch.max(other.epoch));
        }
        new.version = PartitionEpoch::new(new.version.get() + leap);
        new.epoch = LeaderEpoch::new(new.epoch.get() + leap);
        new
    }
}

/// Whether the `later` version went on without the other, and lacks nothing of it but failovers.
fn leaves_behind(later: &Cluster, other: &Cluster) -> bool {
    later.position > other.position
        && other.witness().is_some_and(|it| later.descends_from(it.last_structural))
}

hawser_format::schema! {
    struct Salvage {
        0 resumed: Position, 2 given_up: Vec<Position> [optional],
        3 replaces: Option<Position> [optional],
        4 reported: BTreeMap<NodeId, Position> [since 5, ignorable],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_salvage_gives_way_to_a_voter_that_has_gone_on_in_an_earlier_term() {
        let at = |term, index| Position { term, index };
        let [salvager, restored, absent] = [1, 2, 3].map(NodeId::new);
        let reported = [(salvager, at(900, 50)), (restored, at(3, 20))];
        let mut own = MetadataImage::default();
        own.apply(at(3, 1), &[]);
        let versions = Versions::choose(own, Vec::new(), Vec::new(), None);
        let image = versions.salvaged(5000, 50, reported.into(), &Witnesses::default());

        for voter in [restored, absent] {
            assert!(!image.is_salvage_overtaken_by(voter, at(3, 20)));
            assert!(!image.is_salvage_overtaken_by(voter, Position::default()));
            assert!(image.is_salvage_overtaken_by(voter, at(400, 21)));
        }
    }
}
