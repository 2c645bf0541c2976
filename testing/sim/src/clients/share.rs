//! The clients of a share group. [`crate::checks`] judges their fetches and acknowledgements.
//!
//! # Invariant
//!
//! Whatever happens to coordinators, a member is removed only after a whole session of silence, its epoch never
//! goes back, and it is assigned only what it subscribes to.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use hawser_model::PartitionId;
use hawser_protocol::kafka::messages::alter_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::{
    AlterShareGroupOffsetsResponse, ShareGroupHeartbeatRequest,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_share_judge::history::{Description, Partition, Reset, Span};
use hawser_share_judge::{Member, Request, Response, Step};

use super::Target;
use super::script::{Actor, Role, Script};
use crate::agenda::{Time, millis, seconds};
use crate::checks::DECODER;
use crate::dice::Dice;

pub const SESSION: Duration = seconds(6);
const VERSION: i16 = 2;
/// No request that its client has given up arrives later than this.
const LATEST_ARRIVAL: Duration = seconds(20);

/// What a group's clients and the run know in common.
pub struct Group {
    pub name: StrBytes,
    pub partitions: Vec<(PartitionId, Target)>,
    pub phase: Cell<Phase>,
    /// Of each member, when it was last told its assignment, and that.
    pub assignments: RefCell<BTreeMap<u32, (Time, BTreeSet<Partition>)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Working,
    /// The members leave, so that the group can be reset.
    Away,
    Over,
}

pub fn partition_of(target: &Target) -> Partition {
    Partition { topic: target.topic_id, index: target.index }
}

impl Group {
    fn coordinator(&self) -> Role {
        Role::GroupCoordinator(self.name.clone())
    }

    /// Returns false once the run is over.
    async fn await_work(&self, actor: &mut Actor) -> bool {
        while self.phase.get() == Phase::Away {
            actor.rest(millis(200)).await;
        }
        self.phase.get() == Phase::Working
    }
}

/// Reads the partitions of whichever broker leads the one at `place`, whatever is assigned, as Kafka allows.
pub fn worker(group: Rc<Group>, place: usize, dice: &mut Dice) -> Script {
    let script = Script::new("share consumer", dice, async move |mut actor| {
        let mut member = Member::new(&group.name, &format!("worker-{place}"), actor.dice.seed());
        (member.decoder, member.keeps_its_id) = (DECODER, actor.dice.chance(0.7));
        let own = group.partitions[place % group.partitions.len()].0;
        while group.await_work(&mut actor).await {
            let all = group.partitions.clone();
            let found = actor.with(move |port| {
                let leader = port.sim.leader(own)?;
                let led = all.iter().filter(|it| port.sim.leader(it.0) == Some(leader));
                Some((leader, Vec::from_iter(led.map(|it| partition_of(&it.1)))))
            });
            if let Some((node, led)) = found.await {
                member.connect(led);
                while group.phase.get() == Phase::Working
                    && take_step(&mut actor, &mut member, &Role::Broker(node)).await.is_some()
                {
                }
                actor.with(move |port| port.sim.disconnect((port.id, node))).await;
            }
            actor.rest(millis(200)).await;
        }
    });
    script.unawaited()
}

/// `None` once the connection is to end.
async fn take_step(actor: &mut Actor, member: &mut Member, broker: &Role) -> Option<()> {
    member.is_calm = actor.is_finishing();
    let response = match member.next_step() {
        Step::HangUp => return None,
        Step::Pause(time) => {
            actor.sleep(time).await;
            return Some(());
        }
        Step::Send(Request::Fetch(it)) => {
            Response::Fetch(actor.attempt(broker, &it, VERSION).await?)
        }
        Step::Send(Request::Acknowledge(it)) => {
            Response::Acknowledge(actor.attempt(broker, &it, VERSION).await?)
        }
    };
    member.take(&response);
    Some(())
}

/// Only keeps its place in the group, and now and then leaves it.
pub fn member(group: Rc<Group>, number: u32, dice: &mut Dice) -> Script {
    let script = Script::new("share group member", dice, async move |mut actor| {
        let subscribed = BTreeSet::from_iter(group.partitions.iter().map(|it| partition_of(&it.1)));
        let topics = BTreeSet::from_iter(group.partitions.iter().map(|it| it.1.topic.clone()));
        while group.await_work(&mut actor).await {
            // A late join would fence its successor of the same id.
            let id = StrBytes::from(format!("{:x}", actor.dice.seed()));
            let request = ShareGroupHeartbeatRequest::default()
                .with_group_id(group.name.clone().into())
                .with_member_id(id)
                .with_subscribed_topic_names(Some(Vec::from_iter(topics.clone())));
            let (mut epoch, mut heard_at, mut owned) = (0, None, BTreeSet::new());
            while group.phase.get() == Phase::Working
                && (actor.is_finishing() || actor.dice.chance(0.97))
            {
                let (sent_at, beat) = (actor.now(), request.clone().with_member_epoch(epoch));
                match actor.insist(&group.coordinator(), &beat, 1, |it| it.error_code).await {
                    Ok(answer) => {
                        assert!(answer.member_epoch >= epoch.max(1), "a member's epoch went back");
                        let assigned = answer.assignment.map(|it| it.topic_partitions);
                        assert!(assigned.is_some() || epoch > 0, "a new member got no assignment");
                        if let Some(assigned) = assigned {
                            owned = BTreeSet::from_iter(assigned.iter().flat_map(|it| {
                                it.partitions
                                    .iter()
                                    .map(|&index| Partition { topic: it.topic_id, index })
                            }));
                        }
                        assert!(owned.is_subset(&subscribed), "a member was assigned {owned:?}");
                        group.assignments.borrow_mut().insert(number, (sent_at, owned.clone()));
                        (epoch, heard_at) = (answer.member_epoch, Some(sent_at));
                    }
                    Err(ErrorCode::UnknownMemberId) => {
                        let silence = heard_at.take().map(|at| actor.now() - at);
                        assert!(silence >= Some(SESSION), "a member was removed after {silence:?}");
                        epoch = 0;
                    }
                    // Its earlier try may have arrived after a later one.
                    Err(ErrorCode::FencedMemberEpoch) if actor.has_stragglers => epoch = 0,
                    Err(code) => panic!("a correct member was refused with {code:?}"),
                }
                actor.rest(millis(600)).await;
            }
            group.assignments.borrow_mut().remove(&number);
            let farewell = request.with_member_epoch(-1);
            _ = actor.insist(&group.coordinator(), &farewell, 1, |it| it.error_code).await;
        }
    });
    script.unawaited()
}

/// Keeps asking for the group's start and lag.
pub fn onlooker(group: Rc<Group>, dice: &mut Dice) -> Script {
    let script = Script::new("onlooker of a share group", dice, async move |mut actor| {
        while group.phase.get() != Phase::Over {
            let (_, target) = actor.dice.pick(&group.partitions).expect("there is one");
            let topic = DescribeShareGroupOffsetsRequestTopic::default()
                .with_topic_name(target.topic.clone())
                .with_partitions(vec![target.index]);
            let asked = DescribeShareGroupOffsetsRequestGroup::default()
                .with_group_id(group.name.clone().into())
                .with_topics(Some(vec![topic]));
            let request = DescribeShareGroupOffsetsRequest::default().with_groups(vec![asked]);
            let from = actor.now();
            let answer = actor.attempt(&group.coordinator(), &request, 1).await;
            let answer = answer.and_then(|mut it| it.groups.pop()).filter(|it| it.error_code == 0);
            match answer.and_then(|mut it| it.topics.pop()?.partitions.pop()) {
                Some(row) if row.error_code == 0 && row.start_offset >= 0 => {
                    let (span, lag) =
                        (Span { from, until: actor.now() }, Some(row.lag).filter(|it| *it >= 0));
                    let told = Description { span, start: row.start_offset, lag };
                    let (name, partition) = (group.name.clone(), partition_of(target));
                    let note = actor.with(move |port| {
                        let history = &mut port.sim.checks.shares.recorder.history;
                        history.events_mut(&name, partition).descriptions.push(told)
                    });
                    note.await;
                }
                _ => actor.doubt(&group.coordinator()),
            }
            actor.rest(millis(400)).await;
        }
    });
    script.unawaited()
}

/// Sends the members away once, and sets one partition's start to any offset that has been committed.
pub fn resetter(group: Rc<Group>, dice: &mut Dice) -> Script {
    Script::new("reset of a share group", dice, async move |mut actor| {
        actor.rest(seconds(20)).await;
        group.phase.set(Phase::Away);
        let (id, target) = actor.dice.pick(group.partitions.clone()).expect("there is one");
        let end = actor.with(move |port| Some(port.sim.checks.history(id)?.told_end.to_wire()));
        let end = end.await.unwrap_or_default();
        let to = actor.dice.number(0..=end);
        let row = AlterShareGroupOffsetsRequestPartition::default()
            .with_partition_index(target.index)
            .with_start_offset(to);
        let topic = AlterShareGroupOffsetsRequestTopic::default()
            .with_topic_name(target.topic.clone())
            .with_partitions(vec![row]);
        let request = AlterShareGroupOffsetsRequest::default()
            .with_group_id(group.name.clone().into())
            .with_topics(vec![topic]);
        let code = |it: &AlterShareGroupOffsetsResponse| match it.error_code {
            0 => it.responses[0].partitions[0].error_code,
            code => code,
        };
        let from = actor.now();
        while let Err(code) = actor.insist(&group.coordinator(), &request, 0, code).await {
            assert_eq!(code, ErrorCode::NonEmptyGroup, "a reset was refused");
            actor.rest(millis(400)).await;
        }
        if actor.has_stragglers {
            actor.sleep(LATEST_ARRIVAL).await;
        }
        let reset = Reset { span: Span { from, until: actor.now() }, to };
        let (name, partition) = (group.name.clone(), partition_of(&target));
        let note = actor.with(move |port| {
            port.sim.coverage().count("share: reset a group");
            port.sim.checks.shares.recorder.history.events_mut(&name, partition).resets.push(reset)
        });
        note.await;
        group.phase.set(Phase::Working);
    })
}
