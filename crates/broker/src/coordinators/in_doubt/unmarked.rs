//! The outcomes of the transactions whose markers were lost together with the producer state. Those are
//! listed in the metadata, and their partitions' leaders ask the coordinators how they ended, and which they can be.

use std::collections::BTreeMap;

use hawser_model::{Offset, PartitionId, ProducerId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::admin::{Doubt, TransactionInDoubt};
use hawser_protocol::peer::transaction::{Claim, OpenTransaction};

use super::{MOST_ASKED, suspects};
use crate::view::View;

/// By their first offsets. Each has its question until every coordinator has answered that.
#[derive(Default)]
pub struct Unmarked(
    BTreeMap<(PartitionId, ProducerId, Offset), (TransactionInDoubt, Option<OpenTransaction>)>,
);

fn listed_in(view: &View, id: PartitionId) -> impl Iterator<Item = TransactionInDoubt> {
    let found = view.cluster.topic(id.topic).zip(view.cluster.partition(id)).into_iter();
    let ended =
        found.flat_map(move |(topic, it)| TransactionInDoubt::ended_in(&topic.name, id, it));
    ended.filter(|it| it.cause == Doubt::Unmarked || it.among.is_some_and(|it| it.last.is_none()))
}

impl Unmarked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether there is a new question. A coordinator of feature level 4 would misread it.
    pub fn take_up(&mut self, view: &View, partition: PartitionId) -> bool {
        let before = self.0.len();
        let Some(state) = view.cluster.partition(partition) else { return false };
        let markers = BTreeMap::from_iter(
            state.written_off.iter().flat_map(|it| &it.markers_before).copied(),
        );
        for it in listed_in(view, partition).filter(|_| view.cluster.brokers_store_everything()) {
            let marker = markers.get(&it.first_offset).copied();
            let has_all_markers = state.start.offset == Offset::ZERO && state.tiered.is_none();
            let marker = marker.filter(|serial| serial.get() > 0 || has_all_markers);
            let question = OpenTransaction {
                partition,
                producer: it.producer_id,
                last_marker: marker.unwrap_or_default(),
                spans_loss: false,
                // An earlier loss of the tail may have taken markers without leaving a gap.
                is_next: marker.is_some() && state.losses().all(|end| end > it.first_offset),
                is_unmarked: true,
            };
            self.0
                .entry((partition, it.producer_id, it.first_offset))
                .or_insert((it, Some(question)));
        }
        self.0.len() > before
    }

    pub fn forget_decided(&mut self, view: &View) {
        self.0.retain(|&(id, ..), _| listed_in(view, id).next().is_some());
    }

    pub fn questions(&self) -> impl Iterator<Item = OpenTransaction> {
        self.0.values().filter_map(|it| it.1).take(MOST_ASKED)
    }

    pub fn take_claim(&mut self, question: OpenTransaction, claim: Claim) {
        let Claim::Retired { transactional_id, outcome, last_commit } = claim else { return };
        let all = (question.partition, question.producer, Offset::ZERO)
            ..=(question.partition, question.producer, Offset::MAX);
        for (_, (it, _)) in self.0.range_mut(all).filter(|(_, it)| it.1 == Some(question)) {
            it.transactional_id = Some(transactional_id.to_string());
            it.decided = it.decided.or(outcome);
            it.among = it.among.map(|known| match known.last {
                Some(_) if outcome != Some(Outcome::Abort) => known,
                _ => suspects(known.after, outcome, last_commit),
            });
        }
    }

    /// Every coordinator has answered.
    pub fn finish(&mut self) {
        for (it, question) in self.0.values_mut().filter(|it| it.1.is_some()).take(MOST_ASKED) {
            *question = None;
            if let Some(unclaimed) = it.among.as_mut().filter(|it| it.last.is_none()) {
                *unclaimed = suspects(unclaimed.after, None, None);
            }
        }
    }

    pub fn known(&self) -> impl Iterator<Item = &TransactionInDoubt> {
        let is_told = |it: &&TransactionInDoubt| it.decided.is_some() || it.among.is_some();
        self.0.values().map(|it| &it.0).filter(is_told)
    }

    pub fn with_outcome(&self, ended: TransactionInDoubt) -> TransactionInDoubt {
        let known =
            self.0.get(&(ended.partition, ended.producer_id, ended.first_offset)).map(|it| &it.0);
        known.filter(|it| it.cause == ended.cause).cloned().unwrap_or(ended)
    }
}
