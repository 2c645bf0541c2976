//! Which transactions a restore leaves in doubt, in clusters that were lost amid their uploads.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_model::metadata::{Loss, ManifestName, Source, TopicFolder};
use hawser_model::*;
use hawser_protocol::batch::{Batch, Builder, Outcome, Stamp, Submitted};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::*;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::rig::{FOLDER, Rig, SMALL};

/// Two topics have two each.
const PARTITIONS: usize = 4;
const END: Timestamp = Timestamp::new(i64::MAX / 2);

struct Transaction {
    producer: ProducerId,
    serial: TransactionSerial,
    /// Each of its partitions, with the offsets from its batch to just beyond its marker.
    parts: Vec<(usize, Range<Offset>)>,
}

/// The last partition is idle.
struct Lost {
    rig: Rig,
    logs: [Vec<Batch>; PARTITIONS],
    manifests: [Option<ManifestName>; PARTITIONS],
    transactions: Vec<Transaction>,
    /// When each batch was truly appended. `None` for the objects of a feature level without notes.
    times: Option<[Vec<Timestamp>; PARTITIONS]>,
}

fn folder_of(place: usize) -> TopicFolder {
    TopicFolder { topic: TopicId::new(place as u32 / 2), ..FOLDER }
}

impl Lost {
    /// Three producers have up to one transaction open each. A step takes up to a second.
    fn after_writes(seed: u64) -> Self {
        Self { times: None, ..Self::after_writes_with(seed, 1000, 0..0) }
    }

    /// During the steps of the `outage`, stamps are far too late.
    fn after_writes_with(seed: u64, longest_step_ms: i64, outage: Range<usize>) -> Self {
        let mut times = <[Vec<Timestamp>; PARTITIONS]>::default();
        let (mut rig, mut logs) = (Rig::new(seed, SMALL), <[Vec<Batch>; PARTITIONS]>::default());
        let (mut transactions, mut now, epoch) =
            (Vec::<Transaction>::new(), 0, ProducerEpoch::new(0));
        let mut open = [(); 3].map(|()| (TransactionSerial::default(), Vec::new(), 0));
        let mut steps = 0..200;
        while steps.next().is_some() || open.iter().any(|it| !it.1.is_empty()) {
            now += rig.random.random_range(1..longest_step_ms);
            let (number, time) = (rig.random.random_range(0..3), Timestamp::new(now));
            let id = ProducerId::issued_by(ProducerRange::new(1), 0, number as u32);
            let mut append = |place: usize, batch: Submitted| {
                let at = Offset::new(logs[place].len() as u64);
                let late_ms = if outage.contains(&steps.start) { 100 * longest_step_ms } else { 0 };
                logs[place].push(batch.place(
                    at,
                    LeaderEpoch::new(0),
                    Timestamp::new(now + late_ms),
                ));
                times[place].push(time);
                at
            };
            let (serial, unmarked, index) = &mut open[number];
            if let Some((place, first)) = unmarked.pop() {
                let marker =
                    append(place, Submitted::marker(id, epoch, Outcome::Commit, *serial, time));
                transactions[*index].parts.push((place, first..marker + 1));
            } else if !steps.is_empty() {
                (*serial, *index) = (serial.next(), transactions.len());
                transactions.push(Transaction { producer: id, serial: *serial, parts: Vec::new() });
                let count = rig.random.random_range(1..PARTITIONS);
                for place in (0..PARTITIONS - 1).choose_multiple(&mut rig.random, count) {
                    let batch = Builder::new().transactional(Stamp { id, epoch, sequence: None });
                    unmarked.push((place, append(place, batch.record(time, None, None).finish())));
                }
            }
        }
        Self { rig, logs, manifests: [None; PARTITIONS], transactions, times: Some(times) }
    }

