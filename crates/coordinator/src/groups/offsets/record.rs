//! A committed offset as Kafka's `OffsetCommitValue`.
//!
//! It is written in version 3, as Kafka 4.0 does. Later releases write version 4, which has a field
//! for the topic's id, but which older releases of Burrow and kminion cannot read.

use hawser_model::{LeaderEpoch, Offset, Timestamp, TopicId};

use super::{Committed, Stored};
use crate::record::{Record, Schema, Unreadable};

const USUAL: Schema = Schema { name: "OffsetCommitValue", version: 3, flexible: false };

/// The only version with an expiry time. It has no leader epoch, but neither have the requests
/// that can set a retention.
const EXPIRING: Schema = Schema { version: 1, ..USUAL };

struct OffsetExtras {
    topic: TopicId,
    is_copied: bool,
    left_at: Option<Offset>,
    is_by_member: bool,
}

hawser_format::schema! {
    struct OffsetExtras {
        0 topic: TopicId, 10 is_copied: bool [optional], 11 left_at: Option<Offset> [since 5],
        12 is_by_member: bool [since 5],
    }
}

impl Stored {
    pub fn write(&self, key: Record) -> Record {
        let Committed { offset, leader_epoch, ref metadata, at, retention } = self.committed;
        let at = key.date_of(at);
        let record = key.with_value(if retention.is_some() { EXPIRING } else { USUAL }, |to| {
            to.i64(offset);
            if retention.is_none() {
                to.i32(leader_epoch.map_or(-1, LeaderEpoch::to_wire));
            }
            to.string(Some(metadata));
            to.i64(at.get());
            if let Some(retention) = retention {
                to.i64((at + retention).get());
            }
        });
        record.with_extras(&OffsetExtras {
            topic: self.topic,
            is_copied: self.is_copied,
            left_at: self.left_at,
            is_by_member: self.is_by_member,
        })
    }

    pub fn read(record: &Record) -> Result<Self, Unreadable> {
        let expires = record.has_version(EXPIRING);
        let committed = record.read_value(if expires { EXPIRING } else { USUAL }, |from| {
            let offset = from.i64()?;
            let leader_epoch = if expires { None } else { LeaderEpoch::from_wire(from.i32()?) };
            let metadata = from.nullable_string()??.to_string();
            let at = Timestamp::new(from.i64()?);
            let retention = if expires { Some(Timestamp::new(from.i64()?) - at) } else { None };
            Some(Committed { offset, leader_epoch, metadata, at: record.stamp_of(at), retention })
        })?;
        let OffsetExtras { topic, is_copied, left_at, is_by_member } = record.read_extras()?;
        Ok(Self { topic, committed, is_copied, left_at, is_by_member })
    }
}
