//! The keys of the records in `__consumer_offsets`.
//!
//! The types from 20,000 on are Hawser's own. Their numbers are far above Kafka's, and Kafka's readers skip
//! the types that they do not know.

use hawser_model::metadata::Cluster;
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::wire::Reader;

use crate::wire::read_name;
use crate::{Name, Record, Unreadable};

const OFFSET_COMMIT: i16 = 1;
const GROUP_METADATA: i16 = 2;
const CONSUMER_GROUP_METADATA: i16 = 3;
const CONSUMER_GROUP_MEMBER_METADATA: i16 = 5;
const CONSUMER_GROUP_TARGET_ASSIGNMENT_MEMBER: i16 = 7;
const CONSUMER_GROUP_CURRENT_MEMBER_ASSIGNMENT: i16 = 8;
const DEPARTURE: i16 = 20_000;
const DELETION: i16 = 20_001;
const SILENCE: i16 = 20_002;
const OWNER: i16 = 20_003;
const SHARE_GROUP: i16 = 20_004;
const SHARE_MEMBER: i16 = 20_005;
const SHARE_STATE: i16 = 20_010;

/// The part of a group that a record holds.
#[derive(Debug)]
pub enum Item {
    Offset(TopicPartition),
    /// A classic group, with all its members.
    ClassicGroup,
    /// The epoch of a consumer-protocol group. Each member has the next three records.
    ConsumerGroup,
    MemberMetadata(Name),
    TargetAssignment(Name),
    CurrentAssignment(Name),
    /// This member has left a classic group since the group's record was written.
    Departure(Name),
    /// The group's deletion has begun. The tombstones of its offsets follow, and then its own.
    Deletion,
    /// For how long coordinators have waited in vain to hear from this member.
    Silence(Name),
    /// The user to whose share of the memory budget the group is charged.
    Owner,
    /// The epoch of a share group, and the topics that it has subscribed to.
    ShareGroup,
    ShareMember(Name),
    /// What a share group has done in this partition.
    ShareState(PartitionId),
}

/// A partition as a key names it. A topic that is deleted and created again has the same keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicPartition {
    pub topic: Name,
    pub index: u32,
}

impl TopicPartition {
    /// `None` if the topic has been deleted.
    pub fn of(partition: PartitionId, cluster: &Cluster) -> Option<Self> {
        Some(Self {
            topic: cluster.topic(partition.topic)?.name.as_str().into(),
            index: partition.index,
        })
    }
}

impl Item {
    pub fn is_of_members(&self) -> bool {
        !matches!(
            self,
            Self::Offset(_) | Self::Deletion | Self::Silence(_) | Self::Owner | Self::ShareState(_)
        )
    }

    /// The record that has this item's key, and no value yet.
    pub fn key(&self, group: &str) -> Record {
        let (key_type, name) = match self {
            Self::Offset(partition) => (OFFSET_COMMIT, Some(&partition.topic)),
            Self::ClassicGroup => (GROUP_METADATA, None),
            Self::ConsumerGroup => (CONSUMER_GROUP_METADATA, None),
            Self::MemberMetadata(id) => (CONSUMER_GROUP_MEMBER_METADATA, Some(id)),
            Self::TargetAssignment(id) => (CONSUMER_GROUP_TARGET_ASSIGNMENT_MEMBER, Some(id)),
            Self::CurrentAssignment(id) => (CONSUMER_GROUP_CURRENT_MEMBER_ASSIGNMENT, Some(id)),
            Self::Departure(id) => (DEPARTURE, Some(id)),
            Self::Deletion => (DELETION, None),
            Self::Silence(id) => (SILENCE, Some(id)),
            Self::Owner => (OWNER, None),
            Self::ShareGroup => (SHARE_GROUP, None),
            Self::ShareMember(id) => (SHARE_MEMBER, Some(id)),
            Self::ShareState(_) => (SHARE_STATE, None),
        };
        Record::tombstone(key_type, |to| {
            to.string(Some(group));
            name.into_iter().for_each(|name| to.string(Some(name)));
            if let Self::Offset(partition) = self {
                to.i32(partition.index.cast_signed());
            } else if let Self::ShareState(partition) = self {
                to.i32(partition.topic.get().cast_signed());
                to.i32(partition.index.cast_signed());
            }
        })
    }

    /// Reads a record's group id and item.
    pub fn of(record: &Record) -> Result<(Name, Self), Unreadable> {
        let read_item: fn(&mut Reader) -> Option<Self> = match record.key_type()? {
            OFFSET_COMMIT => |from| {
                let (topic, index) = (read_name(from)?, from.i32()?.cast_unsigned());
                Some(Self::Offset(TopicPartition { topic, index }))
            },
            GROUP_METADATA => |_| Some(Self::ClassicGroup),
            CONSUMER_GROUP_METADATA => |_| Some(Self::ConsumerGroup),
            CONSUMER_GROUP_MEMBER_METADATA => |from| read_name(from).map(Self::MemberMetadata),
            CONSUMER_GROUP_TARGET_ASSIGNMENT_MEMBER => {
                |from| read_name(from).map(Self::TargetAssignment)
            }
            CONSUMER_GROUP_CURRENT_MEMBER_ASSIGNMENT => {
                |from| read_name(from).map(Self::CurrentAssignment)
            }
            DEPARTURE => |from| read_name(from).map(Self::Departure),
            DELETION => |_| Some(Self::Deletion),
            SILENCE => |from| read_name(from).map(Self::Silence),
            OWNER => |_| Some(Self::Owner),
            SHARE_GROUP => |_| Some(Self::ShareGroup),
            SHARE_MEMBER => |from| read_name(from).map(Self::ShareMember),
            SHARE_STATE => |from| {
                let (topic, index) =
                    (TopicId::new(from.i32()?.cast_unsigned()), from.i32()?.cast_unsigned());
                Some(Self::ShareState(PartitionId { topic, index }))
            },
            other => return Err(Unreadable::Type(other)),
        };
        record.read_key(|from| Some((read_name(from)?, read_item(from)?)))
    }
}
