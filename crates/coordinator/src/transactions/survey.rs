//! After a skip in its log, a coordinator *surveys* the partitions: it asks their leaders which
//! transactions are open, and for the traces of single producers. The skip may have lost a
//! transaction's start, some of its partitions or its end, and EndTxn names none of them.
//!
//! # Invariant
//!
//! A commit is granted only once every partition has answered, since any may have the part that was
//! lost. It is refused only if one has shown a transaction or an epoch of that producer which the
//! coordinator does not know. An abort waits for the answers too, but not for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Instant, PartitionId, ProducerId};
use hawser_protocol::peer::transaction::{OpenTransaction, Sought, Trace};

use super::inquiry::{Findings, Inquiry};
use crate::{Context, Name};

pub const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// How long an abort waits for partitions that may show that its transaction has committed. An
/// unbounded wait would let one offline partition hold up the readers of all others.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// How much a coordinator knows of a producer's current transaction. It is whole again once that
/// transaction has ended, or the producer has a new epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Knowledge {
    #[default]
    Whole,
    /// The coordinator's log has skipped offsets, and no partition has shown a loss so far.
    Unchecked,
    /// A partition has shown one.
    Partial,
}

hawser_format::schema! {
    enum Knowledge { 0 Whole, 1 Unchecked, 2 Partial }
}

#[derive(Debug, Default)]
pub struct Survey {
    /// The transactional ids that were not known in whole at the load.
    ids: BTreeMap<ProducerId, Name>,
    /// The partitions that have not listed their open transactions.
    unanswered: BTreeSet<PartitionId>,
    inquiry: Inquiry,
    findings: BTreeMap<ProducerId, Findings>,
    /// The producers whose findings have changed since they were last judged.
    unjudged: BTreeSet<ProducerId>,
    began_at: Instant,
    next_ask: Instant,
}

impl Survey {
    pub fn begin(context: &Context, ids: BTreeMap<ProducerId, Name>) -> Self {
        if ids.is_empty() {
            return Self::default();
        }
        let topics = context.cluster.topics().filter(|it| it.name != Topic::TRANSACTIONS);
        let unanswered = topics.flat_map(Topic::partitions).map(|it| it.0).collect();
        let (inquiry, now) = (Inquiry::of(&unanswered), context.now.instant);
        Self { ids, unanswered, inquiry, began_at: now, next_ask: now, ..Self::default() }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        (!self.has_all_listed() || !self.inquiry.is_over()).then_some(self.next_ask)
    }

    pub fn ask_if_due(&mut self, context: &mut Context) {
        if self.next_wake().is_some_and(|due| due <= context.now.instant) {
            self.next_ask = context.now.instant + ASK_INTERVAL;
            self.unanswered.retain(|&id| context.cluster.partition(id).is_some());
            context.out.surveyed.extend(&self.unanswered);
            context.out.inquiry = self.inquiry.question(context.cluster);
        }
    }

    /// Has every partition asked for a producer's traces, unless that has been done.
    pub fn inquire(&mut self, sought: Sought, now: Instant) -> &mut Findings {
        let id = sought.producer.id;
        self.unjudged.insert(id);
        self.findings.entry(id).or_insert_with(|| self.inquiry.add(sought, now))
    }

    /// Returns those of the partition's open transactions that are to be checked, each with its id.
    pub fn take_answer(
        &mut self,
        partition: PartitionId,
        open: &[OpenTransaction],
    ) -> Vec<(Name, OpenTransaction)> {
        let open = if self.unanswered.remove(&partition) { open } else { &[] };
        open.iter().filter_map(|&it| Some((self.ids.get(&it.producer.id)?.clone(), it))).collect()
    }

    /// Returns the traces, each with its transactional id.
    pub fn take_traces(
        &mut self,
        answers: &BTreeMap<PartitionId, (u32, Vec<Trace>)>,
    ) -> Vec<(Name, Trace)> {
        self.inquiry.note_progress(answers.iter().map(|(&id, it)| (id, it.0)));
        let mut taken = Vec::new();
        for (&partition, (_, traces)) in answers {
            for &trace in traces {
                let id = trace.producer.id;
                if let Some((name, findings)) = self.ids.get(&id).zip(self.findings.get_mut(&id)) {
                    findings.traces.insert(partition, trace);
                    self.unjudged.insert(id);
                    taken.push((name.clone(), trace));
                }
            }
        }
        taken
    }

    /// The ids whose findings are now to be judged.
    pub fn take_gathered(&mut self, now: Instant) -> Vec<Name> {
        let (waiting, gathered): (_, BTreeSet<_>) =
            self.unjudged.iter().partition(|&&id| self.is_gathering(id, now));
        self.unjudged = waiting;
        gathered.iter().filter_map(|id| self.ids.get(id).cloned()).collect()
    }

    pub fn findings(&self, id: ProducerId) -> Option<&Findings> {
        self.findings.get(&id)
    }

    pub fn has_all_listed(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Whether every partition has answered all that it has been asked about this producer.
    pub fn is_complete(&self, id: ProducerId) -> bool {
        self.has_all_listed() && self.findings(id).is_none_or(|it| self.inquiry.is_answered(it))
    }

    /// Whether an abort of this producer's transaction must wait.
    pub fn is_gathering(&self, id: ProducerId, now: Instant) -> bool {
        let since = self.findings(id).map_or(self.began_at, |it| it.asked_at);
        !self.is_complete(id) && self.ids.contains_key(&id) && now < since + LONGEST_WAIT
    }
}
