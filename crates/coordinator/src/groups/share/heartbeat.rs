//! ShareGroupHeartbeat: the one request by which a member joins, learns its partitions and leaves.

use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::share_group_heartbeat_response::{
    Assignment, TopicPartitions,
};
use hawser_protocol::kafka::messages::{
    ShareGroupHeartbeatRequest as Request, ShareGroupHeartbeatResponse as Response,
};

use super::{Member, Share, config, record};
use crate::Name;
use crate::groups::consumer::subscription::Topics;
use crate::groups::memory_size::{RECORDS_PER_MEMBER, empty_member_bytes};
use crate::groups::rebalances::Reason;
use crate::groups::scope::Scope;
use crate::groups::{Client, Rejection};
use crate::memory_budget::of_item;
use crate::wire::{by_topic, name, text};

/// Values of the member epoch that have a special meaning in a request.
const JOIN: i32 = 0;
const LEAVE: i32 = -1;
/// That of a UUID. Every leader that a member reads from keeps its id.
const LONGEST_MEMBER_ID: usize = 36;
/// A member that waits for the assignor calls again this long after that is due.
const ASSIGNOR_MARGIN: Duration = Duration::from_millis(50);

/// A validated request. A field that it leaves out has not changed since the member's last
/// heartbeat.
pub struct Heartbeat<'a> {
    request: &'a Request,
    pub client: Client,
}

impl<'a> Heartbeat<'a> {
    pub fn new(client: Client, request: &'a Request) -> Result<Self, Rejection> {
        let subscribes = request.subscribed_topic_names.as_ref().is_some_and(|it| !it.is_empty());
        let rules = [
            (request.group_id.is_empty(), "the group id is empty"),
            (request.member_id.is_empty(), "the member id is empty"),
            (request.member_id.len() > LONGEST_MEMBER_ID, "the member id has over 36 bytes"),
            (request.rack_id.as_deref() == Some(""), "the rack id is empty"),
            (request.member_epoch < LEAVE, "the member epoch is invalid"),
            (request.member_epoch == JOIN && !subscribes, "a joining member needs topic names"),
        ];
        match rules.into_iter().find(|(is_broken, _)| *is_broken) {
            Some((_, flaw)) => Err(Rejection::new(ErrorCode::InvalidRequest, flaw)),
            None => Ok(Self { request, client }),
        }
    }

    pub fn is_joining(&self) -> bool {
        self.request.member_epoch == JOIN
    }

    pub fn member_id(&self) -> &str {
        &self.request.member_id
    }

    /// Upper bounds on the bytes that it adds to a group, and on the work of handling it.
    pub fn cost(&self, group_id: &str, group: Option<&Share>) -> (usize, usize) {
        let member = group.and_then(|group| group.members.get(self.member_id()));
        let Request { subscribed_topic_names, rack_id, member_epoch, .. } = self.request;
        let topics = subscribed_topic_names.iter().flatten().map(|name| of_item(name));
        let parts = [
            (topics.sum::<usize>(), member.map(|it| it.subscription.topics.bytes())),
            (of_item(&self.client.id), member.map(|it| of_item(&it.client.id))),
            (
                rack_id.as_deref().map_or(0, of_item),
                member.and_then(|it| it.rack.as_deref().map(of_item)),
            ),
        ];
        let more: usize = parts.iter().map(|(new, old)| new.saturating_sub(old.unwrap_or(0))).sum();
        let own = empty_member_bytes(group_id) + RECORDS_PER_MEMBER * self.member_id().len();
        let growth = match (*member_epoch, member) {
            (JOIN, None) => own + more,
            (JOIN.., Some(_)) => more,
            _ => 0,
        };
        // A new subscription is compared with the others', and writes the group's list of topics.
        let listed =
            group.filter(|_| subscribed_topic_names.is_some()).map_or(0, Share::partition_bytes);
        (growth, growth + own + member.map_or(0, Member::bytes) + listed)
    }
}

