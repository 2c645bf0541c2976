//! Settles what is restored of each partition. Where the store has several histories, only the operator chooses.

use anyhow::{Result, ensure};
use hawser_model::metadata::{Loss, ManifestName, Source, SourceTopicId};
use hawser_node::api::{self, StoredHistory, StoredTopic};

use super::super::some_of;
use super::PATIENCE;
use crate::remote::Target;
use crate::show;

const NEWEST: &str = "newest";
const ORIGINAL: &str = "original";

fn id_of(manifest: ManifestName) -> String {
    format!("{:016x}", manifest.checksum)
}

/// Whether a plan has every history that the operator has named, or chosen by a word.
pub fn allows(
    target: &Target,
    topic: Option<&StoredTopic>,
    plan: &Source,
    given: &[String],
) -> bool {
    let has = |id: &String| plan.histories.values().flatten().any(|&it| id_of(it) == *id);
    let is_word = |id: &String| id == NEWEST || id == ORIGINAL;
    match topic.filter(|_| given.iter().any(is_word)) {
        Some(it) => choose(target, &mut it.clone(), given)
            .is_ok_and(|(it, _)| it.histories == plan.histories),
        None => given.iter().all(|id| is_word(id) || has(id)),
    }
}

/// Returns the plan, with the losses that are known already, and whether there were other histories. The listing may
/// describe the topic by one of those, so it gets the configs and partitions of the chosen.
pub fn choose(
    target: &Target,
    topic: &mut StoredTopic,
    given: &[String],
) -> Result<(Source, bool)> {
    let (SourceTopicId((cluster, id)), port) = (topic.id, target.any_http_port()?);
    let mut unknown = Vec::from_iter(given.iter().filter(|&it| it != NEWEST && it != ORIGINAL));
    let [takes_newest, takes_original] = [NEWEST, ORIGINAL].map(|it| given.contains(&it.into()));
    // The histories of partitions to which only a copy of the cluster has uploaded.
    let mut of_copies = Vec::new();
    let (mut left_out, mut is_forked) = (Vec::new(), false);
    let (mut plan, mut chosen, mut undecided) = (Source::default(), Vec::new(), Vec::new());
    while plan.histories.len() < topic.partitions as usize {
        let index = plan.histories.len() as u32;
        let path = api::filled(api::STORED_HISTORIES, &[&cluster, &id, &index]);
        let (mut all, unreadable): (Vec<StoredHistory>, Vec<_>) =
            target.get(&port, &path, PATIENCE)?;
        is_forked |= all.len() > 1;
        left_out.extend(all.extract_if(.., |it| {
            takes_original && it.is_of_copy && !given.contains(&id_of(it.manifest))
        }));
        let named = Vec::from_iter(all.iter().filter(|it| given.contains(&id_of(it.manifest))));
        ensure!(named.len() < 2, "give only one history of partition {index}");
        unknown.retain(|id| named.iter().all(|it| id_of(it.manifest) != **id));
        let own = Vec::from_iter(all.iter().filter(|it| it.topic == topic.name));
        let newest =
            own.iter().copied().max_by_key(|it| (it.greatest_time, it.is_of_copy, it.manifest));
        // One whose records have all been deleted has no date.
        let has_newest = own.len() < 2 || own.iter().all(|it| it.greatest_time.is_some());
        let taken = named.first().copied().or(newest);
        let manifest = taken.map(|it| it.manifest);
        topic.partitions = topic.partitions.max(taken.map_or(0, |it| it.partitions));
        plan.histories.insert(index, manifest);
        plan.losses.extend(taken.and_then(|it| it.in_doubt.clone()));
        plan.losses.extend(unreadable.into_iter().flat_map(|it| beyond(manifest, it)));
        chosen.extend(taken.cloned());
        if all.len() > usize::from(newest.is_some())
            && named.is_empty()
            && !(takes_newest && has_newest)
        {
            undecided.extend(all);
        } else if named.is_empty() && !takes_newest {
            of_copies.extend(all.into_iter().filter(|it| it.is_of_copy));
        }
    }
    if chosen.iter().chain(&undecided).any(|it| !it.is_of_copy) {
        undecided.extend(of_copies);
    }
    ensure!(
        !takes_original || !chosen.is_empty(),
        "only copies of its cluster have uploaded this topic"
    );
    ensure!(unknown.is_empty(), "the topic has no history {}", show::list(unknown));
    ensure!(
        undecided.is_empty(),
        "the store has histories that contradict each other, as it does once a cluster has run on backups or \
         copies of its disks. One that was only moved counts as a copy too, and its newest history is then right. \
         Give --history ID for each partition, --history {NEWEST} if all have records, or \
         --history {ORIGINAL} to leave out those of copies. With --as, each can be restored under a name of its own:\n{}",
        table(&undecided)
    );
    if !left_out.is_empty() {
        eprintln!("These histories are left out:\n{}", table(&left_out));
    }
    // Only another history may have added the last partitions.
    let damaged = plan.losses.iter().map(|it| it.partition + 1);
    if let Some(count) = chosen.iter().map(|it| it.partitions).max() {
        topic.partitions = damaged.fold(count, u32::max);
        plan.histories.retain(|&index, _| index < topic.partitions);
    }
    // A partition that has had another's configs, and has replaced them, knows of a later change.
    let is_replaced =
        |it: &StoredHistory| chosen.iter().any(|to| to.other_configs.contains(&it.configs));
    let mut candidates = Vec::from_iter(&chosen);
    candidates.sort_by_key(|it| (&it.configs, std::cmp::Reverse(it.greatest_time)));
    candidates.dedup_by_key(|it| &it.configs);
    if let Some(last) = candidates.iter().max_by_key(|it| (!is_replaced(it), it.greatest_time)) {
        topic.configs.clone_from(&last.configs);
    }
    if candidates.len() > 1 {
        eprintln!(
            "The last change of the topic's configs had not reached every partition, so check them."
        );
    }
    warn_of_gaps(&plan);
    Ok((plan, is_forked))
}

