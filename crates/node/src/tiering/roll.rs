//! Decides whether a broker's object store is its cluster's, and whether that cluster may delete there.
//!
//! Each broker keeps a *sign* in its store: an empty object, whose key names its process and all the processes that
//! its metadata lists. One listing of the signs is a roll call.
//!
//! # Invariant
//!
//! An upload counts only in a store to which most of the brokers' present processes write. So no records leave the
//! disks for a mistyped prefix, a bare mount point or a copy of the store. A deletion also needs those brokers to be
//! the ones that wrote there last, so a copy of a cluster deletes nothing of the original's.

use std::path::PathBuf;
use std::time::Instant;

use hawser_model::metadata::Cluster;
use hawser_model::{FeatureLevel, MetadataLogId, NodeId, Nonce};
use hawser_storage::checksum::long_checksum;
use hawser_tiering::{Failure, signs_folder};

use super::bucket::Bucket;
use super::receipts::{RECEIPT, Standing};

/// A build without this level leaves only its first sign.
const RENEWS_SIGNS: FeatureLevel = FeatureLevel::new(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sign {
    pub broker: NodeId,
    /// Rises with each renewal, once the broker's disks have noted that.
    pub serial: u64,
    pub boot: Nonce,
    /// See [`Roll::checksum`].
    pub roll: u64,
    /// The checksum of the broker's `tiering.url`.
    pub url: u64,
    pub standing: Standing,
}

impl Sign {
    pub fn key(self, cluster: MetadataLogId) -> String {
        let Self { broker, serial, boot, roll, url, standing } = self;
        format!("{}.{serial}.{boot}.{roll:016x}.{url:016x}.{standing}", first_sign(cluster, broker))
    }

    fn parse(key: &str) -> Option<Self> {
        let (numbers, standing) = key.rsplit_once('/')?.1.rsplit_once('.')?;
        let mut parts = numbers.split('.');
        let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
        Some(Self {
            broker: NodeId::new(next(10)?.try_into().ok()?),
            serial: next(10)?,
            boot: Nonce::new(next(16)?),
            roll: next(16)?,
            url: next(16)?,
            standing: Standing::parse(standing)?,
        })
    }
}

/// A broker leaves this once for each `tiering.url`, so that nothing which takes the store's place later has it.
pub fn first_sign(cluster: MetadataLogId, broker: NodeId) -> String {
    format!("{}{broker}", signs_folder(cluster))
}

/// An empty object, which says that the cluster has uploaded to this store. A wrong store never gets it.
pub fn use_mark(cluster: MetadataLogId) -> String {
    signs_folder(cluster) + "has.uploads"
}

/// The brokers that have an object store, by this broker's metadata.
#[derive(Clone)]
pub struct Roll {
    pub cluster: MetadataLogId,
    pub members: Vec<Member>,
    /// This broker's process, and the disks that it has in use.
    own: Nonce,
    pub disks: Vec<PathBuf>,
    pub since: Instant,
}

#[derive(Clone, PartialEq)]
pub struct Member {
    id: NodeId,
    boot: Nonce,
    is_up: bool,
    renews: bool,
}

/// What one listing has found.
pub struct Signs {
    pub keys: Vec<String>,
    pub renewed: Vec<Sign>,
    pub asked_at: Instant,
}

impl Roll {
    /// `None` until the metadata lists this process.
    pub fn of(cluster: &Cluster, own: Nonce) -> Option<Self> {
        let members = cluster.brokers().filter(|it| it.has_object_store).map(|it| Member {
            id: it.id,
            boot: it.boot,
            is_up: it.is_up(),
            renews: it.feature_levels.newest >= RENEWS_SIGNS,
        });
        let disks = cluster.brokers().find(|it| it.boot == own)?.disks.values();
        let disks = disks.filter(|it| it.state.is_in_use()).map(|it| (&it.path).into()).collect();
        let (cluster, members) = (cluster.metadata_log_id()?, members.collect());
        Some(Self { cluster, members, own, disks, since: Instant::now() })
    }

    /// It covers this broker's own process, so a sign that has it was made in this cluster, and since that started.
    pub fn checksum(&self) -> u64 {
        let boots = self.members.iter().flat_map(|it| it.boot.get().to_le_bytes());
        long_checksum(&Vec::from_iter(boots))
    }

    pub async fn call(&self, bucket: &Bucket) -> Result<Signs, Failure> {
        let asked_at = Instant::now();
        let keys = bucket.list(signs_folder(self.cluster)).await?;
        Ok(Signs {
            renewed: keys.iter().filter_map(|it| Sign::parse(it)).collect(),
            keys,
            asked_at,
        })
    }

    /// A broker that is down cannot answer, so its last sign counts if it had this `url`.
    pub fn ensure_shared(&self, signs: &Signs, url: u64) -> Result<(), Failure> {
        let roll = self.checksum();
        self.majority(signs, |member, it| it.roll == roll || !member.is_up && it.url == url)
            .map(drop)
    }

    /// Whether this cluster may delete objects. An error if too few brokers have answered to tell.
    pub fn is_owner(&self, signs: &Signs) -> Result<bool, Failure> {
        let roll = self.checksum();
        let present = self.majority(signs, |_, it| it.roll == roll)?;
        let count = |standing| present.iter().filter(|&&it| it == standing).count();
        let against = count(Standing::Copy) + count(Standing::Behind) + count(Standing::Rival);
        Ok(against < count(Standing::Heir) || against == 0 && count(Standing::New) > 0)
    }

    /// If too few brokers have answered, this one's own disks decide. A rival makes no copy of an heir, or a
    /// restore of the original's history would lack all that the heir's process has uploaded.
    pub fn may_be_copy(&self, signs: &Signs) -> bool {
        let own = signs.standing_of(self.own);
        own != Some(Standing::Heir)
            && !self.is_owner(signs).unwrap_or(own.is_some_and(Standing::is_original))
    }

    pub fn ensure_owner(&self, signs: &Signs) -> Result<(), Failure> {
        self.is_owner(signs)?.then_some(()).ok_or_else(|| {
            Failure::Unavailable(
                "no object is deleted, since another cluster with this one's id may need them: the brokers' machines \
                 have all rebooted, as clones would have, or their disks were emptied, moved, copied or restored. \
                 If no such cluster uses this store, run `hawser claim-store`"
                    .into(),
            )
        })
    }

    fn majority(
        &self,
        signs: &Signs,
        counts: impl Fn(&Member, &Sign) -> bool,
    ) -> Result<Vec<Standing>, Failure> {
        let (mut present, mut absent) = (Vec::new(), Vec::new());
        for member in &self.members {
            let own =
                signs.renewed.iter().filter(|it| it.boot == member.boot && counts(member, it));
            let standing = own.max_by_key(|it| it.serial).map(|it| it.standing);
            let has_rival = signs.renewed.iter().any(|it| {
                it.broker == member.id && it.boot != member.boot && it.standing == Standing::Rival
            });
            let standing = standing.map(|it| if has_rival { Standing::Rival } else { it });
            // A broker of an earlier release does not know whether it is a copy.
            let standing = standing.or((!member.renews).then_some(Standing::Blank));
            match standing.filter(|_| signs.has(&first_sign(self.cluster, member.id))) {
                Some(standing) => present.push(standing),
                None => absent.push(member.id.to_string()),
            }
        }
        (present.len() > absent.len()).then_some(present).ok_or_else(|| {
            Failure::Unavailable(format!(
                "it shows no sign of these brokers: {}. See that they run, that `tiering.url` leads all \
                 brokers to one store, and that it is mounted. If it is right, but new or emptied, delete \
                 the file `{RECEIPT}` from their disks and restart them",
                absent.join(", ")
            ))
        })
    }
}

impl Signs {
    pub fn standing_of(&self, boot: Nonce) -> Option<Standing> {
        let own = self.renewed.iter().filter(|it| it.boot == boot);
        own.max_by_key(|it| it.serial).map(|it| it.standing)
    }

    pub fn has(&self, key: &String) -> bool {
        self.keys.binary_search(key).is_ok()
    }
}
