//! Chooses the metadata to salvage, among the controllers' own and the versions that brokers have
//! kept. These may lie on different branches (see [`Cluster::descends_from`]).
//!
//! # Invariant
//!
//! One version replaces another only if it includes that one's last structural change. What the
//! other had beyond that was failovers, and the result allows for those: it reuses none of their
//! ids and epochs, keeps their skips, and trusts no replica that they may have left behind. No leader is
//! kept: a lost decision may have released a holder, so every holder becomes doubtful and their logs are
//! compared.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_model::metadata::{
    Broker, Cluster, DiskState, EVIDENCE_LEVEL, OffsetSkip, Partition, Position, Record,
    ReplicaState, Witness, count_brokers,
};
use hawser_model::{LeaderEpoch, NodeId, Nonce, PartitionEpoch, PartitionId};

use super::MetadataImage;
use super::salvage::{Salvage, last_structural};
use crate::notes::Note;

/// Counters skip this many values, and one more for each entry that is known to be lost. The log's
/// index skips as many, so a second salvage from the same old state skips past the first.
const LEAST_LEAP: u64 = 1 << 20;

/// What one broker has said of the metadata that it has acted on.
#[derive(Clone, Debug)]
pub struct Testimony {
    pub boot: Nonce,
    /// Of its memory, and of each disk that is not attached yet.
    pub seen: Vec<Witness>,
    /// The versions of the metadata that it would send if it were asked.
    pub offered: Vec<Witness>,
}

pub struct Branches {
    /// The controllers' own.
    pub own: MetadataImage,
    /// The version to carry on from.
    pub chosen: Arc<Cluster>,
    pub others: Vec<Arc<Cluster>>,
    pub testimonies: BTreeMap<NodeId, Testimony>,
}

impl Branches {
    pub fn choose(
        own: MetadataImage,
        mut recalled: Vec<Arc<Cluster>>,
        testimonies: BTreeMap<NodeId, Testimony>,
    ) -> Self {
        recalled.retain(|it| it.witness().is_some_and(|seen| !own.accounts_for(seen)));
        recalled.sort_by_key(|it| it.position);
        let (mut chosen, mut needed, mut others) =
            (own.cluster.clone(), own.last_decided(), vec![]);
        for mut version in recalled {
            if version.descends_from(needed) {
                needed = last_structural(&version);
                std::mem::swap(&mut chosen, &mut version);
            }
            others.push(version);
        }
        Self { own, chosen, others, testimonies }
    }

    /// Whether the chosen version has every structural change that this witness has seen, or the
    /// controllers had given them up before.
    pub fn keeps(&self, seen: Witness) -> bool {
        let is_own = Arc::ptr_eq(&self.chosen, &self.own.cluster);
        self.own.has_settled(seen.last_structural)
            || (!is_own && self.chosen.descends_from(seen.last_structural))
    }

    /// Whether another version has structural changes that the chosen one lacks. It lacks some of
    /// the chosen one's too, or it would have been chosen.
    pub fn have_diverged(&self) -> bool {
        self.others.iter().filter_map(|it| it.witness()).any(|seen| !self.keeps(seen))
    }

