//! Records until when partitions' objects are complete, so that a restore can tell an idle partition from one whose
//! uploads were behind.
//!
//! Each broker keeps one object of [`Horizon`]s beside its signs, and replaces it. Its key has its size and checksum.
//!
//! # Invariant
//!
//! A horizon that is missing or unreadable only leaves more transactions in doubt. So no failure here is reported.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use hawser_format::FeatureLevel;
use hawser_model::metadata::TopicFolder;
use hawser_model::{MetadataLogId, NodeId, Offset};
use hawser_storage::checksum::long_checksum;

use crate::command::{Failure, Horizon, Horizons};
use crate::condition::{fetch_key, unless_lost};
use crate::keys::signs_folder;
use crate::objects::Objects;
use crate::objects::listing::keys;
use crate::store::Request;

const SUFFIX: &str = ".horizons";
/// A partition that has anything to upload does so within an hour, which is a later proof than its horizon.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// An object may be replaced between its listing and its reading, so the listing is made up to so many times.
const MOST_LISTINGS: usize = 3;

/// What this broker has in the store.
#[derive(Default)]
pub struct Vouched {
    is_known: bool,
    keys: Vec<String>,
    /// One that only shows that its partition exists replaces no other.
    latest: BTreeMap<(TopicFolder, u32, bool), Horizon>,
}

/// The keys that begin with `start`, with the horizons of those that can be read.
pub async fn read(
    objects: &Objects,
    cluster: MetadataLogId,
    start: &str,
) -> Result<(Vec<String>, Horizons), Failure> {
    let (mut seen, mut all) = (Vec::new(), Horizons::default());
    for _ in 0..MOST_LISTINGS {
        let (folder, after) = (signs_folder(cluster), String::new());
        let mut new = keys(objects, Request::List { folder, after, most: usize::MAX }).await?;
        new.retain(|it| it.starts_with(start) && it.ends_with(SUFFIX) && !seen.contains(it));
        let found =
            futures::future::try_join_all(new.iter().map(|it| read_one(objects, it))).await?;
        let is_whole = found.iter().all(Option::is_some);
        for Horizons { partitions, torn } in found.into_iter().flatten() {
            all.partitions.extend(partitions);
            all.torn.extend(torn);
        }
        seen.extend(new);
        if is_whole {
            break;
        }
    }
    Ok((seen, all))
}

async fn read_one(objects: &Objects, key: &str) -> Result<Option<Horizons>, Failure> {
    let mut numbers = key.rsplit('.').skip(1).map(|it| u64::from_str_radix(it, 16));
    let (Some(Ok(checksum)), Some(Ok(size @ 1..0x1_0000_0000))) = (numbers.next(), numbers.next())
    else {
        return Ok(None);
    };
    let bytes = unless_lost(fetch_key(&objects.port, key.to_owned(), 0..size).await)?;
    let intact = bytes.filter(|it| long_checksum(it) == checksum);
    Ok(intact.and_then(|it| hawser_format::decode(&it).ok()))
}

/// Does nothing while the last call is under way.
pub async fn vouch(
    objects: &Objects,
    idle: &RefCell<Option<Vouched>>,
    broker: NodeId,
    new: Horizons,
) {
    if let Some(mut vouched) = idle.take() {
        _ = vouched.replace(objects, broker, new).await;
        idle.replace(Some(vouched));
    }
}

impl Vouched {
    async fn replace(
        &mut self,
        objects: &Objects,
        broker: NodeId,
        new: Horizons,
    ) -> Result<(), Failure> {
        let Some(&Horizon { folder, at: now, .. }) = new.partitions.iter().max_by_key(|it| it.at)
        else {
            return Ok(());
        };
        let (start, mut earlier) =
            (format!("{}{broker}.", signs_folder(folder.cluster)), Vec::new());
        if !self.is_known {
            (self.keys, Horizons { partitions: earlier, .. }) =
                read(objects, folder.cluster, &start).await?;
            earlier.sort_by_key(|it| it.at);
            self.is_known = true;
        }
        let key = |it: &Horizon| (it.folder, it.partition, it.uploaded_end == Offset::MAX);
        self.latest.extend(earlier.into_iter().chain(new.partitions).map(|it| (key(&it), it)));
        // One from the future is of a history that the cluster has abandoned for a backup.
        self.latest.retain(|_, it| (now - KEPT_FOR..=now).contains(&it.at));
        let all = Horizons { partitions: self.latest.values().copied().collect(), torn: new.torn };
        let bytes = hawser_format::encode(&all, FeatureLevel::OLDEST);
        let key = format!("{start}{:x}.{:x}{SUFFIX}", bytes.len(), long_checksum(&bytes));
        if self.keys.last() == Some(&key) {
            return Ok(());
        }
        // A write that fails may yet land, so the next call lists what there is.
        self.is_known = false;
        objects.port.call(Request::Put { key: key.clone(), parts: vec![bytes] }).await?;
        let mut stale = std::mem::replace(&mut self.keys, vec![key.clone()]);
        stale.retain(|it| *it != key);
        if !stale.is_empty() {
            objects.port.call(Request::Delete { keys: stale }).await?;
        }
        self.is_known = true;
        Ok(())
    }
}