    fn upload(&mut self, place: usize, end: usize) {
        let committed = LogPosition {
            epoch: LeaderEpoch::new(0),
            end: Offset::new(self.logs[place].len() as u64),
        };
        for batches in self.logs[place][..end].chunks(5) {
            let range = batches[0].header.base..batches[batches.len() - 1].header.end();
            let chunks = vec![Chunk { range: range.clone(), batches: batches.to_vec() }];
            let object = Some(NewObject { range, chunks, aborted: Vec::new(), committed });
            let (folder, partition, base) =
                (folder_of(place), place as u32 % 2, self.manifests[place]);
            let times = self.times.iter().flat_map(|it| &it[place]);
            let notes = (0..)
                .zip(times)
                .map(|(end, it)| Note { end: Offset::new(end), at: Timestamp::new(it.get() - 1) });
            let write = Write {
                folder,
                partition,
                base,
                object,
                notes: notes.collect(),
                ..self.rig.draft(0)
            };
            let Ok(Reply::Written(it)) = self.rig.run(Command::Write(write.into())) else {
                panic!()
            };
            self.manifests[place] = Some(it.manifest);
        }
    }

    fn upload_all(&mut self) {
        (0..PARTITIONS).for_each(|it| self.upload(it, self.logs[it].len()));
    }

    fn end(&self, place: usize) -> Offset {
        self.manifests[place].map_or(Offset::ZERO, |it| it.end)
    }

    /// Each partition is vouched for until its first batch that is not uploaded.
    fn vouch(&mut self, torn: Vec<(ProducerId, TransactionSerial)>) {
        for place in 0..PARTITIONS {
            let (uploaded_end, log) = (self.end(place), &self.logs[place]);
            let is_open = |it: &Transaction| {
                it.parts.iter().any(|(of, it)| {
                    *of == place && it.start < uploaded_end && uploaded_end < it.end
                })
            };
            let next = log.get(uploaded_end.get() as usize);
            let at =
                next.map_or(END, |it| it.header.appended_at - std::time::Duration::from_millis(1));
            let horizon =
                Horizon { folder: folder_of(place), partition: place as u32 % 2, uploaded_end, at };
            if !self.transactions.iter().any(is_open) {
                let horizons = Horizons { partitions: vec![horizon], torn: torn.clone() };
                self.rig.restart();
                self.rig
                    .run(Command::Vouch { broker: NodeId::new(place as u32), horizons })
                    .unwrap();
            }
        }
    }

    /// The places in `transactions`, each with a partition in which it is in doubt.
    fn in_doubt(&mut self, losses: &[Loss]) -> BTreeSet<(usize, usize)> {
        self.in_doubt_if(losses, false)
    }

    /// The first topic has the `losses`. If the second `was_restored` before, it is searched only for those.
    fn in_doubt_if(&mut self, losses: &[Loss], was_restored: bool) -> BTreeSet<(usize, usize)> {
        let mut found = BTreeSet::new();
        for first in [0, 2] {
            let planned = if first > 0 && was_restored { 0 } else { 2 };
            let histories =
                (0..).zip(self.manifests[first..first + planned].iter().copied()).collect();
            let given_up = losses.iter().map(|it| (folder_of(0), it.clone())).collect();
            let losses = if first == 0 { losses.to_vec() } else { Vec::new() };
            let (plan, folder) =
                (Source { histories, losses, ..Source::default() }.into(), folder_of(first));
            let reply = self.rig.run(Command::Doubts { folder, plan, is_forked: false, given_up });
            let Ok(Reply::Doubts(doubts)) = reply else { panic!("{reply:?}") };
            for (number, it) in self.transactions.iter().enumerate() {
                let producer = it.producer.copied_from(&topic_folder(folder));
                for (place, offsets) in it.parts.iter().filter(|it| it.0 / 2 == first / 2) {
                    let mut listed = doubts
                        .get(&(*place as u32 % 2))
                        .into_iter()
                        .flat_map(|it| &it.transactions);
                    if listed.any(|it| it.0 == producer && it.1.contains(&offsets.start)) {
                        found.insert((number, *place));
                    }
                }
            }
        }
        found
    }
}