    /// Resumes the log in a `term` that was never used, at an index beyond all that has been `seen`.
    pub fn salvaged(&self, seen: &[Witness], term: u64) -> MetadataImage {
        let Self { own, chosen, others, .. } = self;
        let furthest = seen.iter().map(|it| it.position.index).fold(own.applied.index, u64::max);
        let leap = LEAST_LEAP + furthest.saturating_sub(chosen.position.index);
        let resumed = Position { term, index: chosen.position.index + leap };
        let is_own = Arc::ptr_eq(chosen, &own.cluster);
        let kept = if is_own { own.last_decided() } else { last_structural(chosen) };
        let given_up = seen.iter().filter(|&&it| !self.keeps(it)).map(|it| it.last_structural);
        // The disks of a branch that has diverged may have our ids for other replicas, and our
        // epochs for other records. They are never accounted for.
        let last_structural =
            if self.have_diverged() { resumed } else { given_up.fold(kept, Position::max) };

        let mut notes = own.notes.clone();
        if kept != own.last_decided() {
            // The other notes may name topics and brokers that are gone.
            let time = Note::Time(std::mem::take(&mut notes).steady_time());
            notes.apply(&time);
        }
        let leap = u32::try_from(leap).expect("fewer than four billion entries were lost");
        let doubt = |(id, partition)| Record::Partition(id, self.doubted(id, partition, leap));
        let brokers = self.registrations().into_iter().map(Box::new).map(Record::Broker);
        let mut cluster = Arc::unwrap_or_clone(chosen.clone());
        brokers.chain(chosen.partitions().map(doubt)).for_each(|record| cluster.apply(&record));
        cluster.skip_ids(others.iter().map(Arc::as_ref), leap);
        cluster.reach(resumed);
        let earlier = if cluster.keeps_history() { own.salvages() } else { Vec::new() };
        MetadataImage {
            cluster: Arc::new(cluster),
            notes,
            event_log: own.event_log.clone(),
            applied: resumed,
            terms: vec![resumed],
            salvage: Some(Salvage { resumed, last_structural, earlier }),
            ..MetadataImage::default()
        }
    }

    /// The partition without a leader, in epochs beyond those of every branch.
    fn doubted(&self, id: PartitionId, old: &Partition, leap: u32) -> Partition {
        let mut new = Partition { leader: None, ..old.clone() };
        for (other, theirs) in self.others.iter().filter_map(|it| Some((it, it.partition(id)?))) {
            (new.version, new.epoch) =
                (new.version.max(theirs.version), new.epoch.max(theirs.epoch));
            if self.chosen.feature_level() >= EVIDENCE_LEVEL
                && !self.chosen.descends_from(other.position)
            {
                add_skips(&mut new.skips, theirs);
            }
            if self.may_have_committed(other, theirs) {
                let is_holder = |id| theirs.replica(id).is_some_and(|it| it.state.is_holder());
                let left_behind = new.replicas.iter_mut().filter(|it| !is_holder(it.id));
                left_behind.for_each(|replica| replica.state = ReplicaState::Behind);
            }
        }
        // A lost decision may have released the holders that gave these.
        new.evidence.commit_bounds.clear();
        new.version = PartitionEpoch::new(new.version.get() + leap);
        new.epoch = LeaderEpoch::new(new.epoch.get() + leap);
        let holders = new.replicas.iter_mut().filter(|replica| replica.state.is_holder());
        holders.for_each(|replica| replica.state = ReplicaState::Doubtful);
        new
    }

    /// The running brokers whose registration or disk sessions only another branch has. They would
    /// take themselves for removed.
    fn registrations(&self) -> Vec<Broker> {
        let of_branch = |other: &Cluster, known: &Broker| {
            let (theirs, said) = (other.broker(known.id)?, self.testimonies.get(&known.id)?);
            let is_there = known.boot != said.boot || self.has_followed(known.id, other);
            let mut broker = (theirs.boot == said.boot && is_there).then(|| theirs.clone())?;
            for (&id, disk) in known.disks.iter().filter(|it| !theirs.disks.contains_key(it.0)) {
                broker.disks.entry(id).or_insert_with(|| disk.clone()).state = DiskState::Absent;
            }
            // The other branch may have a higher feature level. The process knows its own range.
            broker.chosen_range.take_if(|_| !self.chosen.keeps_history());
            Some(broker)
        };
        let find = |known| self.others.iter().rev().find_map(|other| of_branch(other, known));
        self.chosen.brokers().filter_map(find).collect()
    }

    /// Whether enough of a partition's holders have followed `other` to commit records there.
    fn may_have_committed(&self, other: &Cluster, partition: &Partition) -> bool {
        let holders = partition.replicas.iter().filter(|it| it.state.is_holder());
        let has_served = |node| {
            self.has_followed(node, other)
                && !self.was_refused_whole(node, other)
                && !self.has_come_without_disks(node, other)
        };
        count_brokers(holders.filter(|it| has_served(it.node))) >= usize::from(partition.min_isr)
    }

