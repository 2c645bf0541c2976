//! A consumer-protocol group in Kafka's records: one for its epoch, and three for each member.
//!
//! # Invariant
//!
//! A member's three records are always written, and erased, together. So if compaction has removed
//! one of them, a later batch replaces the other two as well.

use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_model::{MetadataLogId, PartitionId, Timestamp, TopicId};
use hawser_protocol::kafka::wire::{Reader, Writer};

use super::assignor::Assignor;
use super::member::{ClassicMember, LEAVE_TEMPORARILY, Member, Profile};
use super::subscription::Subscription;
use super::{Consumer, Revision};
use crate::Name;
use crate::groups::client::Client;
use crate::groups::key::Item;
use crate::groups::scope::Scope;
use crate::record::{Record, Schema, Unreadable};
use crate::wire::{milliseconds, read_bytes, read_name, read_nullable_name};

const GROUP: Schema = Schema { name: "ConsumerGroupMetadataValue", version: 0, flexible: true };
const METADATA: Schema = Schema { name: "ConsumerGroupMemberMetadataValue", ..GROUP };
const TARGET: Schema = Schema { name: "ConsumerGroupTargetAssignmentMemberValue", ..GROUP };
const CURRENT: Schema = Schema { name: "ConsumerGroupCurrentMemberAssignmentValue", ..GROUP };

const CLASSIC_MEMBER_TAG: u8 = 0;
const ASSIGNMENT_EPOCHS_TAG: u8 = 0;

/// The values of Kafka's `MemberState`.
const STABLE: i8 = 0;
const UNREVOKED_PARTITIONS: i8 = 1;
const UNRELEASED_PARTITIONS: i8 = 2;

struct ConsumerGroupExtras {
    changed_at: Timestamp,
}

struct MemberMetadataExtras {
    user: Option<Name>,
}

struct CurrentAssignmentExtras {
    /// While a static member is away, the value has [`LEAVE_TEMPORARILY`] in place of its epoch.
    epoch: i32,
}

hawser_format::schema! {
    struct ConsumerGroupExtras { 0 changed_at: Timestamp }
    struct MemberMetadataExtras { 0 user: Option<Name> }
    struct CurrentAssignmentExtras { 0 epoch: i32 }
}

impl Consumer {
    pub fn erase(self, scope: &mut Scope) {
        self.members.keys().for_each(|id| erase_member(scope, id));
        scope.erase(Item::ConsumerGroup);
    }

    pub fn replay(&mut self, item: Item, record: &Record) -> Result<(), Unreadable> {
        match item {
            Item::MemberMetadata(id) if record.is_tombstone() => _ = self.members.remove(&id),
            _ if record.is_tombstone() => {}
            Item::MemberMetadata(id) => {
                let extras = record.read_extras()?;
                let profile = record.read_value(METADATA, |from| read_metadata(from, extras))?;
                self.members.insert(id, Member::new(profile));
            }
            Item::TargetAssignment(id) if let Some(member) = self.members.get_mut(&id) => {
                record.read_value(TARGET, |from| read_target(from, &mut member.profile))?;
            }
            Item::CurrentAssignment(id) if let Some(member) = self.members.get_mut(&id) => {
                let extras = record.read_extras()?;
                record
                    .read_value(CURRENT, |from| read_current(from, extras, &mut member.profile))?;
            }
            Item::ConsumerGroup => {
                let ConsumerGroupExtras { changed_at } = record.read_extras()?;
                let epoch = record
                    .read_value(GROUP, |from| from.i32().filter(|_| from.no_tags().is_some()))?;
                self.revision = Revision { epoch, changed_at };
            }
            _ => {}
        }
        Ok(())
    }
}

pub(super) fn save_epoch(scope: &mut Scope, &Revision { epoch, changed_at }: &Revision) {
    scope.write(Item::ConsumerGroup, |key| {
        let record = key.with_value(GROUP, |to| {
            to.i32(epoch);
            to.no_tags();
        });
        record.with_extras(&ConsumerGroupExtras { changed_at })
    });
}

pub fn save_member(scope: &mut Scope, id: &Name, member: &Profile) {
    let cluster = scope.cluster;
    scope.write(Item::MemberMetadata(id.clone()), |key| {
        let extras = MemberMetadataExtras { user: member.client.user.clone() };
        key.with_value(METADATA, |to| write_metadata(to, member)).with_extras(&extras)
    });
    scope.write(Item::TargetAssignment(id.clone()), |key| {
        key.with_value(TARGET, |to| write_target(to, member, cluster))
    });
    scope.write(Item::CurrentAssignment(id.clone()), |key| {
        let extras = CurrentAssignmentExtras { epoch: member.epoch };
        key.with_value(CURRENT, |to| write_current(to, member, cluster)).with_extras(&extras)
    });
}

pub fn erase_member(scope: &mut Scope, id: &Name) {
    for item in [Item::CurrentAssignment, Item::TargetAssignment, Item::MemberMetadata] {
        scope.erase(item(id.clone()));
    }
}

