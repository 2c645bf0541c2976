//! ConsumerGroupHeartbeat: the one request by which a member joins, reports, learns and leaves.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::consumer_group_heartbeat_response::{
    Assignment, TopicPartitions,
};
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest as Request, ConsumerGroupHeartbeatResponse as Response,
};

use super::assignor::Assignor;
use super::member::{LEAVE_TEMPORARILY, Member, Profile};
use super::subscription::Subscription;
use super::{Consumer, record};
use crate::Name;
use crate::groups::Client;
use crate::groups::memory_size::{RECORDS_PER_MEMBER, empty_member_bytes};
use crate::groups::rebalances::Reason;
use crate::groups::scope::Scope;
use crate::memory_budget::of_item;
use crate::pattern::BadPattern;
use crate::wire::{by_topic, milliseconds, name, text};

/// Values of the member epoch that have a special meaning in a request.
const JOIN: i32 = 0;
const LEAVE: i32 = -1;

/// The heartbeat interval while partitions are being reassigned. It is short because each handover
/// takes one heartbeat from the old owner and one from the new, and one change of members tends to
/// bring more.
const RECONCILING_INTERVAL: Duration = Duration::from_millis(200);

/// The limit on a group's distinct regex subscriptions. Each is matched against every
/// topic whenever a topic is created or deleted.
const MOST_PATTERNS: usize = 10;

#[derive(Debug, PartialEq, Eq)]
pub struct Rejection {
    pub code: ErrorCode,
    pub message: String,
}

impl Rejection {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub(crate) fn busy() -> Self {
        Self::new(ErrorCode::CoordinatorLoadInProgress, "the coordinator is busy; try again")
    }
}

impl From<BadPattern> for Rejection {
    fn from(error: BadPattern) -> Self {
        match error {
            BadPattern::Invalid(why) => Self::new(ErrorCode::InvalidRegularExpression, why),
            BadPattern::Postponed => Self::busy(),
        }
    }
}

impl From<ErrorCode> for Rejection {
    fn from(code: ErrorCode) -> Self {
        Self::new(code, "this member is no longer in the group under that name and epoch")
    }
}

/// A validated request. A field that it leaves out has not changed since the member's last
/// heartbeat.
pub struct Heartbeat<'a> {
    request: &'a Request,
    pub client: Client,
    assignor: Option<Assignor>,
    owned: Option<BTreeSet<PartitionId>>,
}

impl<'a> Heartbeat<'a> {
    pub fn new(
        client: Client,
        version: i16,
        request: &'a Request,
        cluster: &Cluster,
    ) -> Result<Self, Rejection> {
        if let Some(flaw) = flaw(version, request) {
            return Err(Rejection::new(ErrorCode::InvalidRequest, flaw));
        }
        let assignor = request.server_assignor.as_deref().map(|name| {
            let message = || format!("there is no assignor {name:?}: use \"uniform\" or \"range\"");
            Assignor::named(name)
                .ok_or_else(|| Rejection::new(ErrorCode::UnsupportedAssignor, message()))
        });
        Ok(Self {
            request,
            client,
            assignor: assignor.transpose()?,
            owned: owned(request, cluster),
        })
    }

    pub fn is_joining(&self) -> bool {
        self.request.member_epoch == JOIN
    }

    pub fn member_id(&self) -> &str {
        &self.request.member_id
    }

    pub fn pattern(&self) -> Option<&str> {
        self.request.subscribed_topic_regex.as_deref().filter(|pattern| !pattern.is_empty())
    }

    /// An upper bound on the bytes by which this heartbeat grows its member, which is `None` if new.
    pub fn growth(&self, group_id: &str, member: Option<&Profile>) -> usize {
        let Request { subscribed_topic_names, instance_id, rack_id, .. } = self.request;
        let topics =
            subscribed_topic_names.iter().flatten().map(|name| of_item(name)).sum::<usize>();
        let topics = topics.saturating_sub(member.map_or(0, |it| it.subscription.topics.bytes()));
        let names = [
            (Some(&*self.client.id), member.map(|it| &it.client.id)),
            (self.pattern(), member.and_then(|it| it.subscription.pattern.as_ref())),
            (instance_id.as_deref(), member.and_then(|it| it.instance.as_ref())),
            (rack_id.as_deref(), member.and_then(|it| it.rack.as_ref())),
        ];
        let names = names.map(|(new, old)| {
            new.map_or(0, of_item).saturating_sub(old.map_or(0, |it| of_item(it)))
        });
        let own = empty_member_bytes(group_id) + RECORDS_PER_MEMBER * self.member_id().len();
        topics + names.iter().sum::<usize>() + if member.is_none() { own } else { 0 }
    }

    /// Whether this is a full heartbeat. A client sends every field when it is unsure that its last
    /// heartbeat was answered.
    fn is_full(&self) -> bool {
        let request = self.request;
        request.rebalance_timeout_ms >= 0 && request.topic_partitions.is_some()
    }

