//! A member of a consumer group, of either protocol. It keeps its place, and commits and reads back
//! one offset that all the group's members share.
//!
//! # Invariant
//!
//! Whatever happens to coordinators, a member is removed only after a whole session of silence.

use std::time::Duration;

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, HeartbeatRequest, JoinGroupRequest, JoinGroupResponse,
    SyncGroupRequest, consumer_group_heartbeat_request as heartbeat,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};

use super::script::{Actor, Role, Script};
use super::{Target, requests};
use crate::agenda::{Time, millis, seconds};
use crate::dice::Dice;

/// Also how long a classic member may take to rejoin. The least that brokers allow by default.
const SESSION: Duration = seconds(6);

struct Member {
    actor: Actor,
    group: StrBytes,
    coordinator: Role,
    target: Target,
    id: StrBytes,
    /// Or its epoch. `None` until it has joined, and once it must join again.
    generation: Option<i32>,
    /// When it sent the last heartbeat that succeeded.
    heard_at: Option<Time>,
    owned: Vec<heartbeat::TopicPartitions>,
}

/// When the run ends, it must commit and read back once more.
pub fn member(group: &str, is_classic: bool, dice: &mut Dice) -> Script {
    let group = StrBytes::from_string(group.to_owned());
    Script::new("group member", dice, async move |mut actor| {
        let (_, target) = actor.partitions().await.swap_remove(0);
        let coordinator = Role::GroupCoordinator(group.clone());
        let (id, generation, heard_at, owned) = Default::default();
        let mut member =
            Member { actor, group, coordinator, target, id, generation, heard_at, owned };
        loop {
            let is_last = member.actor.is_finishing();
            let beat = if is_classic { member.beat_classic().await } else { member.beat().await };
            match beat {
                Ok(()) if member.commit().await && is_last => return,
                Ok(()) => {}
                Err(code) => member.rejoin_after(code),
            }
            member.actor.rest(millis(600)).await;
        }
    })
}

/// Keeps asking one broker for a group's offset, whether or not that is its coordinator. A client
/// with old news does the same, and must never be told an old offset.
pub fn onlooker(group: &str, broker: NodeId, dice: &mut Dice) -> Script {
    let group = StrBytes::from_string(group.to_owned());
    Script::new("onlooker", dice, async move |mut actor| {
        let (_, target) = actor.partitions().await.swap_remove(0);
        let request = requests::offset_fetch(&group, &target);
        while !actor.is_finishing() {
            let group = group.clone();
            let floor = actor.with(move |port| port.sim.checks.offsets.floor(&group)).await;
            let response = actor.attempt(&Role::Broker(broker), &request, 7).await;
            if let Some(response) = response.filter(|it| requests::offset_fetch_code(it) == 0) {
                let read = response.topics[0].partitions[0].committed_offset;
                actor.with(move |port| port.sim.checks.offset_read(read, floor)).await;
            }
            actor.rest(seconds(1)).await;
        }
    })
}

/// Asks the group's coordinator until it answers, and has the answer checked.
pub(super) async fn read_offset(actor: &mut Actor, group: &StrBytes, target: &Target) {
    let (name, request) = (group.clone(), requests::offset_fetch(group, target));
    let floor = actor.with(move |port| port.sim.checks.offsets.floor(&name)).await;
    let coordinator = Role::GroupCoordinator(group.clone());
    let read = actor.insist(&coordinator, &request, 7, requests::offset_fetch_code).await;
    let read = read.expect("an offset can be read").topics[0].partitions[0].committed_offset;
    actor.with(move |port| port.sim.checks.offset_read(read, floor)).await;
}

impl Member {
    fn rejoin_after(&mut self, code: ErrorCode) {
        use ErrorCode::{
            FencedMemberEpoch, IllegalGeneration, RebalanceInProgress, UnknownMemberId,
        };
        if code == UnknownMemberId {
            let silence = self.heard_at.take().map(|at| self.actor.now() - at);
            assert!(
                silence.is_none_or(|it| it >= SESSION),
                "a member was removed after {silence:?}"
            );
            self.id = StrBytes::new();
        } else {
            let may_come =
                matches!(code, RebalanceInProgress | IllegalGeneration | FencedMemberEpoch);
            assert!(may_come, "a correct member was refused with {code:?}");
        }
        (self.generation, self.owned) = (None, Vec::new());
    }

