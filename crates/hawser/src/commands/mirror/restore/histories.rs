//! Settles what is restored of each partition. Where the store has several histories, only the operator chooses.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, SourceTopicId};
use hawser_node::api::{self, StoredHistory, StoredTopic};

use super::PATIENCE;
use crate::remote::Target;
use crate::show;

const NEWEST: &str = "newest";

#[derive(Default)]
pub struct Chosen {
    pub offsets: Vec<Range<Offset>>,
    /// Only for the partitions that needed a choice.
    pub histories: BTreeMap<u32, Option<ManifestName>>,
}

fn id_of(history: &StoredHistory) -> String {
    format!("{:016x}", history.manifest.checksum)
}

/// The listing may describe the topic by another history, so it gets the configs and partitions of the chosen.
pub fn choose(
    target: &Target,
    topic: &mut StoredTopic,
    given: &[String],
    accept_loss: bool,
) -> Result<Chosen> {
    let (SourceTopicId((cluster, id)), port) = (topic.id, target.any_http_port()?);
    let mut unknown = Vec::from_iter(given.iter().filter(|it| *it != NEWEST));
    let takes_newest = unknown.len() < given.len();
    let (mut chosen, mut undecided) = (Chosen::default(), Vec::new());
    let mut configured_at = None;
    while chosen.offsets.len() < topic.partitions as usize {
        let index = chosen.offsets.len() as u32;
        let path = api::filled(api::STORED_HISTORIES, &[&cluster, &id, &index]);
        let (all, named_end): (Vec<StoredHistory>, Offset) = target.get(&port, &path, PATIENCE)?;
        let intact_end = all.iter().map(|it| it.manifest.end).max().unwrap_or_default();
        if intact_end < named_end {
            let lost = format!("offsets {intact_end} to {named_end} of partition {index}");
            ensure!(
                accept_loss,
                "the object with {lost} is damaged or missing; to go on without it, give --accept-loss"
            );
            eprintln!("Giving up {lost}.");
        }
        let named = Vec::from_iter(all.iter().filter(|it| given.contains(&id_of(it))));
        ensure!(named.len() < 2, "give only one history of partition {index}");
        unknown.retain(|id| named.iter().all(|it| id_of(it) != **id));
        let own = all.iter().filter(|it| it.topic == topic.name);
        let newest = own.max_by_key(|it| (it.greatest_time, it.manifest));
        let taken = named.first().copied().or(newest);
        let manifest = taken.map(|it| it.manifest);
        topic.partitions = topic.partitions.max(taken.map_or(0, |it| it.partitions));
        chosen.offsets.push(manifest.map(|it| it.start..it.end).unwrap_or_default());
        if all.len() > usize::from(newest.is_some()) {
            chosen.histories.insert(index, manifest);
            if let Some(taken) = taken.filter(|it| it.greatest_time >= configured_at) {
                (topic.configs, configured_at) = (taken.configs.clone(), taken.greatest_time);
            }
            if named.is_empty() && !takes_newest {
                undecided.extend(all);
            }
        }
    }
    ensure!(unknown.is_empty(), "the topic has no history {}", show::list(unknown));
    ensure!(
        undecided.is_empty(),
        "the store has histories that contradict each other, as it does once a whole cluster has gone back \
         to a backup. Give --history ID for each partition, or --history {NEWEST}. With --as, each can be \
         restored under a name of its own:\n{}",
        table(&undecided)
    );
    Ok(chosen)
}

fn table(histories: &[StoredHistory]) -> String {
    let rows = histories.iter().map(|it| {
        let ManifestName { partition, start, end, .. } = it.manifest;
        let newest = it.greatest_time.map(show::date).unwrap_or_default();
        [
            id_of(it),
            it.topic.clone(),
            partition.to_string(),
            start.to_string(),
            end.to_string(),
            newest,
        ]
    });
    show::table(["ID", "TOPIC", "PARTITION", "START", "END", "NEWEST RECORD"], rows)
}
