//! Reads the committed transactions out of a partition's later objects.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use hawser_model::{Offset, ProducerId, Timestamp, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome};

use super::holes::{Hole, Part};
use crate::command::Failure;
use crate::condition::unless_lost;
use crate::manifest::Summary;
use crate::objects::{Found, Objects};

const BLOCKS_AT_ONCE: usize = 8;

pub struct Commit {
    pub producer: ProducerId,
    /// See [`BatchHeader::serial`].
    pub serial: Option<TransactionSerial>,
    /// When its marker was appended.
    pub at: Timestamp,
    pub offsets: Range<Offset>,
    pub is_torn: bool,
}

/// Which commits some hole may concern.
pub struct Wanted {
    pub since: Timestamp,
    /// Before this, only those of the `producers` are.
    all_since: Timestamp,
    producers: BTreeSet<ProducerId>,
}

impl Wanted {
    pub fn by<'a>(holes: impl Iterator<Item = &'a Hole> + Clone, slack: Duration) -> Self {
        let start = |it: &Hole| it.since - slack;
        let general = holes.clone().filter(|it| it.producer.is_none());
        Self {
            since: holes.clone().map(start).min().unwrap_or_default(),
            all_since: general.map(start).min().unwrap_or_default(),
            producers: holes.filter_map(|it| it.producer).collect(),
        }
    }
}

struct Scan<'a> {
    part: &'a mut Part,
    wanted: &'a Wanted,
    room: &'a Cell<usize>,
    open: BTreeMap<ProducerId, Range<Offset>>,
    commits: Vec<Commit>,
    /// Once there is no room, the place of the commit that stands for all of a producer's further ones.
    joined: BTreeMap<ProducerId, usize>,
}

/// Begins at the first object that has a batch from `since` on, and tells the partition's holes of their markers.
/// What is damaged is passed over: the restore stops there, and asks again once that is put back or given up.
pub async fn commits(
    objects: &Objects,
    part: &mut Part,
    wanted: &Wanted,
    since: Timestamp,
    room: &Cell<usize>,
) -> Result<Vec<Commit>, Failure> {
    let Some(manifest) = part.manifest else { return Ok(Vec::new()) };
    let (open, commits, joined) = Default::default();
    let (mut scan, mut next) = (Scan { part, wanted, room, open, commits, joined }, None);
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
                scan.open.insert(it.producer, it.offsets.clone());
            }
        }
        let Some(head) = unless_lost(objects.head(name).await)? else {
            scan.pass_damage();
            continue;
        };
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
                self.open.entry(producer).or_insert(header.base..header.base).end = header.end();
            }
            Kind::Marker { .. } if producer == ProducerId::ALL_COPIED => {
                self.open.retain(|it, _| it.may_be_issued_here());
            }
            Kind::Marker { outcome, .. } => self.end(producer, outcome, header),
        }
    }

    fn end(&mut self, producer: ProducerId, outcome: Outcome, marker: &BatchHeader) {
        let (offsets, at, serial) =
            (self.open.remove(&producer), marker.appended_at, marker.serial());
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
        let commit = Commit { producer, serial, at, offsets, is_torn };
        if let Some(room) = self.room.get().checked_sub(1) {
            self.room.set(room);
            self.commits.push(commit);
        } else if let Some(joined) = self.joined.get(&producer).map(|&it| &mut self.commits[it]) {
            (joined.offsets.end, joined.at) = (commit.offsets.end, at);
        } else if !is_torn {
            self.joined.insert(producer, self.commits.len());
            self.commits.push(Commit { serial: None, ..commit });
        }
    }
}
