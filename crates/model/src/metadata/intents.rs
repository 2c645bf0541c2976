//! What has been asked for beyond where the replicas are now. It is in the metadata that brokers store,
//! so that a recovery brings it back.

use std::collections::{BTreeMap, BTreeSet};

use super::LogStart;
use crate::{DiskId, NodeId, PartitionId, ProducerId, Suspects, TopicId, TransactionSerial};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Intent {
    /// Nothing is to stay on this broker, or on this disk of it.
    Drain(NodeId, Option<DiskId>),
    /// An operator has placed the partition. Its value is the most replicas that were put in one rack.
    Pin(PartitionId),
    /// A standalone node created the topic with fewer replicas than the default.
    Grow(TopicId),
    Rebalance,
    /// The log is to start here, once half of the brokers have stored that.
    Start(PartitionId, LogStart),
    /// An operator has aborted one of these transactions in that partition, which had lost its marker. So each
    /// that has committed is in doubt in the others.
    Doubt(ProducerId, Suspects, PartitionId),
    /// This transaction has lost a batch in that partition, and is to be hidden in its others too. For one that a
    /// mirror's source has torn, it is the default id, which no partition has.
    Hide(ProducerId, TransactionSerial, PartitionId),
}

impl Intent {
    /// The value of a [`Self::Hide`] that an operator has asked for. It holds in compacted topics too.
    pub const ABORTED: u32 = 1;
}

/// The transactions of one producer that a partition must not show unasked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sought {
    pub torn: Vec<TransactionSerial>,
    /// Those of them that an operator has aborted.
    pub aborted: Vec<TransactionSerial>,
    pub suspects: Vec<Suspects>,
}

impl Sought {
    pub fn is_empty(&self) -> bool {
        self.torn.is_empty() && self.suspects.is_empty()
    }

    pub fn has_any_after(&self, serial: TransactionSerial) -> bool {
        self.torn.iter().any(|it| it.is_after(serial))
            || self.suspects.iter().any(|it| it.last.is_none_or(|last| last.follows(serial)))
    }
}

/// Those that are in force. The value is 0 unless the kind says otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Intents(BTreeMap<Intent, u32>);

impl Intents {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Intent, u32)> {
        self.0.iter().map(|(&intent, &value)| (intent, value))
    }

    /// The announced log starts of the partitions from `first` on, in ascending order.
    pub fn starts_from(&self, first: PartitionId) -> impl Iterator<Item = (PartitionId, LogStart)> {
        let later = self.0.range(Intent::Start(first, LogStart::default())..);
        later.map_while(|(intent, _)| match *intent {
            Intent::Start(id, start) => Some((id, start)),
            _ => None,
        })
    }

    pub fn starts_of(&self, id: PartitionId) -> impl Iterator<Item = LogStart> {
        self.starts_from(id).take_while(move |it| it.0 == id).map(|it| it.1)
    }

    /// The producer's transactions that losses in other partitions than this have torn, or may have.
    pub fn torn_elsewhere(&self, producer: ProducerId, here: PartitionId) -> Sought {
        // These kinds sort last, and nearly every fetch finds none.
        if !matches!(self.0.last_key_value(), Some((Intent::Doubt(..) | Intent::Hide(..), _))) {
            return Sought::default();
        }
        let later = self.0.range(Intent::Hide(producer, Default::default(), Default::default())..);
        let own = later.map_while(|(intent, &value)| match *intent {
            Intent::Hide(by, serial, torn_in) if by == producer => Some((serial, torn_in, value)),
            _ => None,
        });
        let own = own.filter(|it| it.1 != here);
        let suspects = self.doubts_from(producer).take_while(|it| it.0 == producer);
        Sought {
            torn: own.clone().map(|it| it.0).collect(),
            aborted: own.filter(|it| it.2 == Intent::ABORTED).map(|it| it.0).collect(),
            suspects: suspects.filter(|it| it.2 != here).map(|it| it.1).collect(),
        }
    }

    /// Each [`Intent::Doubt`] of the producers from `first` on, in ascending order.
    pub fn doubts_from(
        &self,
        first: ProducerId,
    ) -> impl Iterator<Item = (ProducerId, Suspects, PartitionId)> {
        let least = Suspects { after: Default::default(), last: None, has_committed: false };
        self.0.range(Intent::Doubt(first, least, Default::default())..).map_while(|(intent, _)| {
            let Intent::Doubt(producer, suspects, lost_in) = *intent else { return None };
            Some((producer, suspects, lost_in))
        })
    }

    /// The producer of each [`Intent::Doubt`] and [`Intent::Hide`].
    pub fn sought_producers(&self) -> impl Iterator<Item = ProducerId> {
        self.0.keys().rev().map_while(|intent| match *intent {
            Intent::Doubt(producer, ..) | Intent::Hide(producer, ..) => Some(producer),
            _ => None,
        })
    }

    /// Every transaction that is hidden since it has lost a batch, here or at a mirror's source.
    pub fn torn(&self) -> BTreeSet<(ProducerId, TransactionSerial)> {
        let hidden = self.0.keys().rev().map_while(|intent| match *intent {
            Intent::Hide(producer, serial, _) => Some((producer, serial)),
            _ => None,
        });
        hidden.collect()
    }

    /// Whether an operator has drained this disk or, for `None`, the whole broker.
    pub fn is_drained(&self, broker: NodeId, disk: Option<DiskId>) -> bool {
        self.0.contains_key(&Intent::Drain(broker, disk))
    }

    pub(super) fn set(&mut self, intent: Intent, value: Option<u32>) {
        match value {
            Some(value) => self.0.insert(intent, value),
            None => self.0.remove(&intent),
        };
    }

    pub(super) fn forget_topic(&mut self, topic: TopicId) {
        let pin = |index| Intent::Pin(PartitionId { topic, index });
        self.0.extract_if(pin(0)..=pin(u32::MAX), |_, _| true).for_each(drop);
        self.0.remove(&Intent::Grow(topic));
    }

    pub(super) fn forget_broker(&mut self, broker: NodeId) {
        let all = Intent::Drain(broker, None)..=Intent::Drain(broker, Some(DiskId::new(u64::MAX)));
        self.0.extract_if(all, |_, _| true).for_each(drop);
    }
}

hawser_format::schema! {
    enum Intent {
        0 Drain(broker: NodeId, disk: Option<DiskId>),
        1 Pin(partition: PartitionId),
        2 Grow(topic: TopicId),
        3 Rebalance,
        4 Start(partition: PartitionId, start: LogStart),
        5 Hide(producer: ProducerId, serial: TransactionSerial, torn_in: PartitionId),
        6 Doubt(producer: ProducerId, suspects: Suspects, lost_in: PartitionId) [since 6],
    }
    newtype Intents(BTreeMap<Intent, u32>)
}
