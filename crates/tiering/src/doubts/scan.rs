//! Reads the committed transactions out of a partition's later objects.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use hawser_model::{Offset, ProducerId, Timestamp, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome};

use super::holes::{Hole, Part, STAMP_ERROR, written_after};
use crate::command::{Failure, UNKNOWN_TIME};
use crate::condition::unless_lost;
use crate::manifest::Summary;
use crate::objects::{Found, Objects};

const BLOCKS_AT_ONCE: usize = 8;

pub struct Commit {
    pub producer: ProducerId,
    /// See [`BatchHeader::serial`].
    pub serial: Option<TransactionSerial>,
    /// Its marker was appended by then.
    pub at: Timestamp,
    /// Where the search for its other markers must begin.
    pub written_after: Timestamp,
    pub offsets: Range<Offset>,
    pub is_torn: bool,
}

/// What a transaction is called in all its partitions.
pub type Name = (ProducerId, u32);

impl Commit {
    pub fn name(&self) -> Option<Name> {
        Some((self.producer, self.serial?.get()))
    }
}

/// Which commits some hole may concern.
pub struct Wanted {
    pub since: Timestamp,
    /// Before this, only those of the `producers` are.
    all_since: Timestamp,
    producers: BTreeSet<ProducerId>,
    /// If set, no others are.
    pub only: Option<BTreeSet<Name>>,
}

impl Wanted {
    pub fn by<'a>(holes: impl Iterator<Item = &'a Hole> + Clone, slack: Duration) -> Self {
        let start = |it: &Hole| it.since - slack;
        let general = holes.clone().filter(|it| it.producer.is_none());
        Self {
            since: holes.clone().map(start).min().unwrap_or(UNKNOWN_TIME - slack),
            all_since: general.map(start).min().unwrap_or_default(),
            producers: holes.filter_map(|it| it.producer).collect(),
            only: None,
        }
    }

    /// Returns whether that is further than before.
    pub fn reach_back(&mut self, to: Option<Timestamp>) -> bool {
        let Some(to) = to.filter(|&it| it < self.since) else { return false };
        (self.since, self.all_since) = (to, to);
        true
    }
}

struct Scan<'a> {
    part: &'a mut Part,
    wanted: &'a Wanted,
    room: &'a Cell<usize>,
    /// With [`Commit::written_after`].
    open: BTreeMap<ProducerId, (Range<Offset>, Timestamp)>,
    /// The stamp of the object's last batch. Those before it are no newer, whatever their own stamps say.
    appended_by: Timestamp,
    commits: Vec<Commit>,
    /// Once there is no room, the place of the commit that stands for all of a producer's further ones.
    joined: BTreeMap<ProducerId, usize>,
}

/// Begins at the first object that may have a wanted marker, and tells the partition's holes of their markers.
/// What is damaged is passed over: the restore stops there, and asks again once that is put back or given up.
pub async fn commits(
    objects: &Objects,
    part: &mut Part,
    wanted: &Wanted,
    room: &Cell<usize>,
) -> Result<Vec<Commit>, Failure> {
    let since = wanted.since;
    let manifest = part.manifest.filter(|_| part.last_marked_at.is_none_or(|it| it >= since));
    let Some(manifest) = manifest else { return Ok(Vec::new()) };
    let (open, appended_by, commits, joined) = Default::default();
    let mut scan = Scan { part, wanted, room, open, appended_by, commits, joined };
    let mut next = None;
    loop {
        let is_due = |it: &Summary| next.is_some() || it.last_appended_at >= since;
        let entry = match objects.look_for(manifest, next.unwrap_or(manifest.start), is_due).await?
        {
            Found::Object(entry) => entry,
            Found::LostHead { name, .. } if Some(name.end) > next => {
                next = Some(name.end);
                scan.pass_damage();
                continue;
            }
            _ => return Ok(scan.commits),
        };
        let (name, Range { start, end }) = (entry.name(manifest), entry.summary.range);
        if next.replace(end).is_none() && start > manifest.start {
            let last = Offset::new(start.get() - 1);
            let head =
                async { objects.head(objects.at(manifest, last).await?.name(manifest)).await };
            for it in unless_lost(head.await)?.iter().flat_map(|it| &it.unended) {
                let last = Offset::new(it.offsets.end.get().saturating_sub(1)).max(manifest.start);
                let after = written_after(objects, manifest, last).await?;
                scan.open.insert(it.producer, (it.offsets.clone(), after));
            }
        }
        let Some(head) = unless_lost(objects.head(name).await)? else {
            scan.pass_damage();
            continue;
        };
        scan.appended_by = head.own.last_appended_at;
        let reads = head.blocks.iter().map(|it| objects.block(name, it));
        let mut blocks = stream::iter(reads).buffered(BLOCKS_AT_ONCE);
        while let Some(block) = blocks.next().await {
            match unless_lost(block)? {
                Some(batches) => batches.iter().for_each(|it| scan.take(&it.header)),
                None => scan.pass_damage(),
            }
        }
    }
}

impl Scan<'_> {
    fn pass_damage(&mut self) {
        self.part.has_damage = true;
        // Their markers may have been there.
        self.open.clear();
    }

    fn take(&mut self, header: &BatchHeader) {
        let Some(producer) = header.contents.producer.map(|it| it.id) else { return };
        match header.contents.kind {
            Kind::Plain => {}
            Kind::Transactional => {
                let start = self.open.get(&producer).map_or(header.base, |it| it.0.start);
                self.open.insert(producer, (start..header.end(), header.appended_at - STAMP_ERROR));
            }
            Kind::Marker { .. } if producer == ProducerId::ALL_COPIED => {
                self.open.retain(|it, _| it.may_be_issued_here());
            }
            Kind::Marker { outcome, .. } => self.end(producer, outcome, header),
        }
    }

    fn end(&mut self, producer: ProducerId, outcome: Outcome, marker: &BatchHeader) {
        let (offsets, after) = self.open.remove(&producer).unzip();
        let (at, serial) = (marker.appended_at.min(self.appended_by), marker.serial());
        let is_torn = offsets.as_ref().is_none_or(|it| self.part.has_torn(producer, it));
        if let Some(serial) = serial {
            self.part
                .holes
                .iter_mut()
                .for_each(|it| it.note_marker(producer, serial, marker.base, !is_torn));
        }
        let is_wanted = at >= self.wanted.all_since || self.wanted.producers.contains(&producer);
        let Some(offsets) = offsets.filter(|_| is_wanted && outcome == Outcome::Commit) else {
            return;
        };
        let written_after = after.unwrap_or(at).min(at - STAMP_ERROR);
        let commit = Commit { producer, serial, at, written_after, offsets, is_torn };
        if self
            .wanted
            .only
            .as_ref()
            .is_some_and(|only| commit.name().is_none_or(|it| !only.contains(&it)))
        {
            return;
        }
        if let Some(room) = self.room.get().checked_sub(1) {
            self.room.set(room);
            self.commits.push(commit);
        } else if let Some(joined) = self.joined.get(&producer).map(|&it| &mut self.commits[it]) {
            (joined.offsets.end, joined.at) = (commit.offsets.end, at.max(joined.at));
        } else if !is_torn {
            self.joined.insert(producer, self.commits.len());
            self.commits.push(Commit { serial: None, ..commit });
        }
    }
}
