//! What the objects of one partition lack, and which transactions may have had a batch there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Loss, ManifestName, TornTransaction};
use hawser_model::{Offset, ProducerId, Timestamp, TransactionSerial};

use crate::command::{Failure, Withheld};
use crate::condition::unless_lost;
use crate::objects::Objects;
use crate::unended::withheld;

/// Append times err late: by up to two seconds after a change of the controller, and by all of an outage of the
/// controllers. So they prove nothing, unless an object is too old to have anything better.
pub const STAMP_ERROR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Part {
    pub index: u32,
    pub manifest: Option<ManifestName>,
    /// See [`crate::object::TransactionTimes::last_marked_at`]. `None` if that is lost.
    pub last_marked_at: Option<Timestamp>,
    pub holes: Vec<Hole>,
    /// Whether the search for its transactions has passed over any objects.
    pub has_damage: bool,
    /// The transactions that a restore leaves out.
    pub torn: Vec<TornTransaction>,
    /// The other committed ones whose markers were not uploaded.
    pub unended: Vec<(ProducerId, Range<Offset>)>,
}

/// Offsets that a restore does not get: all that was never uploaded, a damaged object, or a torn transaction.
pub struct Hole {
    /// `None` if it may have any producer's batches.
    pub producer: Option<ProducerId>,
    /// Set if it is known which of that producer's transactions it has a part of.
    serial: Option<TransactionSerial>,
    offsets: Range<Offset>,
    /// Whether a restore has given it up.
    is_loss: bool,
    /// No transaction that had ended by this cluster time, in any partition, has a batch or a marker there.
    pub since: Timestamp,
    /// Each producer's last marker before it.
    before: BTreeMap<ProducerId, TransactionSerial>,
    /// Each one's first marker after it, and whether that transaction is whole in this partition.
    after: BTreeMap<ProducerId, (TransactionSerial, bool)>,
}

impl Hole {
    fn new(producer: Option<ProducerId>, offsets: Range<Offset>, since: Timestamp) -> Self {
        Self {
            producer,
            serial: None,
            offsets,
            is_loss: false,
            since,
            before: BTreeMap::new(),
            after: BTreeMap::new(),
        }
    }

    /// Takes the partition's markers, in order.
    pub fn note_marker(
        &mut self,
        producer: ProducerId,
        serial: TransactionSerial,
        at: Offset,
        is_whole: bool,
    ) {
        if self.producer.is_some_and(|it| it != producer) {
        } else if at < self.offsets.start {
            self.before.insert(producer, serial);
        } else if at >= self.offsets.end {
            self.after.entry(producer).or_insert((serial, is_whole));
        }
    }

    /// For a transaction that ended after [`Self::since`]. A partition has each producer's transactions in order.
    pub fn may_have_part_of(
        &self,
        producer: ProducerId,
        serial: Option<TransactionSerial>,
    ) -> bool {
        let is_ruled_out = |own: TransactionSerial| {
            let precedes =
                |&(next, is_whole): &(_, bool)| own.is_after(next) || own == next && is_whole;
            self.serial.is_some_and(|it| it != own)
                || self.before.get(&producer).is_some_and(|&last| !own.is_after(last))
                || self.after.get(&producer).is_some_and(precedes)
        };
        self.producer.is_none_or(|it| it == producer) && !serial.is_some_and(is_ruled_out)
    }
}

