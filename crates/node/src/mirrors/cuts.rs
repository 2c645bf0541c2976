//! Keeps the [cuts](hawser_mirror::rounds) in the metadata, and searches the logs around them for a forced promotion.
//!
//! # Invariant
//!
//! A cut is recorded only once the copies' leaders have committed all that it counts on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use hawser_mirror::calls::{Answer, Call, Led};
use hawser_mirror::endings::{Endings, Search};
use hawser_mirror::rounds::Round;
use hawser_mirror::survey::SurveyedTopic;
use hawser_mirror::topics::{self, Selector};
use hawser_model::metadata::{Cluster, Cut, HaltCause, Origin, SourceTopicId};
use hawser_model::{Offset, PartitionId, Timestamp};
use hawser_protocol::peer::admin::MirrorChange;

use super::topics::repeat;
use super::worker::{Worker, now};
use super::{Home, confirmed};
use crate::client::Remote;

/// A broker that dies with the source takes so much of the newest cuts along. A wide mirror records them less often.
const RECORD_EVERY: Duration = Duration::from_secs(30);
const RECORD_EVERY_PER_PARTITION: Duration = Duration::from_millis(1);
const SEARCHED_AT_ONCE: usize = 256;
/// A log that cannot be read, or does not commit its last batches, is given up after this long.
const PATIENCE: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

type Cuts = BTreeMap<SourceTopicId, Vec<Cut>>;

pub fn follow(worker: &Arc<Worker>, mut source: Remote, selector: Selector) {
    let (name, mut recorded_at) = (&worker.mirror.name, None::<Instant>);
    repeat(worker, "recording how far transactions are whole", |cluster| {
        if topics::steward(cluster) != Some(worker.home.id)
            || cluster.feature_level() < Origin::DOUBTS_FROM
        {
            return Ok(());
        }
        // Other threads report a source that does not answer.
        let began = now();
        let has_answered = source.catalog(None).is_ok_and(|mut catalog| {
            catalog.retain(|topic, it| selector.covers((cluster, name), topic, it));
            add_round(worker, cluster, began, &source.ends(&catalog))
        });
        let Some(cuts) = unrecorded(worker, cluster) else { return Ok(()) };
        let partitions = topics::copies(cluster, name).map(|it| it.0.partitions.len() as u32).sum();
        let pause = RECORD_EVERY.max(RECORD_EVERY_PER_PARTITION * partitions);
        let has_none = topics::copies(cluster, name).all(|it| it.1.cuts.is_empty());
        if has_answered && !has_none && recorded_at.is_some_and(|it| it.elapsed() < pause) {
            return Ok(());
        }
        recorded_at = Some(Instant::now());
        record(worker, cluster, cuts)
    });
}

/// Takes the ends of all the mirror's topics at the source, which was listed after `began`. Returns false if any is missing.
pub fn add_round(
    worker: &Worker,
    cluster: &Cluster,
    began: Timestamp,
    surveyed: &BTreeMap<String, SurveyedTopic>,
) -> bool {
    let mirror = &worker.mirror.name;
    let is_refused =
        |name| cluster.mirror(mirror).is_some_and(|it| it.findings.faults.contains_key(name));
    // A topic that is not going to be copied counts as one that the mirror leaves out.
    let copied = surveyed.iter().filter(|&(name, surveyed)| match cluster.topic_named(name) {
        Some(it) => {
            it.mirrored().is_some_and(|it| it.mirror == *mirror && it.source_id == surveyed.id)
        }
        None => !is_refused(name),
    });
    Round::new(began..now(), copied.map(|it| it.1)).map(|it| worker.rounds.lock().add(it)).is_some()
}

pub fn record_latest(worker: &Worker, cluster: &Cluster) -> Result<()> {
    let is_storable = cluster.feature_level() >= Origin::DOUBTS_FROM;
    let cuts = is_storable.then(|| unrecorded(worker, cluster)).flatten();
    cuts.map_or(Ok(()), |it| record(worker, cluster, it))
}