    /// The subscription that results from applying this heartbeat to `subscription`.
    fn applied_to(&self, mut subscription: Subscription) -> Subscription {
        if let Some(topics) = &self.request.subscribed_topic_names {
            subscription.topics = topics.iter().map(|topic| name(topic)).collect();
        }
        if let Some(pattern) = &self.request.subscribed_topic_regex {
            subscription.pattern = (!pattern.is_empty()).then(|| name(pattern));
        }
        subscription.made_by(&self.client)
    }

    /// Updates the member's subscription and assignor, and returns whether either changed.
    fn update_preferences(&self, profile: &mut Profile) -> bool {
        let subscription = self.applied_to(profile.subscription.clone());
        let assignor = self.assignor.or(profile.assignor);
        let changed = subscription != profile.subscription || assignor != profile.assignor;
        (profile.subscription, profile.assignor) = (subscription, assignor);
        changed
    }

    /// Updates the member's rack, rebalance timeout and client, and returns whether any changed.
    fn update_details(&self, profile: &mut Profile) -> bool {
        let before = (profile.rack.clone(), profile.rebalance_timeout, profile.client.clone());
        let rack = self.request.rack_id.as_ref().map(name).or(profile.rack.take());
        let timeout = milliseconds(self.request.rebalance_timeout_ms).unwrap_or(before.1);
        let after = (rack, timeout, self.client.clone());
        let changed = after != before;
        (profile.rack, profile.rebalance_timeout, profile.client) = after;
        changed
    }
}

fn flaw(version: i16, request: &Request) -> Option<&'static str> {
    let joining = request.member_epoch == JOIN;
    let subscribes =
        request.subscribed_topic_names.is_some() || request.subscribed_topic_regex.is_some();
    let owns_nothing = request.topic_partitions.as_ref().is_some_and(Vec::is_empty);
    let rules = [
        (request.group_id.is_empty(), "the group id is empty"),
        (request.member_id.is_empty() && (version > 0 || !joining), "the member id is empty"),
        (request.instance_id.as_deref() == Some(""), "the instance id is empty"),
        (request.rack_id.as_deref() == Some(""), "the rack id is empty"),
        (request.member_epoch < LEAVE_TEMPORARILY, "the member epoch is invalid"),
        (joining && request.rebalance_timeout_ms < 0, "a joining member needs a rebalance timeout"),
        (joining && !owns_nothing, "a joining member must list no partitions"),
        (joining && !subscribes, "a joining member needs topic names or a pattern"),
        (
            request.member_epoch == LEAVE_TEMPORARILY && request.instance_id.is_none(),
            "only a member with an instance id can leave for a while",
        ),
    ];
    rules.into_iter().find_map(|(broken, message)| broken.then_some(message))
}

fn owned(request: &Request, cluster: &Cluster) -> Option<BTreeSet<PartitionId>> {
    let mut owned = BTreeSet::new();
    for listed in request.topic_partitions.as_ref()? {
        if let Some(topic) = TopicId::from_uuid(listed.topic_id, cluster.metadata_log_id()?) {
            let indexes = listed.partitions.iter().map(|index| index.cast_unsigned());
            owned.extend(indexes.map(|index| PartitionId { topic, index }));
        }
    }
    Some(owned)
}

impl Consumer {
    /// Upper bounds on the bytes that a heartbeat adds, and on the work of writing its member.
    pub fn cost_of(&self, group_id: &str, beat: &Heartbeat) -> (usize, usize) {
        let member = self.members.get(beat.member_id()).map(|it| &it.profile);
        let growth = match beat.request.member_epoch {
            JOIN => beat.growth(group_id, member),
            1.. if member.is_some() => beat.growth(group_id, member),
            _ => 0,
        };
        // A static member that comes back under a new id is written whole, too.
        let former = || self.member_with_instance(beat.request.instance_id.as_ref()?);
        let written = member.or_else(|| Some(&self.members[&former()?].profile));
        let keys = RECORDS_PER_MEMBER * (group_id.len() + beat.member_id().len());
        let work = keys + written.map_or(0, |it| it.bytes() + it.partition_work());
        (growth, growth + work)
    }

    pub fn heartbeat(&mut self, scope: &mut Scope, beat: Heartbeat) -> Result<Response, Rejection> {
        let request = beat.request;
        let id = match request.member_id.as_str() {
            "" => scope.new_member_id().to_string().into(),
            id => Name::from(id),
        };
        self.check_patterns(&id, &beat)?;
        let is_new = beat.is_joining() && self.enrol(scope, &id, &beat)?;
        let profile = self.identify(&id, request.instance_id.as_deref())?;
        if profile.classic_member.is_some() {
            return Err(ErrorCode::UnknownMemberId.into());
        }
        if let LEAVE | LEAVE_TEMPORARILY = request.member_epoch {
            self.leave(scope, &id, request.member_epoch);
            let response = Response::default().with_member_epoch(request.member_epoch);
            return Ok(response.with_member_id(Some(text(&id))));
        }
        if !beat.is_joining() && !profile.may_claim(request.member_epoch, beat.owned.as_ref()) {
            return Err(ErrorCode::FencedMemberEpoch.into());
        }
        let moved = self.update(scope, &id, &beat, is_new);
        let profile = &self.members[&id].profile;
        let tell = moved || beat.is_full() || request.member_epoch != profile.epoch;
        Ok(Response::default()
            .with_member_id(Some(text(&id)))
            .with_member_epoch(profile.epoch)
            .with_heartbeat_interval_ms(self.interval(scope, profile).as_millis() as i32)
            .with_assignment(tell.then(|| assignment(profile, scope.cluster))))
    }