    async fn beat_classic(&mut self) -> Result<(), ErrorCode> {
        let generation = match self.generation {
            Some(generation) => generation,
            None => self.join().await?,
        };
        let request = HeartbeatRequest::default()
            .with_group_id(self.group.clone().into())
            .with_member_id(self.id.clone())
            .with_generation_id(generation);
        let (sent_at, version) = (self.actor.now(), self.actor.dice.number(0..=4));
        self.actor.insist(&self.coordinator, &request, version, |it| it.error_code).await?;
        (self.generation, self.heard_at) = (Some(generation), Some(sent_at));
        Ok(())
    }

    async fn join(&mut self) -> Result<i32, ErrorCode> {
        let (joined, sent_at) = loop {
            let request = JoinGroupRequest::default()
                .with_group_id(self.group.clone().into())
                .with_member_id(self.id.clone())
                .with_session_timeout_ms(SESSION.as_millis() as i32)
                .with_rebalance_timeout_ms(SESSION.as_millis() as i32)
                .with_protocol_type("test".into())
                .with_protocols(vec![JoinGroupRequestProtocol::default().with_name("only".into())]);
            let is_invited =
                |it: &JoinGroupResponse| it.error_code == ErrorCode::MemberIdRequired.code();
            let code = |it: &JoinGroupResponse| if is_invited(it) { 0 } else { it.error_code };
            let sent_at = self.actor.now();
            let usual = std::mem::replace(&mut self.actor.timeout, SESSION * 2);
            let joined = self.actor.insist(&self.coordinator, &request, 9, code).await;
            self.actor.timeout = usual;
            let joined = joined?;
            self.id = joined.member_id.clone();
            if !is_invited(&joined) {
                break (joined, sent_at);
            }
        };
        let (group, generation, leader) =
            (self.group.clone(), joined.generation_id, joined.leader.clone());
        self.actor
            .with(move |port| port.sim.checks.generation_formed(group, generation, leader, sent_at))
            .await;
        self.sync(&joined).await.and(Ok(generation))
    }

    /// Each assignment names its generation and its member, so that a mix-up shows.
    async fn sync(&mut self, joined: &JoinGroupResponse) -> Result<(), ErrorCode> {
        let part = |id: &StrBytes| Bytes::from(format!("{} {id}", joined.generation_id));
        let assignments = joined.members.iter().map(|member| {
            let assignment =
                SyncGroupRequestAssignment::default().with_assignment(part(&member.member_id));
            assignment.with_member_id(member.member_id.clone())
        });
        let request = SyncGroupRequest::default()
            .with_group_id(self.group.clone().into())
            .with_member_id(self.id.clone())
            .with_generation_id(joined.generation_id)
            .with_assignments(assignments.collect());
        let synced = self.actor.insist(&self.coordinator, &request, 3, |it| it.error_code).await?;
        assert_eq!(
            synced.assignment,
            part(&self.id),
            "a member got what its leader did not assign"
        );
        Ok(())
    }

    async fn beat(&mut self) -> Result<(), ErrorCode> {
        if self.id.is_empty() {
            self.id = format!("{:x}", self.actor.dice.seed()).into();
        }
        let request = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(self.group.clone().into())
            .with_member_id(self.id.clone())
            .with_member_epoch(self.generation.unwrap_or(0))
            .with_rebalance_timeout_ms(i32::MAX)
            .with_subscribed_topic_regex(Some("(lasting|passing)-.*".into()))
            .with_topic_partitions(Some(self.owned.clone()));
        let sent_at = self.actor.now();
        let response =
            self.actor.insist(&self.coordinator, &request, 1, |it| it.error_code).await?;
        assert!(Some(response.member_epoch) >= self.generation, "a member's epoch went back");
        let assigned = response.assignment.expect("a full heartbeat gets it").topic_partitions;
        let owned = assigned.into_iter().map(|topic| {
            heartbeat::TopicPartitions::default()
                .with_topic_id(topic.topic_id)
                .with_partitions(topic.partitions)
        });
        self.owned = owned.collect();
        (self.generation, self.heard_at) = (Some(response.member_epoch), Some(sent_at));
        Ok(())
    }

    /// One try at a commit, and then a read. Returns whether the commit was acknowledged.
    async fn commit(&mut self) -> bool {
        let group = self.group.clone();
        let offset = self.actor.with(|port| port.sim.checks.commit_asked(group)).await;
        let request = requests::offset_commit(&self.group, &self.target, offset)
            .with_member_id(self.id.clone())
            .with_generation_id_or_member_epoch(self.generation.expect("it has just been heard"));
        let response = self.actor.attempt(&self.coordinator, &request, 9).await;
        let code = response.map(|it| it.topics[0].partitions[0].error_code);
        if let Some(code) = code {
            self.actor.with(move |port| port.sim.checks.commit_answered(offset, code)).await;
        }

        read_offset(&mut self.actor, &self.group, &self.target).await;
        code == Some(0)
    }
}