    /// Whether every disk of a broker has seen a change that `other` lacks, and so was never attached
    /// there. Only the broker's memory has then followed `other`.
    fn was_refused_whole(&self, broker: NodeId, other: &Cluster) -> bool {
        let Some(said) = self.testimonies.get(&broker) else { return false };
        let refused =
            said.seen.iter().filter(|it| !other.descends_from(it.last_structural)).count();
        let disks = other.broker(broker).into_iter().flat_map(|it| it.disks.values());
        let mut disks = disks.filter(|disk| disk.state != DiskState::Replaced);
        refused >= disks.clone().count().max(said.seen.len().saturating_sub(1)).max(1)
            && disks.all(|disk| !disk.state.is_in_use())
    }

    /// Whether only the running process of a broker has followed `other`, and has had no disk attached
    /// there. That is so if both branches last attached each disk in the same session, and so before they
    /// parted, and one disk shows that the process of those sessions went on along the chosen branch. Only
    /// a salvage, which is a structural change, could have led that process to `other` as well.
    fn has_come_without_disks(&self, broker: NodeId, other: &Cluster) -> bool {
        let chosen = &self.chosen;
        let (Some(ours), Some(theirs), Some(said)) =
            (chosen.broker(broker), other.broker(broker), self.testimonies.get(&broker))
        else {
            return false;
        };
        let sessions = |broker: &Broker| {
            Vec::from_iter(
                broker.disks.iter().map(|(&id, it)| (id, it.broker_epoch, it.disk_session)),
            )
        };
        let count_only_in = |one: &Cluster, another: &Cluster| {
            let seen = said.seen.iter().map(|it| it.position);
            seen.filter(|&it| one.descends_from(it) && !another.descends_from(it)).count()
        };
        chosen.keeps_history()
            && other.keeps_history()
            && chosen.descends_from(last_structural(other))
            && (said.boot == theirs.boot && said.boot != ours.boot)
            && sessions(ours) == sessions(theirs)
            && theirs.disks.values().all(|disk| disk.broker_epoch < theirs.broker_epoch)
            && count_only_in(chosen, other) > 0
            && count_only_in(other, chosen) == 1
    }

    /// Whether a broker has acted on a part of `other` that the chosen version lacks.
    fn has_followed(&self, broker: NodeId, other: &Cluster) -> bool {
        let mut seen = self.testimonies.get(&broker).into_iter().flat_map(|it| &it.seen);
        seen.any(|it| other.descends_from(it.position) && !self.chosen.descends_from(it.position))
    }
}

