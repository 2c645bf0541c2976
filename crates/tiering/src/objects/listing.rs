//! The operations that list the store: deleting objects, and finding topics and their objects.
//!
//! # Invariant
//!
//! An object is deleted only because its own name puts it before a committed log start offset, or in
//! a folder that was given up. That no manifest lists it is never a reason. A key that Hawser did not
//! make is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::rc::Rc;

use futures::future::try_join_all;
use hawser_model::MetadataLogId;
use hawser_model::metadata::{ManifestName, TopicFolder};

use crate::command::{Failure, FolderSummary};
use crate::condition::unless_lost;
use crate::keys::{
    drop_mark, fork_mark, is_cluster_folder, parse, partition_folder, signs_folder, topic_folder,
    unstaged,
};
use crate::object::Head;
use crate::objects::Objects;
use crate::store::{Request, Response};

/// The most that S3 lists in one request.
const PAGE_KEYS: usize = 1000;

type Found = (ManifestName, String);

/// The names in a folder, a page at a time, in the order of their keys.
struct Pages {
    folder: String,
    /// `None` after the last page.
    after: Option<String>,
}

pub async fn keys(objects: &Objects, request: Request) -> Result<Vec<String>, Failure> {
    match objects.port.call(request).await? {
        Response::Keys(keys) => Ok(keys),
        _ => Err(Failure::Unavailable("it answered a listing with no list".into())),
    }
}

impl Pages {
    fn of(folder: String) -> Self {
        Self { folder, after: Some(String::new()) }
    }

    /// Each key with its name, whether or not its write was finished.
    async fn next_keys(&mut self, objects: &Objects) -> Result<Option<Vec<Found>>, Failure> {
        let Some(after) = self.after.take() else { return Ok(None) };
        let request = Request::List { folder: self.folder.clone(), after, most: PAGE_KEYS };
        let keys = keys(objects, request).await?;
        self.after = keys.get(PAGE_KEYS - 1).cloned();
        let within = keys.into_iter().filter(|key| key.starts_with(&self.folder));
        Ok(Some(within.filter_map(|key| Some((parse(unstaged(&key))?, key))).collect()))
    }

    async fn next(&mut self, objects: &Objects) -> Result<Option<Vec<ManifestName>>, Failure> {
        let Some(found) = self.next_keys(objects).await? else { return Ok(None) };
        let finished = found.iter().filter(|(_, key)| unstaged(key) == key);
        let mut names = Vec::from_iter(finished.map(|&(name, _)| name));
        names.dedup();
        Ok(Some(names))
    }
}

async fn delete(objects: &Objects, found: Vec<Found>) -> Result<(), Failure> {
    if !found.is_empty() {
        let keys = found.into_iter().map(|(_, key)| key).collect();
        objects.port.call(Request::Delete { keys }).await?;
    }
    Ok(())
}

pub async fn sweep(objects: &Objects, manifest: ManifestName) -> Result<(), Failure> {
    let mut pages = Pages::of(partition_folder(manifest.folder, manifest.partition));
    while let Some(mut found) = pages.next_keys(objects).await? {
        if found.iter().any(|(it, _)| it.end > manifest.start) {
            pages.after = None;
        }
        // Once all has expired, the manifest itself ends at its start, and must stay.
        found.retain(|(it, _)| it.end <= manifest.start && it.start < manifest.start);
        delete(objects, found).await?;
    }
    Ok(())
}

pub async fn purge(objects: &Objects, folder: TopicFolder) -> Result<(), Failure> {
    let mut pages = Pages::of(topic_folder(folder));
    while let Some(found) = pages.next_keys(objects).await? {
        delete(objects, found).await?;
    }
    Ok(())
}

pub async fn all_names(
    objects: &Objects,
    folder: String,
) -> Result<BTreeSet<ManifestName>, Failure> {
    let (mut pages, mut all, mut last) = (Pages::of(folder), BTreeSet::new(), None);
    while let Some(found) = pages.next_keys(objects).await? {
        // A name's keys sort as the object, its staged file, and the spare head. An earlier release put the spare at
        // once, so one that follows a staged file shows no loss.
        for (name, key) in found {
            if last.replace(name) != Some(name) && unstaged(&key) == key {
                all.insert(name);
            }
        }
    }
    Ok(all)
}

/// A cluster's [`fork_mark`] and its [`crate::copy_mark`]s.
pub struct Forks {
    cluster: MetadataLogId,
    marks: Vec<String>,
    /// The other keys in their folder.
    others: Vec<String>,
}