fn write_metadata(to: &mut Writer, member: &Profile) {
    to.string(member.instance.as_deref());
    to.string(member.rack.as_deref());
    member.client.write(to);
    to.array(member.subscription.topics.names().iter(), |to, topic| to.string(Some(topic)));
    to.string(member.subscription.pattern.as_deref());
    to.milliseconds(member.rebalance_timeout);
    to.string(member.assignor.map(Assignor::name));
    to.only_tag(CLASSIC_MEMBER_TAG, |to| {
        // The field begins with whether it is not null. Left out, it would be empty and not null.
        to.i8(member.classic_member.is_some().into());
        let Some(classic_member) = &member.classic_member else { return };
        to.milliseconds(classic_member.session_timeout);
        to.array(&classic_member.protocols, |to, (name, metadata)| {
            to.string(Some(name));
            to.bytes(metadata);
            to.no_tags();
        });
        to.no_tags();
    });
}

fn read_metadata(from: &mut Reader, extras: MemberMetadataExtras) -> Option<Profile> {
    let (instance, rack) = (read_nullable_name(from)?, read_nullable_name(from)?);
    let mut member = Profile { rack, ..Profile::new(instance, Client::read(from, extras.user)?) };
    let topics = from.array(read_name)?.into_iter().collect();
    let pattern = read_nullable_name(from)?;
    member.subscription = Subscription { topics, pattern, viewer: None }.made_by(&member.client);
    member.rebalance_timeout = milliseconds(from.i32()?)?;
    if let Some(name) = from.nullable_string()? {
        member.assignor = Some(Assignor::named(&name)?);
    }
    let mut from = from.only_tag(CLASSIC_MEMBER_TAG)?;
    if from.i8()? == 1 {
        let session_timeout = milliseconds(from.i32()?)?;
        let protocols = from.array(|from| {
            let protocol = (read_name(from)?, read_bytes(from)?);
            from.no_tags().map(|()| protocol)
        })?;
        from.no_tags()?;
        member.classic_member = Some(ClassicMember { session_timeout, protocols });
    }
    Some(member)
}

fn write_target(to: &mut Writer, member: &Profile, cluster: &Cluster) {
    let target = member.target.iter().map(|partition| (*partition, ()));
    write_partitions(to, target, cluster, |to, _| to.no_tags());
    to.no_tags();
}

fn read_target(from: &mut Reader, member: &mut Profile) -> Option<()> {
    let topics = from.array(|from| read_topic(from).filter(|_| from.no_tags().is_some()))?;
    member.target = topics.into_iter().flatten().collect();
    from.no_tags()
}

fn write_current(to: &mut Writer, member: &Profile, cluster: &Cluster) {
    to.i32(if member.away { LEAVE_TEMPORARILY } else { member.epoch });
    to.i32(member.previous_epoch);
    to.i8(match member.assigned.len() < member.target.len() {
        _ if member.is_revoking() => UNREVOKED_PARTITIONS,
        true => UNRELEASED_PARTITIONS,
        false => STABLE,
    });
    for partitions in [&member.assigned, &member.revoking] {
        let partitions = partitions.iter().map(|(partition, epoch)| (*partition, *epoch));
        write_partitions(to, partitions, cluster, |to, topic| {
            to.only_tag(ASSIGNMENT_EPOCHS_TAG, |to| {
                to.array(topic, |to, (_, epoch)| to.i32(*epoch))
            });
        });
    }
    to.no_tags();
}

fn read_current(
    from: &mut Reader,
    extras: CurrentAssignmentExtras,
    member: &mut Profile,
) -> Option<()> {
    (member.away, member.epoch) = (from.i32()? == LEAVE_TEMPORARILY, extras.epoch);
    member.previous_epoch = from.i32()?;
    let _state = from.i8()?;
    (member.assigned, member.revoking) = (read_with_epochs(from)?, read_with_epochs(from)?);
    from.no_tags()
}

/// Writes sorted partitions under their topics' ids, also those of a topic that has been deleted.
/// `write_tags` ends each topic.
fn write_partitions<T>(
    to: &mut Writer,
    partitions: impl Iterator<Item = (PartitionId, T)>,
    cluster: &Cluster,
    write_tags: impl Fn(&mut Writer, &[(PartitionId, T)]),
) {
    let partitions = Vec::from_iter(partitions);
    let topics = Vec::from_iter(partitions.chunk_by(|(a, _), (b, _)| a.topic == b.topic));
    to.array(topics, |to, topic| {
        to.uuid(cluster.uuid_of(topic[0].0.topic));
        to.array(topic, |to, (partition, _)| to.i32(partition.index.cast_signed()));
        write_tags(to, topic);
    });
}

fn read_topic(from: &mut Reader) -> Option<Vec<PartitionId>> {
    let uuid = from.uuid()?;
    let topic = TopicId::from_uuid(uuid, MetadataLogId::new(uuid.as_u64_pair().0))?;
    from.array(|from| Some(PartitionId { topic, index: from.i32()?.cast_unsigned() }))
}

fn read_with_epochs(from: &mut Reader) -> Option<BTreeMap<PartitionId, i32>> {
    let topics = from.array(|from| {
        let partitions = read_topic(from)?;
        let epochs = from.only_tag(ASSIGNMENT_EPOCHS_TAG)?.array(Reader::i32)?;
        (epochs.len() == partitions.len()).then(|| partitions.into_iter().zip(epochs))
    })?;
    Some(topics.into_iter().flatten().collect())
}
