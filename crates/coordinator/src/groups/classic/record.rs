//! A classic group as Kafka's `GroupMetadataValue`, which holds all its members.
//!
//! Kafka writes it when a rebalance has ended. Hawser also writes it when one begins and when a
//! generation is formed, and notes who leaves in between, so that a new coordinator can carry on
//! in the middle of a rebalance.

use bytes::Bytes;
use hawser_model::Timestamp;
use hawser_protocol::kafka::wire::{Reader, Writer};

use super::member::{Member, Profile, count_topics};
use super::{Classic, Generation, Phase};
use crate::Name;
use crate::groups::client::Client;
use crate::groups::key::Item;
use crate::groups::scope::Scope;
use crate::record::{Record, Schema, Unreadable};
use crate::wire::{milliseconds, read_bytes, read_name, read_nullable_name};

const VALUE: Schema = Schema { name: "GroupMetadataValue", version: 3, flexible: false };

struct ClassicGroupExtras {
    phase: Phase,
    /// In the order of the value's members.
    members: Vec<ClassicMemberExtras>,
}

struct ClassicMemberExtras {
    user: Option<Name>,
    /// All the member's protocols, each with its metadata. That is `None` for the one protocol whose
    /// metadata is in the value, as the member's subscription.
    protocols: Vec<(Name, Option<Bytes>)>,
}

hawser_format::schema! {
    struct ClassicGroupExtras { 0 phase: Phase, 1 members: Vec<ClassicMemberExtras> }
    struct ClassicMemberExtras { 0 user: Option<Name>, 1 protocols: Vec<(Name, Option<Bytes>)> }
    enum Phase { 0 Empty, 1 Joining, 2 Syncing, 3 Stable }
}

impl Classic {
    pub fn save_if_changed(&mut self, scope: &mut Scope) {
        if std::mem::take(&mut self.has_changed) {
            scope.write(Item::ClassicGroup, |key| self.write(key));
            self.erase_departures(scope);
        }
    }

    pub fn erase(mut self, scope: &mut Scope) {
        scope.erase(Item::ClassicGroup);
        self.erase_departures(scope);
    }

    fn erase_departures(&mut self, scope: &mut Scope) {
        for id in std::mem::take(&mut self.departed) {
            scope.erase(Item::Departure(id));
        }
    }

    pub fn replay(&mut self, item: Item, record: &Record) -> Result<(), Unreadable> {
        match item {
            Item::Departure(id) if record.is_tombstone() => _ = self.departed.remove(&id),
            Item::Departure(id) => {
                record.read_empty_value()?;
                self.members.remove(&id);
                self.departed.insert(id);
            }
            _ if record.is_tombstone() => (self.generation, self.members) = Default::default(),
            _ => {
                let extras = record.read_extras()?;
                record.read_value(VALUE, |from| self.read(from, extras))?;
                let changed_at = &mut self.generation.changed_at;
                *changed_at = changed_at.map(|date| record.stamp_of(date));
            }
        }
        Ok(())
    }

    fn write(&self, key: Record) -> Record {
        let Generation { number, phase, protocol_type, protocol, leader, changed_at } =
            &self.generation;
        let members = Vec::from_iter(self.members.iter().filter(|(_, member)| !member.is_new));
        let mut extras = ClassicGroupExtras { phase: *phase, members: Vec::new() };
        let changed_at = key.date_of(changed_at.expect("a group that has changed knows when"));
        let record = key.with_value(VALUE, |to| {
            to.string(Some(protocol_type));
            to.i32(*number);
            to.string((!protocol.is_empty()).then_some(protocol));
            to.string((!leader.is_empty()).then_some(leader));
            to.i64(changed_at.get());
            to.array(members, |to, (id, member)| {
                extras.members.push(write_member(to, id, &member.profile, protocol));
            });
        });
        record.with_extras(&extras)
    }

    fn read(&mut self, from: &mut Reader, extras: ClassicGroupExtras) -> Option<()> {
        self.generation = Generation {
            protocol_type: read_name(from)?,
            number: from.i32()?,
            protocol: read_nullable_name(from)?.unwrap_or_default(),
            leader: read_nullable_name(from)?.unwrap_or_default(),
            changed_at: Some(Timestamp::new(from.i64()?)),
            phase: extras.phase,
        };
        let mut extras = extras.members.into_iter();
        self.members = from.array(|from| read_member(from, extras.next()?))?.into_iter().collect();
        Some(())
    }
}

fn write_member(
    to: &mut Writer,
    id: &str,
    member: &Profile,
    protocol: &str,
) -> ClassicMemberExtras {
    // Before the group has agreed on a protocol, the member's first choice stands in.
    let shown = member.protocols.iter().position(|(name, _)| **name == *protocol).unwrap_or(0);
    to.string(Some(id));
    to.string(member.instance.as_deref());
    member.client.write(to);
    to.milliseconds(member.rebalance_timeout);
    to.milliseconds(member.session_timeout);
    to.bytes(member.protocols.get(shown).map_or(&[], |(_, metadata)| metadata));
    to.bytes(&member.assignment);
    let protocols = member.protocols.iter().enumerate();
    let protocols = protocols.map(|(place, (name, metadata))| {
        (name.clone(), (place != shown).then(|| metadata.clone()))
    });
    ClassicMemberExtras { user: member.client.user.clone(), protocols: protocols.collect() }
}

fn read_member(from: &mut Reader, extras: ClassicMemberExtras) -> Option<(Name, Member)> {
    let (id, instance) = (read_name(from)?, read_nullable_name(from)?);
    let client = Client::read(from, extras.user)?;
    let (rebalance_timeout, session_timeout) =
        (milliseconds(from.i32()?)?, milliseconds(from.i32()?)?);
    let (subscription, assignment) = (read_bytes(from)?, read_bytes(from)?);
    let protocols = extras.protocols.into_iter();
    let protocols: Vec<_> =
        protocols.map(|(name, it)| (name, it.unwrap_or_else(|| subscription.clone()))).collect();
    let topic_count = count_topics(&protocols);
    let profile = Profile {
        instance,
        client,
        session_timeout,
        rebalance_timeout,
        protocols,
        topic_count,
        assignment,
    };
    Some((id, Member::new(profile)))
}