impl Forks {
    pub async fn of(objects: &Objects, cluster: MetadataLogId) -> Result<Self, Failure> {
        let (folder, after) = (signs_folder(cluster), String::new());
        let all = keys(objects, Request::List { folder, after, most: usize::MAX }).await?;
        let (marks, others) = all.into_iter().partition(|it| it.starts_with(&fork_mark(cluster)));
        Ok(Self { cluster, marks, others })
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn is_copy(&self, writer: impl Display) -> bool {
        let start = format!("{}.{writer}", fork_mark(self.cluster));
        self.marks.iter().any(|it| it.starts_with(&start))
    }

    pub fn has_original_dropped(&self, folder: TopicFolder) -> bool {
        let mark = drop_mark(folder);
        self.others.iter().filter_map(|it| it.strip_prefix(&mark)).any(|by| !self.is_copy(by))
    }
}

/// At feature level 4, a cluster that has gone back to an older image may give a folder to a second topic.
pub async fn topics(objects: &Objects) -> Result<Vec<FolderSummary>, Failure> {
    let within = |folder| keys(objects, Request::Folders { folder });
    let mut topics = Vec::new();
    for cluster in within(String::new()).await?.into_iter().filter(|it| is_cluster_folder(it)) {
        let first = topics.len();
        for topic in within(cluster).await? {
            let partitions = within(topic).await?.into_iter();
            let heads = try_join_all(partitions.map(|it| newest_head(objects, it))).await?;
            let mut heads = Vec::from_iter(heads.iter().flatten().map(|(_, it)| it));
            heads.sort_by_key(|it| (&it.topic.name, it.topic.partitions, it.own.last_appended_at));
            for heads in heads.chunk_by(|a, b| a.topic.name == b.topic.name) {
                let sizes =
                    heads.iter().map(|it| it.own.bytes.end.saturating_sub(it.start.expired_bytes));
                topics.extend(heads.last().map(|latest| FolderSummary {
                    folder: latest.folder,
                    is_dropped: false,
                    topic: latest.topic.clone(),
                    bytes: sizes.fold(0, u64::saturating_add),
                    greatest_time: heads.iter().filter_map(|it| it.greatest_time()).max(),
                }));
            }
        }
        if let Some(it) = topics.get(first) {
            let forks = Forks::of(objects, it.folder.cluster).await?;
            for it in &mut topics[first..] {
                it.is_dropped = forks.has_original_dropped(it.folder);
            }
        }
    }
    Ok(topics)
}

/// Every partition of the topics that the cluster has in the store and has not given up, each with its furthest
/// manifest.
pub async fn partitions_of(
    objects: &Objects,
    forks: &Forks,
    except: Option<TopicFolder>,
) -> Result<Vec<(TopicFolder, u32, Option<ManifestName>)>, Failure> {
    let within = |folder| keys(objects, Request::Folders { folder });
    let (except, mut all) = (except.map(topic_folder), Vec::new());
    let topics = within(format!("{}/", forks.cluster)).await?;
    for topic in topics.into_iter().filter(|it| Some(it) != except.as_ref()) {
        let partitions = within(topic).await?.into_iter();
        let heads = try_join_all(partitions.map(|it| newest_head(objects, it))).await?;
        let heads = || heads.iter().flatten();
        let Some((_, widest)) = heads().max_by_key(|(_, it)| it.topic.partitions) else { continue };
        if !forks.has_original_dropped(widest.folder) {
            let names = BTreeMap::from_iter(heads().map(|(it, _)| (it.partition, *it)));
            all.extend(
                (0..widest.topic.partitions).map(|it| (widest.folder, it, names.get(&it).copied())),
            );
        }
    }
    Ok(all)
}

async fn newest_head(
    objects: &Objects,
    folder: String,
) -> Result<Option<(ManifestName, Rc<Head>)>, Failure> {
    let mut newest: Option<(ManifestName, Rc<Head>)> = None;
    for name in newest_names(objects, folder).await? {
        // Manifests that differ only in their configs have the same offsets, and are in no order.
        if newest.as_ref().is_some_and(|(it, _)| (it.end, it.start) != (name.end, name.start)) {
            break;
        }
        let head = unless_lost(objects.head(name).await)?.map(|it| (name, it));
        newest = newest.into_iter().chain(head).max_by_key(|(_, it)| (it.depth, it.attempt));
    }
    Ok(newest)
}

/// A page of a partition's names, newest first.
async fn newest_names(objects: &Objects, folder: String) -> Result<Vec<ManifestName>, Failure> {
    let (mut pages, mut newest) = (Pages::of(folder), Vec::new());
    while let Some(names) = pages.next(objects).await? {
        newest = names.into_iter().rev().chain(newest).take(PAGE_KEYS).collect();
    }
    Ok(newest)
}
