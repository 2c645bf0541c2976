//! A transactional id's state as Kafka's `TransactionLogKey` and `TransactionLogValue`.

use std::collections::{BTreeMap, BTreeSet};

use hawser_format::FeatureLevel;
use hawser_model::metadata::{Cluster, Truncation};
use hawser_model::{ClusterNow, PartitionId, ProducerIdentity, Timestamp, TransactionSerial};
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::kafka::wire::{Reader, Writer};
use hawser_protocol::peer::transaction::Marker;

use super::marker_history::MarkerHistory;
use super::state::{Phase, State};
use super::survey::Knowledge;
use crate::Name;
use crate::record::{Record, Schema, Unreadable};
use crate::wire::{by_topic, milliseconds, read_name};

const OWNER_LEVEL: FeatureLevel = FeatureLevel::new(3);
const KEY_TYPE: i16 = 0;
const VALUE: Schema = Schema { name: "TransactionLogValue", version: 1, flexible: true };

struct TransactionExtras {
    serial: TransactionSerial,
    former: Option<ProducerIdentity>,
    /// The producer id and epoch that the markers carry, while they are on their way.
    marked_as: Option<ProducerIdentity>,
    /// The value lists these by name, for Kafka's readers. A name may pass to a new topic, and this
    /// broker may not yet know the name of a topic that another broker has added.
    partitions: BTreeSet<PartitionId>,
    earlier_truncations: BTreeMap<PartitionId, Truncation>,
    owner: Option<Name>,
    markers: MarkerHistory,
    knowledge: Knowledge,
    earlier_gaps: BTreeMap<PartitionId, u64>,
}

hawser_format::schema! {
    struct TransactionExtras {
        0 serial: TransactionSerial,
        1 former: Option<ProducerIdentity>,
        2 marked_as: Option<ProducerIdentity>,
        3 partitions: BTreeSet<PartitionId>,
        4 earlier_truncations: BTreeMap<PartitionId, Truncation>,
        5 owner: Option<Name> [since 3],
        6 markers: MarkerHistory [since 3],
        7 knowledge: Knowledge [since 3],
        8 earlier_gaps: BTreeMap<PartitionId, u64> [since 3],
    }
}

pub fn tombstone(id: &str) -> Record {
    Record::tombstone(KEY_TYPE, |to| to.string(Some(id)))
}

pub fn write(id: &str, state: &State, cluster: &Cluster, now: ClusterNow) -> Record {
    let extras = TransactionExtras {
        serial: state.serial,
        former: state.former,
        marked_as: state.marker().map(|marker| marker.producer),
        partitions: state.unfinished().map(|(_, all)| all.clone()).unwrap_or_default(),
        earlier_truncations: state.earlier_truncations.clone(),
        owner: state.owner.clone().filter(|_| cluster.feature_level() >= OWNER_LEVEL),
        markers: state.markers.clone(),
        knowledge: state.knowledge,
        earlier_gaps: state.earlier_gaps.clone(),
    };
    let is_extended = extras.owner.is_some()
        || extras.markers != MarkerHistory::default()
        || !extras.earlier_gaps.is_empty()
        || extras.knowledge != Knowledge::Whole;
    let level = if is_extended { OWNER_LEVEL } else { FeatureLevel::OLDEST };
    let key = tombstone(id).written_at(now);
    key.with_value(VALUE, |to| write_value(to, state, cluster, now)).with_extras_at(level, &extras)
}

/// Returns the transactional id, and its state unless it has expired.
pub fn read(record: &Record) -> Result<(Name, Option<State>), Unreadable> {
    let id = match record.key_type()? {
        KEY_TYPE => record.read_key(read_name)?,
        other => return Err(Unreadable::Type(other)),
    };
    if record.is_tombstone() {
        return Ok((id, None));
    }
    let extras = record.read_extras()?;
    Ok((id, Some(record.read_value(VALUE, |from| read_value(from, record, extras))?)))
}

fn write_value(to: &mut Writer, state: &State, cluster: &Cluster, now: ClusterNow) {
    to.i64(state.producer.id.to_wire());
    to.i16(state.producer.epoch.to_wire());
    to.milliseconds(state.timeout);
    to.i8(state.status().cast_signed());
    let partitions = state.unfinished().into_iter().flat_map(|(_, all)| all).copied();
    to.array(Vec::from_iter(by_topic(partitions, cluster)), |to, (topic, indexes)| {
        to.string(Some(&topic.name));
        to.array(indexes, Writer::i32);
        to.no_tags();
    });
    to.i64(now.date_of(state.updated_at).get());
    to.i64(state.unfinished().map_or(-1, |(since, _)| now.date_of(since).get()));
    to.no_tags();
}

fn read_value(from: &mut Reader, record: &Record, extras: TransactionExtras) -> Option<State> {
    let TransactionExtras {
        serial,
        former,
        marked_as,
        partitions,
        earlier_truncations,
        owner,
        markers,
        knowledge,
        earlier_gaps,
    } = extras;
    let producer = ProducerIdentity::from_wire(from.i64()?, from.i16()?)?;
    let (timeout, status) = (milliseconds(from.i32()?)?, from.i8()?);
    from.array(|from| Some((read_name(from)?, from.array(Reader::i32)?, from.no_tags()?)))?;
    let [updated_at, since] =
        [from.i64()?, from.i64()?].map(|it| record.stamp_of(Timestamp::new(it)));
    from.no_tags()?;
    let marker = |outcome| Some(Marker { producer: marked_as?, serial, outcome });
    let phase = match status {
        0 => Phase::Idle { last: None },
        1 => Phase::Open { since, partitions },
        2 => Phase::Ending { since, marker: marker(Commit)?, unmarked: partitions },
        3 => Phase::Ending { since, marker: marker(Abort)?, unmarked: partitions },
        4 => Phase::Idle { last: Some(Commit) },
        5 => Phase::Idle { last: Some(Abort) },
        _ => return None,
    };
    Some(State {
        producer,
        former,
        timeout,
        serial,
        earlier_truncations,
        earlier_gaps,
        markers,
        knowledge,
        phase,
        updated_at,
        owner,
    })
}
