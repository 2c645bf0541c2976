//! A share group in the log: one record for its epoch and topics, and one for each member.
//!
//! These are Hawser's own types. Kafka's keep a target and a current assignment for each member, which
//! takes a write for each member in each epoch.

use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::wire::{Reader, Writer};

use super::{Member, Share};
use crate::Name;
use crate::groups::client::Client;
use crate::groups::key::Item;
use crate::groups::scope::Scope;
use crate::record::{Record, Schema, Unreadable};
use crate::wire::{read_name, read_nullable_name};

const GROUP: Schema = Schema { name: "ShareGroupValue", version: 0, flexible: true };
const MEMBER: Schema = Schema { name: "ShareMemberValue", ..GROUP };

impl Share {
    pub(super) fn save(&self, scope: &mut Scope) {
        scope.write(Item::ShareGroup, |key| {
            key.with_value(GROUP, |to| {
                to.i32(self.epoch);
                to.array(&self.subscribed, |to, (topic, size)| {
                    to.i32(topic.get().cast_signed());
                    to.i32(size.cast_signed());
                });
            })
        });
    }

    pub fn erase(self, scope: &mut Scope) {
        self.members.keys().for_each(|id| erase_member(scope, id));
        scope.erase(Item::ShareGroup);
    }

    pub fn replay(&mut self, item: Item, record: &Record) -> Result<(), Unreadable> {
        match item {
            Item::ShareMember(id) if record.is_tombstone() => _ = self.members.remove(&id),
            Item::ShareMember(id) => {
                self.members.insert(id, record.read_value(MEMBER, read_member)?);
            }
            _ => {
                (self.epoch, self.subscribed) = record.read_value(GROUP, |from| {
                    let epoch = from.i32()?;
                    let topics = from.array(|from| Some((read_topic(from)?, read_count(from)?)))?;
                    Some((epoch, topics.into_iter().collect()))
                })?;
            }
        }
        Ok(())
    }
}

pub(super) fn save_member(scope: &mut Scope, id: &Name, member: &Member) {
    scope.write(Item::ShareMember(id.clone()), |key| {
        key.with_value(MEMBER, |to| write_member(to, member))
    });
}

pub(super) fn erase_member(scope: &mut Scope, id: &Name) {
    scope.erase(Item::ShareMember(id.clone()));
}

fn write_member(to: &mut Writer, member: &Member) {
    to.string(member.client.user.as_deref());
    member.client.write(to);
    to.string(member.rack.as_deref());
    to.array(member.subscription.topics.names(), |to, topic| to.string(Some(topic)));
    to.i32(member.assigned_in);
    let assigned = Vec::from_iter(&member.assigned);
    to.array(Vec::from_iter(assigned.chunk_by(|a, b| a.topic == b.topic)), |to, partitions| {
        to.i32(partitions[0].topic.get().cast_signed());
        to.array(partitions, |to, partition| to.i32(partition.index.cast_signed()));
    });
}

fn read_member(from: &mut Reader) -> Option<Member> {
    let user = read_nullable_name(from)?;
    let mut member = Member::new(Client::read(from, user)?);
    member.rack = read_nullable_name(from)?;
    member.subscription.topics = from.array(read_name)?.into_iter().collect();
    member.assigned_in = from.i32()?;
    let topics = from.array(|from| {
        let topic = read_topic(from)?;
        from.array(|from| Some(PartitionId { topic, index: read_count(from)? }))
    })?;
    member.assigned = topics.into_iter().flatten().collect();
    Some(member)
}

fn read_topic(from: &mut Reader) -> Option<TopicId> {
    read_count(from).map(TopicId::new)
}

fn read_count(from: &mut Reader) -> Option<u32> {
    from.i32().map(i32::cast_unsigned)
}
