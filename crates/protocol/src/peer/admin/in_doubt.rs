//! The transactions that a loss has left for an operator to decide.

use hawser_model::metadata::{Partition, Position, TornTransaction};
use hawser_model::{
    NodeId, Offset, PartitionId, ProducerEpoch, ProducerId, Suspects, TransactionSerial,
};
use serde::{Deserialize, Serialize};

use super::Operation;
use crate::batch::Outcome;
use crate::kafka::StrBytes;
use crate::kafka::messages::WriteTxnMarkersRequest;
use crate::kafka::messages::write_txn_markers_request::{
    WritableTxnMarker, WritableTxnMarkerTopic,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionStatus {
    /// How many transactions are in doubt, counting each once for each of its partitions.
    pub in_doubt: u32,
    /// The first of them. The others are listed once these are decided.
    pub listed: Vec<TransactionInDoubt>,
    /// The brokers that wait for a transaction coordinator's answer, and may then list more.
    pub searching: Vec<NodeId>,
    /// The position of the metadata log.
    pub position: Position,
    /// Every running broker has reported what the losses up to this position have left in doubt.
    pub searched_to: Position,
}

/// What one transaction has in one partition. `read_committed` consumers wait at its first offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionInDoubt {
    pub topic: String,
    pub partition: PartitionId,
    pub first_offset: Offset,
    pub producer_id: ProducerId,
    /// `None` if no coordinator remembers it.
    pub transactional_id: Option<String>,
    pub cause: Doubt,
    /// What its coordinator has decided, and so how it ends in its other partitions, if that is known.
    pub decided: Option<Outcome>,
    /// If its marker or its decision may be lost: which of its producer's transactions it can be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub among: Option<Suspects>,
}

/// Why a transaction is in doubt. One that is open comes with its producer epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// It is open, and its partition may have lost its marker or some of its records.
    PartitionLoss(ProducerEpoch),
    /// It is open, and its coordinator may have lost its decision.
    CoordinatorLoss(ProducerEpoch),
    /// It has committed, and may have had records among those that were given up.
    MayBeTorn,
    /// Its marker may be among those, and the producer state that knew its outcome is lost too.
    Unmarked,
}

/// The open transactions that are in doubt in the partitions which one broker leads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DoubtReport {
    pub in_doubt: u32,
    pub listed: Vec<TransactionInDoubt>,
    pub is_searching: bool,
    /// The ended ones about which the coordinators have answered.
    pub unmarked: Vec<TransactionInDoubt>,
    /// Those for [`hawser_model::metadata::WriteOff::torn_elsewhere`] that the metadata lacks. Each has its
    /// serial number, unless it covers several.
    pub torn_elsewhere: Vec<(PartitionId, (TornTransaction, Option<TransactionSerial>))>,
}

impl TransactionStatus {
    pub fn is_settled(&self) -> bool {
        self.in_doubt == 0 && self.searching.is_empty()
    }
}

impl TransactionInDoubt {
    /// Those that a partition's metadata lists. Only its leader knows of the open ones.
    pub fn ended_in(
        topic: &str,
        id: PartitionId,
        partition: &Partition,
    ) -> impl Iterator<Item = Self> {
        let written_off = partition.written_off.iter();
        let lists = written_off
            .flat_map(|it| [(&it.in_doubt, Doubt::MayBeTorn), (&it.unmarked, Doubt::Unmarked)]);
        let all = lists.flat_map(|(list, cause)| list.iter().map(move |it| (it, cause)));
        all.filter(|(it, _)| it.offsets.end > partition.start.offset).map(move |(it, cause)| Self {
            topic: topic.to_owned(),
            partition: id,
            first_offset: it.offsets.start,
            producer_id: it.producer,
            transactional_id: None,
            cause,
            decided: (cause == Doubt::MayBeTorn).then_some(Outcome::Commit),
            among: partition.written_off.as_ref().and_then(|all| all.suspects_for(it)),
        })
    }

    /// The request to its partition's leader that decides it. `None` unless it is open.
    pub fn marker_request(&self, outcome: Outcome) -> Option<WriteTxnMarkersRequest> {
        let (Doubt::PartitionLoss(epoch) | Doubt::CoordinatorLoss(epoch)) = self.cause else {
            return None;
        };
        let topic = WritableTxnMarkerTopic::default()
            .with_name(StrBytes::from(self.topic.clone()).into())
            .with_partition_indexes(vec![self.partition.index.cast_signed()]);
        let marker = WritableTxnMarker::default()
            .with_producer_id(self.producer_id.to_wire().into())
            .with_producer_epoch(epoch.to_wire())
            .with_transaction_result(outcome == Outcome::Commit)
            .with_topics(vec![topic]);
        Some(WriteTxnMarkersRequest::default().with_markers(vec![marker]))
    }

    /// What must go ahead of its abort if its outcome is unknown, and no other partition is to show a part of it.
    pub fn doubting(&self) -> Option<Operation> {
        let Self { partition, producer_id: producer, among, decided, .. } = *self;
        let among = among.filter(|it| decided.is_none() && it.last.is_some() && !it.is_empty())?;
        Some(Operation::DoubtTransactions { partition, producer, among })
    }

    /// The operation that decides it if it is not open.
    pub fn operation(&self, outcome: Outcome) -> Operation {
        let Self { partition, producer_id: producer, first_offset, among, .. } = *self;
        // Unless it is known to have committed, an abort is the operator's word that it has not.
        let is_shown_elsewhere = self.decided == Some(Outcome::Commit);
        let among = among.map(|it| match it.last {
            Some(_) if !is_shown_elsewhere => Suspects { last: Some(it.after), ..it },
            _ => it,
        });
        Operation::DecideTransaction { partition, producer, first_offset, outcome, among }
    }
}

hawser_format::schema! {
    struct TransactionStatus {
        0 in_doubt: u32, 1 listed: Vec<TransactionInDoubt>, 2 searching: Vec<NodeId>,
        3 position: Position, 4 searched_to: Position,
    }
    struct TransactionInDoubt {
        0 topic: String, 1 partition: PartitionId, 2 first_offset: Offset, 3 producer_id: ProducerId,
        4 transactional_id: Option<String>, 5 cause: Doubt, 6 decided: Option<Outcome>,
        7 among: Option<Suspects> [since 6, ignorable],
    }
    enum Doubt {
        0 PartitionLoss(epoch: ProducerEpoch), 1 CoordinatorLoss(epoch: ProducerEpoch), 2 MayBeTorn,
        3 Unmarked,
    }
    struct DoubtReport {
        0 in_doubt: u32, 1 listed: Vec<TransactionInDoubt>, 2 is_searching: bool,
        3 unmarked: Vec<TransactionInDoubt> [since 5, ignorable],
        4 torn_elsewhere: Vec<(PartitionId, (TornTransaction, Option<TransactionSerial>))> [since 6, ignorable],
    }
}
