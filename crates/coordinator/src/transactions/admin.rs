//! Listing and describing transactions.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{ClusterNow, PartitionId, Timestamp};
use hawser_protocol::kafka::messages::describe_transactions_response as described;
use hawser_protocol::kafka::messages::{
    ListTransactionsRequest, list_transactions_response as listed,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::status_query::{UnfinishedTransaction, UnfinishedTransactions};

use super::Transactions;
use super::state::{STATUS_NAMES, State};
use crate::memory_budget::TRANSACTION_PARTITION_BYTES;
use crate::pattern::{BadPattern, Pattern};
use crate::wire::{milliseconds, text};
use crate::{Context, Cursor, Name, Workload};

/// Which transactions to list.
#[derive(Debug)]
pub struct Filter {
    states: Vec<StrBytes>,
    open_longer_than: Option<Duration>,
    pattern: Option<Pattern>,
    producers: BTreeSet<i64>,
}

impl Filter {
    pub fn new(
        request: &ListTransactionsRequest,
        workload: &mut Workload,
    ) -> Result<Self, ErrorCode> {
        let pattern = request.transactional_id_pattern.as_deref().filter(|text| !text.is_empty());
        let pattern = pattern.map(|text| Pattern::new(text, workload)).transpose();
        Ok(Self {
            states: request.state_filters.clone(),
            producers: request.producer_id_filters.iter().map(|id| id.0).collect(),
            open_longer_than: milliseconds(request.duration_filter),
            pattern: pattern.map_err(|error| match error {
                BadPattern::Invalid(_) => ErrorCode::InvalidRegularExpression,
                BadPattern::Postponed => ErrorCode::CoordinatorLoadInProgress,
            })?,
        })
    }

    pub fn unknown_states(&self) -> Vec<StrBytes> {
        let asked = self.states.iter();
        asked.filter(|state| !STATUS_NAMES.contains(&state.as_str())).cloned().collect()
    }

    fn matches(&self, id: &str, state: &State, now: Timestamp) -> bool {
        let (states, producers) = (&self.states, &self.producers);
        let age = state.unfinished().map(|(since, _)| now - since);
        (states.is_empty() || states.iter().any(|name| name == state_name(state)))
            && (producers.is_empty() || producers.contains(&state.producer.id.to_wire()))
            && self.open_longer_than.is_none_or(|least| age.is_some_and(|age| age > least))
            && self.pattern.as_ref().is_none_or(|pattern| pattern.matches(id))
    }
}

impl Transactions {
    /// Lists those of the next transactional ids that pass the filter.
    pub fn list(
        &self,
        context: &mut Context,
        cursor: &mut Cursor,
        filter: &Filter,
    ) -> Vec<listed::TransactionState> {
        let states = cursor.advance_in(|first| self.states_from(first), context.workload);
        let matching = states.iter().filter(|(id, it)| filter.matches(id, it, context.now.latest));
        let listed = matching.map(|(id, state)| {
            listed::TransactionState::default()
                .with_transactional_id(text(id).into())
                .with_producer_id(state.producer.id.to_wire().into())
                .with_transaction_state(state_name(state).into())
        });
        listed.collect()
    }

    /// This visits every live transactional id, so call it only on demand.
    pub fn unfinished(&self, now: ClusterNow, cluster: &Cluster) -> UnfinishedTransactions {
        const NAMED_PARTITIONS: usize = 10;
        let mut all = Vec::from_iter(
            self.ids.iter().filter_map(|(id, it)| Some((it.state().unfinished()?, id, it.state()))),
        );
        all.sort_unstable_by_key(|((since, _), ..)| *since);
        let oldest = all.iter().take(UnfinishedTransactions::MOST);
        let oldest = Vec::from_iter(oldest.map(|&((since, partitions), id, state)| {
            let named = partitions.iter().take(NAMED_PARTITIONS);
            let named = named
                .filter_map(|it| Some(format!("{}-{}", cluster.topic(it.topic)?.name, it.index)));
            UnfinishedTransaction {
                transactional_id: id.to_string(),
                producer_id: state.producer.id,
                state: state_name(state).to_owned(),
                open_ms: now.age_of(since).as_millis() as u64,
                timeout_ms: state.timeout.as_millis() as u64,
                partitions: named.collect(),
                partition_count: partitions.len(),
            }
        }));
        UnfinishedTransactions { left_out: all.len() - oldest.len(), oldest }
    }

    /// Those of live and of dormant ids, in one order.
    fn states_from(&self, first: Name) -> impl Iterator<Item = (Name, Cow<'_, State>)> {
        let mut live = self.ids.range(first.clone()..).peekable();
        let mut dormant = self.dormant.rows_from(first).peekable();
        std::iter::from_fn(move || {
            match dormant.next_if(|row| live.peek().is_none_or(|(id, _)| row.id < **id)) {
                Some(row) => Some((row.id.clone(), Cow::Owned(row.into_state()))),
                None => live.next().map(|(id, it)| (id.clone(), Cow::Borrowed(it.state()))),
            }
        })
    }

    /// Refuses to describe a transaction if the workload does not admit that now.
    pub fn admit_description(&self, workload: &mut Workload, id: &str) -> Result<(), ErrorCode> {
        let partitions = self.ids.get(id).map_or(0, |it| it.state().partition_count());
        workload.admit_read(partitions * TRANSACTION_PARTITION_BYTES)
    }

    pub fn describe(&self, id: &str, cluster: &Cluster) -> Option<described::TransactionState> {
        let state = match self.ids.get(id) {
            Some(live) => live.state(),
            None => &self.dormant.get(id)?.into_state(),
        };
        let (since, topics) = match state.unfinished() {
            Some((_, partitions)) => (state.start_date.get(), by_topic(partitions, cluster)),
            None => (-1, Vec::new()),
        };
        let described = described::TransactionState::default()
            .with_transaction_state(state_name(state).into())
            .with_transaction_timeout_ms(state.timeout.as_millis().try_into().unwrap_or(i32::MAX))
            .with_transaction_start_time_ms(since)
            .with_producer_id(state.producer.id.to_wire().into())
            .with_producer_epoch(state.producer.epoch.to_wire())
            .with_topics(topics);
        Some(described)
    }
}

fn state_name(state: &State) -> &'static str {
    STATUS_NAMES[usize::from(state.status())]
}

fn by_topic(partitions: &BTreeSet<PartitionId>, cluster: &Cluster) -> Vec<described::TopicData> {
    let topics = crate::by_topic(partitions.iter().copied(), cluster);
    let topics = topics.map(|(topic, indexes)| {
        described::TopicData::default()
            .with_topic(text(&topic.name).into())
            .with_partitions(indexes)
    });
    topics.collect()
}
