//! A transactional id's state as Kafka's `TransactionLogKey` and `TransactionLogValue`.

use std::collections::{BTreeMap, BTreeSet};

use hawser_format::Obsolete;
use hawser_model::metadata::{Cluster, Truncation};
use hawser_model::{ClusterNow, PartitionId, ProducerIdentity, Timestamp, TransactionSerial};
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::kafka::wire::{Reader, Writer};
use hawser_protocol::peer::transaction::{Ended, Marker};

use super::state::{Outcomes, Phase, Retired, State};
use crate::Name;
use crate::record::{Record, Schema, Unreadable};
use crate::wire::{by_topic, milliseconds, read_name};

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
    marker_history: Obsolete,
    survey: Obsolete,
    earlier_gaps: BTreeMap<PartitionId, u64>,
    retired: Vec<Retired>,
    /// The cluster time at which the unfinished transaction began. The value has the date.
    since: Option<Timestamp>,
    /// `None` below feature level 5.
    outcomes: Option<Outcomes>,
    has_repeated_no_end: bool,
    last_repeatable_end: Option<Ended>,
    last_abort: Option<Ended>,
}

hawser_format::schema! {
    struct TransactionExtras {
        0 serial: TransactionSerial,
        1 former: Option<ProducerIdentity>,
        2 marked_as: Option<ProducerIdentity>,
        3 partitions: BTreeSet<PartitionId>,
        4 earlier_truncations: BTreeMap<PartitionId, Truncation>,
        5 owner: Option<Name> [optional],
        6 marker_history: Obsolete [optional],
        7 survey: Obsolete [optional],
        8 earlier_gaps: BTreeMap<PartitionId, u64> [optional],
        9 retired: Vec<Retired> [optional],
        10 since: Option<Timestamp> [optional],
        15 outcomes: Option<Outcomes> [since 5, ignorable],
        20 has_repeated_no_end: bool [since 5, ignorable],
        21 last_repeatable_end: Option<Ended> [since 5, ignorable],
        22 last_abort: Option<Ended> [since 5, ignorable],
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
        owner: state.owner.clone(),
        marker_history: Obsolete,
        survey: Obsolete,
        earlier_gaps: state.earlier_gaps.clone(),
        retired: state.retired.clone(),
        since: state.unfinished().map(|(since, _)| since),
        outcomes: Some(state.outcomes.clone()),
        has_repeated_no_end: state.last_repeatable_end.is_none(),
        last_repeatable_end: state.last_repeatable_end,
        last_abort: state.last_abort,
    };
    let key = tombstone(id).written_at(now);
    let extras = Some(hawser_format::encode(&extras, cluster.feature_level()));
    Record { extras, ..key.with_value(VALUE, |to| write_value(to, state, cluster, now)) }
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
    to.i64(state.unfinished().map_or(-1, |_| state.start_date.get()));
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
        marker_history: Obsolete,
        survey: Obsolete,
        earlier_gaps,
        retired,
        since,
        outcomes,
        has_repeated_no_end,
        last_repeatable_end,
        last_abort,
    } = extras;
    let producer = ProducerIdentity::from_wire(from.i64()?, from.i16()?)?;
    let (timeout, status) = (milliseconds(from.i32()?)?, from.i8()?);
    from.array(|from| Some((read_name(from)?, from.array(Reader::i32)?, from.no_tags()?)))?;
    let [updated_on, start_date] = [from.i64()?, from.i64()?].map(Timestamp::new);
    let (updated_at, since) =
        (record.stamp_of(updated_on), since.unwrap_or(record.stamp_of(start_date)));
    from.no_tags()?;
    // Below feature level 5, any EndTxn so far may have been repeated.
    let last_repeatable_end = last_repeatable_end
        .or(Some(Ended { serial, at: updated_at }))
        .filter(|_| !has_repeated_no_end);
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
    let outcomes = outcomes.unwrap_or_else(|| match phase {
        Phase::Open { .. } => Outcomes::of_one(serial, None, true),
        Phase::Ending { marker, .. } => Outcomes::of_one(serial, Some(marker.outcome), false),
        // An idle id's abort may be that of an empty transaction, which has no serial number.
        Phase::Idle { last } => Outcomes::of_one(serial, last.filter(|&it| it == Commit), false),
    });
    Some(State {
        outcomes,
        last_repeatable_end,
        last_abort,
        producer,
        former,
        timeout,
        serial,
        earlier_truncations,
        earlier_gaps,
        retired,
        phase,
        start_date,
        updated_at,
        owner,
    })
}