impl Part {
    pub async fn of(
        objects: &Objects,
        index: u32,
        manifest: Option<ManifestName>,
        vouched_at: Timestamp,
        losses: Vec<&Loss>,
    ) -> Result<Self, Failure> {
        let mut part = Self { index, manifest, ..Self::default() };
        let end = manifest.map_or(Offset::ZERO, |it| it.end);
        let since = part.whole_until(objects, end).await?.max(vouched_at);
        part.holes.push(Hole::new(None, end..Offset::MAX, since));
        for Loss { offsets, transactions, .. } in losses {
            if !offsets.is_empty() {
                let since = part.whole_until(objects, offsets.start).await?;
                part.holes.push(Hole { is_loss: true, ..Hole::new(None, offsets.clone(), since) });
            }
            let torn = transactions.iter().cloned();
            part.torn.extend(torn.map(|(producer, offsets)| TornTransaction { producer, offsets }));
        }
        let Some(manifest) = manifest else { return Ok(part) };
        let Some(head) = unless_lost(objects.head(manifest).await)? else { return Ok(part) };
        let Withheld { hidden, in_doubt, .. } = withheld(&head);
        for it in hidden.into_iter().chain(in_doubt) {
            let first = it.offsets.start.max(manifest.start);
            let since = match head.transactions {
                Some(_) => {
                    let object = unless_lost(objects.at(manifest, first).await)?;
                    part.whole_until(
                        objects,
                        object.map_or(Offset::ZERO, |it| it.summary.range.start),
                    )
                    .await?
                }
                None => written_after(objects, manifest, first).await?,
            };
            part.holes.push(Hole::new(Some(it.producer), it.offsets.clone(), since));
            part.torn.push(it);
        }
        part.last_marked_at = Some(head.last_marked_at());
        let tail = &mut part.holes[0];
        tail.since = head.transactions.map_or(tail.since, |it| it.whole_until.max(tail.since));
        let unended = head.unended.iter().filter(|it| it.ended_by.end > end);
        let unended = unended.filter(|it| !part.has_torn(it.producer, &it.offsets));
        part.unended = unended.map(|it| (it.producer, it.offsets.clone())).collect();
        Ok(part)
    }

    /// Stands for the partitions, tiered or not, in which these transactions have lost batches.
    pub fn having_lost(torn: Vec<(ProducerId, TransactionSerial)>) -> Self {
        let hole = |(producer, serial)| Hole {
            serial: Some(serial),
            ..Hole::new(Some(producer), Range::default(), Timestamp::MIN)
        };
        Self { holes: BTreeSet::from_iter(torn).into_iter().map(hole).collect(), ..Self::default() }
    }

    pub fn keep_only_losses(&mut self) {
        self.holes.retain(|it| it.is_loss);
        self.unended.clear();
    }

    pub fn has_torn(&self, producer: ProducerId, offsets: &Range<Offset>) -> bool {
        self.torn.iter().any(|it| it.producer == producer && it.overlaps(offsets))
    }

    /// [`Hole::since`], for one that begins where an object ends.
    async fn whole_until(&self, objects: &Objects, end: Offset) -> Result<Timestamp, Failure> {
        let Some(manifest) = self.manifest.filter(|it| it.start < end) else {
            return Ok(Timestamp::MIN);
        };
        let last = Offset::new(end.min(manifest.end).get() - 1);
        let head = async { objects.head(objects.at(manifest, last).await?.name(manifest)).await };
        let Some(head) = unless_lost(head.await)? else { return Ok(Timestamp::MIN) };
        if let Some(times) = head.transactions {
            return Ok(if head.own.range.end <= end { times.whole_until } else { Timestamp::MIN });
        }
        let mut until = head.own.last_appended_at - STAMP_ERROR;
        for it in head.unended.iter().filter(|it| it.ended_by.end > end) {
            let last = Offset::new(it.offsets.end.get().saturating_sub(1));
            until = until.min(written_after(objects, manifest, last).await?);
        }
        Ok(until)
    }
}

/// A cluster time before the batch at this offset was appended, as far as its stamp tells.
pub async fn written_after(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Timestamp, Failure> {
    let stamp = async {
        let name = objects.at(manifest, at).await?.name(manifest);
        let head = objects.head(name).await?;
        let Some(block) = head.blocks.iter().find(|it| it.end > at) else { return Ok(None) };
        let batches = objects.block(name, block).await?;
        Ok(batches.iter().rfind(|it| it.header.base <= at).map(|it| it.header.appended_at))
    };
    Ok(unless_lost(stamp.await)?.flatten().map_or(Timestamp::MIN, |it| it - STAMP_ERROR))
}