#[test]
fn a_transaction_is_in_doubt_in_all_its_uploaded_parts_or_is_whole_and_in_none() {
    let mut torn = 0;
    for seed in 0..200 {
        let mut lost = Lost::after_writes(seed);
        for place in 0..PARTITIONS - 1 {
            let end = lost.logs[place].len() - lost.rig.random.random_range(0..15);
            lost.upload(place, end);
        }
        // Without horizons, these are the objects of feature level 5.
        let is_vouched = seed % 4 > 0;
        if is_vouched {
            lost.vouch(Vec::new());
        }

        let in_doubt = lost.in_doubt(&[]);

        for (number, Transaction { parts, .. }) in lost.transactions.iter().enumerate() {
            let uploaded = parts.iter().filter(|(place, it)| it.start < lost.end(*place));
            let verdicts =
                BTreeSet::from_iter(uploaded.map(|it| in_doubt.contains(&(number, it.0))));
            let is_whole = parts.iter().all(|(place, it)| it.end <= lost.end(*place));
            torn += usize::from(!is_whole && !verdicts.is_empty());
            assert!(
                is_whole || !verdicts.contains(&false),
                "seed {seed} shows a part of {parts:?}"
            );
            assert!(verdicts.len() < 2 || !is_vouched, "seed {seed} has two verdicts on {parts:?}");
        }
        assert!(
            !is_vouched || !in_doubt.iter().any(|it| it.0 < 5),
            "seed {seed} doubts the oldest"
        );
    }
    assert!(torn > 200, "only {torn} were torn");
}

#[test]
fn that_holds_after_an_outage_of_the_controllers_and_however_far_apart_its_markers_are() {
    let (mut torn, mut shown) = (0, 0);
    for seed in 0..200 {
        let outage = if seed % 2 == 0 { 150..170 } else { 0..0 };
        let mut lost = Lost::after_writes_with(seed, 60_000, outage.clone());
        for place in 0..PARTITIONS - 1 {
            let end = lost.logs[place].len() - lost.rig.random.random_range(0..20);
            lost.upload(place, end);
        }
        let idle =
            Horizon { folder: folder_of(3), partition: 1, uploaded_end: Offset::ZERO, at: END };
        let horizons = Horizons { partitions: vec![idle], torn: Vec::new() };
        lost.rig.run(Command::Vouch { broker: NodeId::new(1), horizons }).unwrap();

        let in_doubt = lost.in_doubt(&[]);

        for (number, Transaction { parts, .. }) in lost.transactions.iter().enumerate() {
            let uploaded = parts.iter().filter(|(place, it)| it.start < lost.end(*place));
            let verdicts =
                BTreeSet::from_iter(uploaded.map(|it| in_doubt.contains(&(number, it.0))));
            let is_whole = parts.iter().all(|(place, it)| it.end <= lost.end(*place));
            torn += usize::from(!is_whole && !verdicts.is_empty());
            shown += usize::from(verdicts.contains(&false));
            assert!(
                is_whole || !verdicts.contains(&false),
                "seed {seed} shows a part of {parts:?}"
            );
            assert!(verdicts.len() < 2, "seed {seed} has two verdicts on {parts:?}");
        }
    }
    assert!(torn > 200 && shown > 200 * 35, "{torn} were torn, and {shown} shown");
}

#[test]
fn a_topic_that_has_no_object_yet_may_have_a_part_of_any_transaction() {
    let mut lost = Lost::after_writes_with(1, 1000, 0..0);
    (0..2).for_each(|it| lost.upload(it, lost.logs[it].len()));
    lost.vouch(Vec::new());
    let unstored =
        Horizon { folder: folder_of(2), partition: 0, uploaded_end: Offset::MAX, at: END };
    let horizons = Horizons { partitions: vec![unstored], torn: Vec::new() };
    lost.rig.run(Command::Vouch { broker: NodeId::new(9), horizons }).unwrap();

    let in_doubt = lost.in_doubt(&[]);

    for (number, Transaction { parts, .. }) in lost.transactions.iter().enumerate() {
        let is_torn = parts.iter().any(|it| it.0 == 2);
        assert!(
            !is_torn || parts.iter().all(|it| it.0 == 2 || in_doubt.contains(&(number, it.0))),
            "{parts:?}"
        );
    }
}

#[test]
fn a_topic_that_became_tiered_with_records_counts_only_from_its_first_object() {
    let mut lost = Lost::after_writes(1);
    lost.upload_all();
    lost.vouch(Vec::new());
    let unstored =
        Horizon { folder: folder_of(PARTITIONS), partition: 0, uploaded_end: Offset::MAX, at: END };
    let horizons = Horizons { partitions: vec![unstored], torn: Vec::new() };

    lost.rig.run(Command::Vouch { broker: NodeId::new(9), horizons }).unwrap();

    assert_eq!(lost.in_doubt(&[]), [].into());
}