fn record(worker: &Worker, cluster: &Cluster, cuts: Cuts) -> Result<()> {
    let outcomes = worker.change(cluster, MirrorChange::Cuts(cuts))?;
    outcomes.into_iter().try_for_each(|it| it.map_err(|why| anyhow!(why.message)))
}

/// The latest cuts of the topics whose metadata is behind those, if there are any.
fn unrecorded(worker: &Worker, cluster: &Cluster) -> Option<Cuts> {
    if worker.rounds.lock().is_empty() {
        return None;
    }
    let copies = topics::copies(cluster, &worker.mirror.name);
    let copies =
        BTreeMap::from_iter(copies.map(|(topic, origin)| (origin.source_id, (topic, origin))));
    let partitions = copies.values().flat_map(|it| it.0.partitions()).map(|it| it.0);
    let ends = confirmed::ask_leaders(worker, cluster, partitions, None);
    let mut cuts = worker.rounds.lock().cuts(|id, index| {
        let ((topic, origin), index) = (copies.get(&id)?, index as u32);
        match origin.halts.get(&index).map(|it| it.cause) {
            Some(HaltCause::Truncated(_) | HaltCause::LostHere) => None,
            _ => ends.get(&PartitionId { topic: topic.id, index }).copied(),
        }
    })?;
    cuts.retain(|id, new| {
        let Some((_, Origin { cuts: old, .. })) = copies.get(id) else { return false };
        old.len() < new.len() || old.iter().zip(new).any(|(old, new)| old.and(*new) != *old)
    });
    Some(cuts).filter(|it| !it.is_empty())
}

/// By topic and partition, of those that this broker leads and can read to their ends. The mirror must not be running.
pub fn endings(
    home: &Home,
    cluster: &Cluster,
    mirror: &str,
) -> BTreeMap<String, BTreeMap<u32, Endings>> {
    let mut due = topics::copies(cluster, mirror).flat_map(|(topic, origin)| {
        let led = topic
            .partitions()
            .filter(|it| it.1.leading_replica().is_some_and(|it| it.node == home.id));
        led.map(move |(partition, it)| {
            let cut = origin.cuts.get(partition.index as usize).copied().unwrap_or_default();
            let led = Led { partition, epoch: it.epoch };
            Searching {
                topic: &topic.name,
                led,
                next: cut.from,
                search: Search::new(cut),
                advanced_at: Instant::now(),
            }
        })
    });
    let (mut open, mut found) = (Vec::<Searching>::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
    loop {
        open.extend(due.by_ref().take(SEARCHED_AT_ONCE - open.len()));
        if open.is_empty() {
            return found;
        }
        let call = Call::ReadHeaders(open.iter().map(|it| (it.led, it.next)).collect());
        let Ok((Answer::Headers(answers), _)) = home.call(call).blocking_recv() else {
            return found;
        };
        let mut has_advanced = false;
        for (mut it, answer) in std::mem::take(&mut open).into_iter().zip(answers) {
            if let Some(scanned) =
                answer.filter(|read| read.rest.start > it.next || read.rest.is_empty())
            {
                scanned.headers.iter().for_each(|header| it.search.take(header));
                (it.next, it.advanced_at, has_advanced) =
                    (scanned.rest.start, Instant::now(), true);
                if scanned.rest.is_empty() {
                    found
                        .entry(it.topic.to_owned())
                        .or_default()
                        .insert(it.led.partition.index, it.search.finish());
                    continue;
                }
            }
            open.extend(Some(it).filter(|it| it.advanced_at.elapsed() < PATIENCE));
        }
        if !has_advanced {
            sleep(ASK_AGAIN_AFTER);
        }
    }
}

struct Searching<'a> {
    topic: &'a str,
    led: Led,
    next: Offset,
    search: Search,
    advanced_at: Instant,
}