/// Adds the skips of another branch, whose replicas may have them in their logs. Each passed over what the
/// branches without it have committed. An operator who accepted one did not know of the others' records.
/// One that their log start offset has passed still tells which offsets they have used.
fn add_skips(skips: &mut Vec<OffsetSkip>, theirs: &Partition) {
    let key = |it: &OffsetSkip| (it.to, it.epoch, it.from);
    for &(mut added) in &theirs.skips {
        let Err(place) = skips.binary_search_by_key(&key(&added), key) else { continue };
        for known in skips.iter_mut().filter(|it| theirs.skips.iter().all(|s| key(s) != key(it))) {
            if known.from.end < added.to && added.from.end < known.to {
                (known.is_written_off, added.is_written_off) = (false, false);
            }
        }
        skips.insert(place, added);
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Address, BrokerState, Disk, Replica};
    use hawser_model::{
        BrokerEpoch, DiskId, FeatureLevel, FeatureLevels, MetadataLogId, ProducerRange, ReplicaId,
        TopicId,
    };

    use super::*;
    use crate::image::Decisions;

    const SCANS: PartitionId = PartitionId { topic: TopicId::new(1), index: 0 };

    fn scans(epoch: u32, states: [ReplicaState; 3]) -> Record {
        let replica = |(node, state): (u32, _)| {
            let id = ReplicaId::new(node.into());
            Replica { id, node: NodeId::new(node), disk: DiskId::new(1), state }
        };
        let partition = Partition {
            version: PartitionEpoch::new(epoch),
            epoch: LeaderEpoch::new(epoch),
            leader: None,
            replicas: (1..).zip(states).map(replica).collect(),
            min_isr: 2,
            known_committed: Default::default(),
            start: Default::default(),
            written_off: None,
            moving: None,
            evidence: Default::default(),
            skips: Vec::new(),
            leader_gaps: Default::default(),
        };
        Record::Partition(SCANS, partition)
    }

    fn topic(id: u32, name: &str) -> Record {
        Record::Topic { id: TopicId::new(id), name: name.into(), settings: Box::default() }
    }

    /// A registration of broker 3. Only the one in epoch 2 is of the process that testifies.
    fn broker(epoch: u32, chosen_range: Option<ProducerRange>) -> Record {
        let address = Address { host: "localhost".into(), port: 9092 };
        Record::Broker(Box::new(Broker {
            id: NodeId::new(3),
            broker_epoch: BrokerEpoch::new(epoch),
            boot: if epoch == 2 { Nonce::default() } else { Nonce::new(1) },
            chosen_range,
            state: BrokerState::Live,
            rack: None,
            kafka: address.clone(),
            peer: address,
            disks: BTreeMap::new(),
            feature_levels: FeatureLevels::SUPPORTED,
        }))
    }

    /// A common beginning in term 1, and then one entry in `term`.
    fn branch(term: u64, record: Record) -> MetadataImage {
        let beginning = vec![
            Record::Genesis(MetadataLogId::new(7)),
            Record::FeatureLevel(FeatureLevel::NEWEST),
            topic(1, "scans"),
            scans(1, [ReplicaState::Eligible; 3]),
        ];
        image_of([(1, beginning), (term, vec![record])])
    }

    fn image_of(entries: [(u64, Vec<Record>); 2]) -> MetadataImage {
        let mut image = MetadataImage::default();
        for (index, (term, records)) in (1..).zip(entries) {
            let data = Decisions { records, ..Decisions::default() }.encode(FeatureLevel::NEWEST);
            image.apply(Position { term, index }, &data);
        }
        image
    }

    /// Brokers 1 and 2 have followed `own`, and broker 3 `theirs`.
    fn salvage(own: MetadataImage, theirs: &MetadataImage) -> (MetadataImage, [Witness; 2]) {
        let seen = [&own, theirs].map(|it| it.cluster.witness().unwrap());
        let said = |seen| Testimony { boot: Nonce::default(), seen: vec![seen], offered: vec![] };
        let testimonies = (1..).map(NodeId::new).zip([seen[0], seen[0], seen[1]].map(said));
        let branches = Branches::choose(own, vec![theirs.cluster.clone()], testimonies.collect());
        (branches.salvaged(&seen, 1000), seen)
    }

    #[test]
    fn a_branch_of_failovers_gives_way_but_a_replica_that_it_left_behind_is_no_holder() {
        use ReplicaState::{Behind, Doubtful, Eligible};
        let own = branch(50, scans(9, [Eligible, Eligible, Behind]));

        let (image, seen) = salvage(own, &branch(1, topic(2, "billing")));

        let scans = image.cluster.partition(SCANS).unwrap();
        assert!(scans.replicas.iter().map(|it| it.state).eq([Doubtful, Doubtful, Behind]));
        assert!(u64::from(scans.epoch.get()) >= 9 + LEAST_LEAP);
        assert!(image.cluster.topic_named("billing").is_some());
        assert_eq!(seen.map(|it| image.accounts_for(it)), [true, true]);
    }

    #[test]
    fn a_branch_that_refused_its_holders_disks_has_left_no_replica_behind() {
        use ReplicaState::{Behind, Doubtful, Eligible};
        let own = branch(50, scans(9, [Eligible, Eligible, Behind]));
        let theirs = branch(1, topic(2, "billing"));
        let [memory, disk] = [&own, &theirs].map(|it| it.cluster.witness().unwrap());
        let said = Testimony { boot: Nonce::default(), seen: vec![disk, memory], offered: vec![] };
        let testimonies = (1..=3).map(|id| (NodeId::new(id), said.clone())).collect();

        let image = Branches::choose(own, vec![theirs.cluster], testimonies)
            .salvaged(&[memory, disk], 1000);

        let replicas = &image.cluster.partition(SCANS).unwrap().replicas;
        assert!(replicas.iter().all(|it| it.state == Doubtful));
    }

    /// Broker 3 has two disks. Each was last attached in broker epoch 1, or else as `second_epoch` says.
    fn broker_with_disks(epoch: u32, second_epoch: u32) -> Record {
        let Record::Broker(mut broker) = broker(epoch, None) else { unreachable!() };
        for (id, attached) in [(1, 1), (2, second_epoch)] {
            let disk = Disk {
                path: format!("/disk-{id}"),
                state: DiskState::Absent,
                broker_epoch: BrokerEpoch::new(attached),
                disk_session: Nonce::new(attached.into()),
            };
            broker.disks.insert(DiskId::new(id), disk);
        }
        Record::Broker(broker)
    }

    #[test]
    fn one_disk_speaks_for_the_others_only_of_a_process_that_never_changed_branches() {
        let branch = |term, records| {
            let level = Record::FeatureLevel(FeatureLevel::NEWEST);
            let beginning =
                vec![Record::Genesis(MetadataLogId::new(7)), level, broker_with_disks(1, 1)];
            image_of([(1, beginning), (term, records)])
        };
        let has_come_without_disks = |lost, restored, second_disk_has_followed: bool| {
            let (chosen, own) = (branch(1, lost).cluster, branch(50, restored));
            let [disk, memory] = [&chosen, &own.cluster].map(|it| it.witness().unwrap());
            let mut seen = vec![disk, memory];
            seen.extend(second_disk_has_followed.then_some(memory));
            let said = Testimony { boot: Nonce::default(), seen, offered: vec![] };
            let (broker, other) = (NodeId::new(3), own.cluster.clone());
            let branches =
                Branches { own, chosen, others: vec![], testimonies: [(broker, said)].into() };
            branches.has_come_without_disks(broker, &other)
        };
        let (billing, registered) = (|| topic(1, "billing"), || broker_with_disks(2, 1));

        assert!(has_come_without_disks(vec![billing()], vec![registered()], false));
        assert!(!has_come_without_disks(vec![billing()], vec![registered()], true));
        assert!(!has_come_without_disks(vec![billing()], vec![broker_with_disks(2, 2)], false));
        let restarted = broker_with_disks(3, 3);
        assert!(!has_come_without_disks(vec![billing(), restarted], vec![registered()], false));
        let audit = topic(1, "audit");
        assert!(!has_come_without_disks(vec![billing()], vec![registered(), audit], false));
    }

    #[test]
    fn a_branch_that_gave_our_id_to_another_topic_is_never_accounted_for_and_halts_nothing() {
        for their_term in [1, 90] {
            let theirs = branch(their_term, topic(2, "billing"));

            let (image, seen) = salvage(branch(50, topic(2, "audit")), &theirs);

            assert!(image.cluster.topic_named("audit").is_some());
            assert_eq!(seen.map(|it| image.accounts_for(it)), [true, false]);
            assert!(!image.may_reconcile(seen[1]));
        }
    }

    #[test]
    fn a_branch_of_level_2_takes_nothing_of_level_3_from_one_that_has_diverged() {
        let level = |it| Record::FeatureLevel(FeatureLevel::new(it));
        let branch = |term, records: Vec<Record>| {
            let beginning = vec![Record::Genesis(MetadataLogId::new(7)), level(2), broker(1, None)];
            image_of([(1, beginning), (term, records)])
        };
        let own = branch(50, vec![topic(1, "audit")]);
        let theirs = branch(1, vec![level(3), broker(2, Some(ProducerRange::new(500)))]);

        let (image, _) = salvage(own, &theirs);

        assert!(MetadataImage::restore(&image.snapshot()).cluster.topic_named("audit").is_some());
    }
}