#[test]
fn an_idle_partition_leaves_nothing_in_doubt_once_it_is_vouched_for() {
    let mut lost = Lost::after_writes(1);
    lost.upload_all();
    assert!(lost.in_doubt(&[]).len() > 50);

    lost.vouch(Vec::new());

    assert_eq!(lost.in_doubt(&[]), [].into());
}

#[test]
fn a_transaction_that_its_cluster_hides_is_in_doubt_and_no_other() {
    let mut lost = Lost::after_writes(2);
    lost.upload_all();
    let Transaction { producer, serial, ref parts } = lost.transactions[10];
    let own = BTreeSet::from_iter(parts.iter().map(|it| (10, it.0)));

    lost.vouch(vec![(producer, serial)]);

    assert_eq!(lost.in_doubt(&[]), own);
}

#[test]
fn a_transaction_that_a_damaged_object_tears_is_in_doubt_in_the_other_partitions_of_every_topic() {
    let mut torn = 0;
    for seed in 0..100 {
        let mut lost = if seed < 50 {
            Lost::after_writes(seed)
        } else {
            Lost::after_writes_with(seed, 1000, 0..0)
        };
        lost.upload_all();
        lost.vouch(Vec::new());
        let key = format!("{}0/{:020}-", topic_folder(folder_of(0)), 25);
        lost.rig.store.objects.retain(|it, _| !it.starts_with(&key) || it.ends_with(".head"));
        let (manifest, at) = (lost.manifests[0].unwrap(), Offset::new(20));
        let Ok(Reply::Loss(Some(loss))) = lost.rig.run(Command::Loss { manifest, at }) else {
            panic!()
        };

        let in_doubt = lost.in_doubt_if(std::slice::from_ref(&loss), seed % 2 == 0);

        for (number, Transaction { parts, .. }) in lost.transactions.iter().enumerate() {
            let is_hit = |(place, it): &(usize, Range<Offset>)| {
                *place == 0 && it.start < loss.offsets.end && at < it.end
            };
            for (other, _) in parts.iter().filter(|it| it.0 > 0 && parts.iter().any(is_hit)) {
                assert!(
                    in_doubt.contains(&(number, *other)),
                    "seed {seed} shows a part of {parts:?}"
                );
                torn += 1;
            }
        }
    }
    assert!(torn > 200, "only {torn} were torn");
}

#[test]
fn a_broker_keeps_one_object_of_horizons_through_restarts_and_a_damaged_one_proves_nothing() {
    let mut lost = Lost::after_writes(3);
    lost.upload_all();
    let others = lost.rig.store.objects.len();
    for place in 0..PARTITIONS {
        let at = END + std::time::Duration::from_secs(place as u64);
        let horizon = Horizon {
            folder: folder_of(place),
            partition: place as u32 % 2,
            uploaded_end: lost.end(place),
            at,
        };
        let horizons = Horizons { partitions: vec![horizon], torn: Vec::new() };
        lost.rig.run(Command::Vouch { broker: NodeId::new(1), horizons }).unwrap();
        if place == 1 {
            lost.rig.restart();
        }
    }
    assert_eq!((lost.rig.store.objects.len(), lost.in_doubt(&[]).len()), (others + 1, 0));

    let (_, bytes) =
        lost.rig.store.objects.iter_mut().find(|it| it.0.ends_with(".horizons")).unwrap();
    *bytes = [&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat().into();

    assert!(!lost.in_doubt(&[]).is_empty());
}

/// See `journal/bugs/restore-doubts-all-during-a-first-upload.md`.
#[test]
#[should_panic(expected = "whole transactions are in doubt")]
fn a_topic_whose_first_upload_is_under_way_puts_no_transaction_of_other_topics_in_doubt() {
    let mut lost = Lost::after_writes(1);
    (0..2).for_each(|it| lost.upload(it, lost.logs[it].len()));
    lost.upload(2, 5);
    lost.vouch(Vec::new());

    let mut in_doubt = lost.in_doubt(&[]);

    in_doubt.retain(|it| lost.transactions[it.0].parts.iter().all(|part| part.0 < 2));
    assert!(in_doubt.is_empty(), "{} parts of whole transactions are in doubt", in_doubt.len());
}