/// All that a damaged manifest still tells is in its name: what had been deleted, and how far it reached.
fn beyond(chosen: Option<ManifestName>, (damaged, key): (ManifestName, String)) -> Vec<Loss> {
    let (start, end) = chosen.map_or((damaged.start, damaged.start), |it| (it.start, it.end));
    let deleted = Some(start..damaged.start.min(end)).filter(|it| !it.is_empty());
    let loss = |offsets| Loss {
        partition: damaged.partition,
        offsets,
        transactions: Vec::new(),
        why: format!("the object {key} is damaged"),
        is_expired: false,
    };
    deleted.into_iter().chain(Some(end..damaged.end.max(end))).map(loss).collect()
}

/// Names what the old cluster had not uploaded, as far as the store shows that.
fn warn_of_gaps(plan: &Source) {
    let empty = plan.histories.iter().filter(|(_, it)| it.is_none());
    let empty = Vec::from_iter(empty.map(|(index, _)| index.to_string()));
    if !empty.is_empty() {
        eprintln!("The store has no object of these partitions: {}.", some_of(&empty));
    }
}

fn table(histories: &[StoredHistory]) -> String {
    let rows = histories.iter().map(|it| {
        let ManifestName { partition, start, end, .. } = it.manifest;
        let newest = it.greatest_time.map(show::date).unwrap_or_default();
        [
            id_of(it.manifest),
            it.topic.clone(),
            partition.to_string(),
            start.to_string(),
            end.to_string(),
            newest,
            if it.is_of_copy { "copy" } else { ORIGINAL }.into(),
        ]
    });
    show::table(["ID", "TOPIC", "PARTITION", "START", "END", "NEWEST RECORD", "WRITER"], rows)
}