    fn check_patterns(&self, id: &Name, beat: &Heartbeat) -> Result<(), Rejection> {
        let former = || self.member_with_instance(beat.request.instance_id.as_ref()?);
        let member = self.members.get(id).or_else(|| self.members.get(&former()?));
        let before = member.map(|it| it.profile.subscription.clone()).unwrap_or_default();
        let after = beat.applied_to(before.clone());
        if after.pattern.is_none() || after == before {
            return Ok(());
        }
        let all = self.members.values().map(|member| &member.profile.subscription);
        let with_pattern =
            all.filter(|it| it.pattern.is_some()).map(|it| (&it.pattern, &it.topics));
        let known: BTreeSet<_> = with_pattern.collect();
        if known.len() < MOST_PATTERNS || known.contains(&(&after.pattern, &after.topics)) {
            return Ok(());
        }
        let advice = format!(
            "a group may have {MOST_PATTERNS} different subscriptions by pattern; use one of those, \
             or another group"
        );
        Err(Rejection::new(ErrorCode::GroupMaxSizeReached, advice))
    }

    /// Returns whether the group has gained a member. A static member that comes back takes the
    /// place of its former member id instead.
    fn enrol(&mut self, scope: &mut Scope, id: &Name, beat: &Heartbeat) -> Result<bool, Rejection> {
        let instance = beat.request.instance_id.as_ref().map(name);
        let former_id = instance.as_ref().and_then(|instance| self.member_with_instance(instance));
        if former_id.as_ref() != Some(id) && self.members.contains_key(id) {
            return Ok(false);
        }
        let Some(former_id) = former_id else {
            self.members
                .insert(id.clone(), Member::new(Profile::new(instance, beat.client.clone())));
            return Ok(true);
        };
        // A static member of the classic protocol stops without leaving the group.
        let former = &self.members[&former_id].profile;
        if former_id != *id && !former.away && former.classic_member.is_none() {
            let message = "another running member has this instance id";
            return Err(Rejection::new(ErrorCode::UnreleasedInstanceId, message));
        }
        self.replace_static_member(scope, former_id, id);
        Ok(false)
    }

    fn leave(&mut self, scope: &mut Scope, id: &Name, how: i32) {
        if how == LEAVE {
            self.blame(scope, Reason::Left, id, None);
            self.remove(scope, id);
            return self.advance(scope);
        }
        let member = self.members.get_mut(id).expect("it was just identified");
        member.profile.away = true;
        member.profile.release(&mut self.held);
        member.renew(scope);
        member.watch_revocation(scope);
        record::save_member(scope, id, &member.profile);
    }

    /// Returns whether the member's epoch or assignment changed.
    fn update(&mut self, scope: &mut Scope, id: &Name, beat: &Heartbeat, is_new: bool) -> bool {
        let member = self.members.get_mut(id).expect("it was just identified");
        member.renew(scope);
        scope.workload.spend(member.profile.partition_work());
        let new_details = beat.update_details(&mut member.profile);
        let new_preferences = beat.update_preferences(&mut member.profile) || is_new;
        if new_preferences {
            self.blame(scope, if is_new { Reason::Joined } else { Reason::Subscription }, id, None);
            self.advance(scope);
        } else {
            self.follow_topics(scope);
        }
        let member = self.members.get_mut(id).expect("it was just identified");
        let moved = match &beat.owned {
            Some(owned) if !beat.is_full() => {
                member.acknowledge(self.revision.epoch, owned, &mut self.held)
            }
            owned => member.profile.reconcile(self.revision.epoch, owned.as_ref(), &mut self.held),
        };
        member.profile.note_claim(beat.request.member_epoch);
        if moved {
            member.watch_revocation(scope);
        }
        if moved || new_details || new_preferences {
            record::save_member(scope, id, &member.profile);
        }
        moved
    }

    fn interval(&self, scope: &Scope, profile: &Profile) -> Duration {
        let usual =
            scope.settings.heartbeat_interval(scope.cluster.configs().of(Some(scope.group)));
        let recent = self.reassigned_at.is_some_and(|at| scope.now.instant - at < usual);
        let settled =
            !recent && self.advance_at.is_none() && profile.is_settled(self.revision.epoch);
        if settled { usual } else { usual.min(RECONCILING_INTERVAL) }
    }
}

fn assignment(profile: &Profile, cluster: &Cluster) -> Assignment {
    let topics = by_topic(profile.assigned(), cluster).map(|(topic, indexes)| {
        let id = cluster.uuid_of(topic.id);
        TopicPartitions::default().with_topic_id(id).with_partitions(indexes)
    });
    Assignment::default().with_topic_partitions(topics.collect())
}