impl Share {
    pub fn heartbeat(&mut self, scope: &mut Scope, beat: Heartbeat) -> Result<Response, Rejection> {
        let (id, claimed) = (Name::from(beat.member_id()), beat.request.member_epoch);
        let response = Response::default().with_member_id(Some(text(&id)));
        let is_new = self.admit(scope, &id, &beat)?;
        if claimed == LEAVE {
            self.blame(scope, Reason::Left, &id, &beat.client);
            let member = self.members.remove(&id).expect("it was just admitted");
            self.part_with(scope, &id, &member);
            self.advance(scope);
            return Ok(response.with_member_epoch(LEAVE));
        }
        if self.update(scope, &id, &beat) || is_new {
            let reason = if is_new { Reason::Joined } else { Reason::Subscription };
            self.blame(scope, reason, &id, &beat.client);
            self.advance(scope);
        } else {
            self.follow_topics(scope);
        }
        let member = self.members.get_mut(&id).expect("it was just admitted");
        (member.claimed, member.told) = (claimed, self.epoch);
        // A client sends every field when it is unsure that its last heartbeat was answered.
        let tell = claimed < member.assigned_in || beat.request.subscribed_topic_names.is_some();
        let assignment = tell.then(|| {
            let topics = by_topic(member.assigned.iter().copied(), scope.cluster);
            let topics = topics.map(|(topic, indexes)| {
                let id = scope.cluster.uuid_of(topic.id);
                TopicPartitions::default().with_topic_id(id).with_partitions(indexes)
            });
            Assignment::default().with_topic_partitions(topics.collect())
        });
        let usual = config(scope).heartbeat_interval;
        let due_in = self.advance_at.map(|at| at.max(scope.now.instant) - scope.now.instant);
        let interval = due_in.map_or(usual, |it| usual.min(it + ASSIGNOR_MARGIN));
        Ok(response
            .with_member_epoch(self.epoch)
            .with_heartbeat_interval_ms(interval.as_millis() as i32)
            .with_assignment(assignment))
    }

    /// Returns whether the group has gained a member.
    fn admit(&mut self, scope: &Scope, id: &Name, beat: &Heartbeat) -> Result<bool, Rejection> {
        let (most, count) = (scope.settings.share.max_members, self.members.len());
        match (self.members.entry(id.clone()), beat.request.member_epoch) {
            (Entry::Vacant(_), JOIN) if count >= most => {
                let why = format!(
                    "a share group may have {most} members: see broker.coordinator.share.max_members"
                );
                Err(Rejection::new(ErrorCode::GroupMaxSizeReached, why))
            }
            (Entry::Vacant(place), JOIN) => {
                place.insert(Member::new(beat.client.clone()));
                Ok(true)
            }
            (Entry::Vacant(_), _) => Err(ErrorCode::UnknownMemberId.into()),
            (Entry::Occupied(_), JOIN | LEAVE) => Ok(false),
            (Entry::Occupied(it), epoch) if (it.get().claimed..=self.epoch).contains(&epoch) => {
                Ok(false)
            }
            (Entry::Occupied(_), _) => Err(ErrorCode::FencedMemberEpoch.into()),
        }
    }

    /// Returns whether the member's subscription has changed.
    fn update(&mut self, scope: &mut Scope, id: &Name, beat: &Heartbeat) -> bool {
        let topics = beat.request.subscribed_topic_names.as_ref();
        let topics = topics.map(|names| Topics::from_iter(names.iter().map(|it| name(it))));
        let topics = topics.filter(|it| *it != self.members[id].subscription.topics);
        if let Some(topics) = &topics {
            self.note_awaited(scope, &self.members[id].subscription.topics.clone());
            self.note_subscription(scope, topics);
        }
        let member = self.members.get_mut(id).expect("it was just admitted");
        member.renew(scope);
        let rack = beat.request.rack_id.as_ref().map(name).or(member.rack.clone());
        let has_changed = topics.is_some();
        if has_changed || (&rack, &beat.client) != (&member.rack, &member.client) {
            (member.rack, member.client) = (rack, beat.client.clone());
            topics.into_iter().for_each(|topics| member.subscription.topics = topics);
            record::save_member(scope, id, member);
        }
        has_changed
    }

    /// Notes the size of each topic that is new to the group. One that a member was already waiting
    /// for has been created since, so all its partitions count as added.
    fn note_subscription(&mut self, scope: &mut Scope, topics: &Topics) {
        let known = self.subscribed.len();
        for topic in topics.names().iter().filter_map(|name| scope.cluster.topic_named(name)) {
            let Entry::Vacant(place) = self.subscribed.entry(topic.id) else { continue };
            scope.workload.spend(topic.name.len() * self.members.len());
            let mut names = self.members.values().map(|it| it.subscription.topics.names());
            let was_awaited = names.any(|names| names.contains(topic.name.as_str()));
            place.insert(if was_awaited { 0 } else { topic.partitions.len() as u32 });
        }
        if self.subscribed.len() > known {
            self.save(scope);
        }
    }
}
