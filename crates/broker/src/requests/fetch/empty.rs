//! Takes a consumer past offsets that have no record for it: those that a leader skipped, that
//! compaction removed, that an unclean election gave up, or that belong to a torn transaction.
//!
//! # Invariant
//!
//! A consumer is sent an empty batch only alone, and only if no record follows it. Every client jumps
//! over a hole to the next record. But KafkaJS never moves by an empty batch, and kafka-go panics at
//! two in a row.

use hawser_model::metadata::TornTransaction;
use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{Batch, BatchHeader, Kind, up_to_bytes};
use hawser_replication::{Elsewhere, is_given_up};

use super::look::Records;
use super::session::EmptyBatches;
use crate::replicas::sought_in;
use crate::requests::context::Context;

pub enum Sifted {
    Batches(Vec<Batch>),
    /// There is nothing to send before this offset, but there may be beyond it.
    ReadOn(Offset),
}

/// What to send of the batches in memory, which reach the end of the range.
pub fn sift_tail<'a>(
    cx: &Context,
    records: &Records,
    found: impl Iterator<Item = &'a Batch>,
    max_bytes: usize,
) -> Vec<Batch> {
    let (mut last, mut is_judged) = (None, true);
    let found = found.take_while(|it| {
        is_judged = is_torn_elsewhere(cx, records, it).is_some();
        is_judged
    });
    let sent = found.inspect(|&it| last = Some(it)).filter(|it| is_sent(cx, records, it));
    let batches = up_to_bytes(sent, max_bytes);
    if batches.is_empty() && is_judged {
        at_the_end(records, last.map(emptied))
    } else {
        narrowed(batches)
    }
}

/// What to send of a read from disk, which has found all that there is before `end`.
pub fn sift_read(cx: &Context, records: &Records, mut found: Vec<Batch>, end: Offset) -> Sifted {
    let unjudged = found.iter().position(|it| is_torn_elsewhere(cx, records, it).is_none());
    found.truncate(unjudged.unwrap_or(usize::MAX));
    let last = found.last().cloned();
    found.retain(|it| is_sent(cx, records, it));
    if !found.is_empty() || unjudged.is_some() {
        return Sifted::Batches(narrowed(found));
    }
    let end = last.as_ref().map_or(end, |it| it.header.end()).min(records.range.end);
    if (records.range.start + 1..records.range.end).contains(&end) {
        return Sifted::ReadOn(end);
    }
    let stand_in = last.as_ref().map(emptied).or_else(|| empty_batch_before(cx, records, end));
    Sifted::Batches(at_the_end(records, stand_in))
}

fn at_the_end(records: &Records, stand_in: Option<Batch>) -> Vec<Batch> {
    Vec::from_iter(stand_in.filter(|_| records.empty_batches != EmptyBatches::Never))
}

fn is_sent(cx: &Context, records: &Records, batch: &Batch) -> bool {
    (records.empty_batches == EmptyBatches::All || !batch.is_empty())
        && !(records.has_write_off && is_hidden(cx, records, batch))
        && is_torn_elsewhere(cx, records, batch) == Some(false)
}

/// Whether the batch was given up, or belongs to a torn transaction, which a `read_committed` consumer
/// must not see.
fn is_hidden(cx: &Context, records: &Records, Batch { header, .. }: &Batch) -> bool {
    let by = shunned_producer(records, header);
    let (offsets, is_compacted) = (header.base..header.end(), !can_hide(cx, records));
    cx.view.cluster.partition(records.partition).is_some_and(|it| {
        is_given_up(it, header) || by.is_some_and(|by| it.hides(by, offsets, is_compacted))
    })
}

/// `None` until the log has been searched, which this asks for. The consumer then fetches again. What
/// is put in doubt is `None` too, until an operator has decided.
fn is_torn_elsewhere(
    cx: &Context,
    records: &Records,
    Batch { header, .. }: &Batch,
) -> Option<bool> {
    let Some(by) = shunned_producer(records, header) else { return Some(false) };
    let cluster = &cx.view.cluster;
    let Some(sought) = sought_in(cluster, records.partition, by) else { return Some(false) };
    let log = cx.replicas().log(records.replica_id)?;
    // Only a mirror reads an open transaction, and it does not wait for the end.
    if log.open_since(by).is_some_and(|first| first <= header.base) {
        return Some(false);
    }
    let partition = cluster.partition(records.partition)?;
    let is_own = |it: &TornTransaction| it.producer == by && it.offsets.contains(&header.base);
    let mut listed = partition.written_off.iter().flat_map(|it| &it.torn_elsewhere);
    match log.torn_elsewhere_at((by, &sought), header.base, !can_hide(cx, records)) {
        Some(Elsewhere::Whole) => Some(false),
        Some(Elsewhere::Torn) => Some(true),
        Some(Elsewhere::InDoubt) if listed.any(is_own) => {
            (!partition.transactions_in_doubt().any(is_own)).then_some(false)
        }
        Some(Elsewhere::InDoubt) | None => {
            cx.replicas().note_unjudged(records.replica_id, by, header.base);
            None
        }
    }
}

/// The producer of a batch that this consumer must not see if its transaction is torn.
fn shunned_producer(records: &Records, header: &BatchHeader) -> Option<ProducerId> {
    let matters = records.shuns_torn && header.contents.kind == Kind::Transactional;
    header.contents.producer.filter(|_| matters).map(|it| it.id)
}

/// In a compacted topic, a hidden record may have replaced its key's earlier value.
fn can_hide(cx: &Context, records: &Records) -> bool {
    cx.view.cluster.topic(records.partition.topic).is_some_and(|it| !it.ever_compacted)
}

/// An empty batch at this one's last offset, since some clients move past an empty batch by its first.
fn emptied(Batch { header, .. }: &Batch) -> Batch {
    Batch::empty_at(Offset::new(header.end().get() - 1), header.epoch)
}

fn narrowed(mut batches: Vec<Batch>) -> Vec<Batch> {
    batches.iter_mut().filter(|it| it.is_skip()).for_each(|skip| *skip = emptied(skip));
    batches
}

fn empty_batch_before(cx: &Context, records: &Records, end: Offset) -> Option<Batch> {
    let last = Offset::new(end.get().checked_sub(1)?);
    let epoch = cx.replicas().log(records.replica_id)?.epochs().at(last);
    Some(Batch::empty_at(last, epoch.unwrap_or_default()))
}
