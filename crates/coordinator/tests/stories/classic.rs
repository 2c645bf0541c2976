//! Groups whose members assign partitions among themselves.

use hawser_coordinator::{Cursor, Entry, Groups, Reply, Ticket};
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::consumer;
use hawser_protocol::kafka::messages::consumer_protocol_subscription::TopicPartition;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::list_groups_response::ListedGroup;
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;
use hawser_protocol::kafka::messages::{
    HeartbeatRequest, JoinGroupRequest, JoinGroupResponse, SyncGroupRequest,
};

use crate::stage::{SECOND, Stage, client, text};

pub const GROUP: &str = "billing";

/// A member with a session of 10 s that may take 30 s to rejoin.
#[derive(Clone)]
pub struct Member {
    pub id: String,
    pub generation: i32,
    pub owned: Vec<i32>,
    instance: Option<&'static str>,
    protocols: Vec<&'static str>,
    topic: &'static str,
}

impl Member {
    pub fn new() -> Self {
        let (id, owned, protocols) = (String::new(), Vec::new(), vec!["range"]);
        Self { id, generation: -1, owned, instance: None, protocols, topic: "scans" }
    }

    pub fn fixed(instance: &'static str) -> Self {
        Self { instance: Some(instance), ..Self::new() }
    }

    pub fn reading(topic: &'static str) -> Self {
        Self { topic, ..Self::new() }
    }

    pub fn join_request(&self) -> JoinGroupRequest {
        let owned = TopicPartition::default().with_topic(text(self.topic).into());
        let subscription = consumer::Subscription::default()
            .with_topics(vec![text(self.topic)])
            .with_owned_partitions(vec![owned.with_partitions(self.owned.clone())]);
        let metadata = consumer::encode(&subscription, 1);
        let protocol = |name: &&str| {
            JoinGroupRequestProtocol::default()
                .with_name(text(name))
                .with_metadata(metadata.clone())
        };
        JoinGroupRequest::default()
            .with_group_id(text(GROUP).into())
            .with_member_id(text(&self.id))
            .with_group_instance_id(self.instance.map(text))
            .with_session_timeout_ms(10_000)
            .with_rebalance_timeout_ms(30_000)
            .with_protocol_type(text("consumer"))
            .with_protocols(self.protocols.iter().map(protocol).collect())
    }
}

impl Stage<Groups> {
    pub fn send_join(&mut self, request: &JoinGroupRequest) -> Ticket {
        self.ask(|groups, context, ticket| groups.join(context, ticket, client(), 9, request))
    }

    pub fn join(&mut self, member: &mut Member) -> Ticket {
        let ticket = self.send_join(&member.join_request());
        match self.reply(ticket) {
            Some(Reply::Joined(joined)) if joined.error_code == MemberIdRequired.code() => {
                member.id = joined.member_id.to_string();
                self.join(member)
            }
            _ => ticket,
        }
    }

    fn joined(&self, member: &mut Member, ticket: Ticket) -> JoinGroupResponse {
        let Some(Reply::Joined(joined)) = self.reply(ticket) else { panic!("not joined") };
        (member.id, member.generation) = (joined.member_id.to_string(), joined.generation_id);
        joined.clone()
    }

    /// A leader assigns each of `all` its own id.
    fn sync(&mut self, member: &Member, all: &[&Member]) -> Ticket {
        let part = |member: &&Member| {
            let part = SyncGroupRequestAssignment::default().with_member_id(text(&member.id));
            part.with_assignment(member.id.clone().into())
        };
        self.send_sync(member, all.iter().map(part).collect())
    }

    pub fn send_sync(&mut self, member: &Member, parts: Vec<SyncGroupRequestAssignment>) -> Ticket {
        let request = SyncGroupRequest::default()
            .with_group_id(text(GROUP).into())
            .with_member_id(text(&member.id))
            .with_generation_id(member.generation)
            .with_protocol_name((member.protocols.len() == 1).then(|| text(member.protocols[0])))
            .with_assignments(parts);
        self.ask(|groups, context, ticket| groups.sync(context, ticket, &request))
    }

    fn assignment(&self, ticket: Ticket) -> &[u8] {
        let Some(Reply::Synced(synced)) = self.reply(ticket) else { panic!("not synced") };
        &synced.assignment
    }

    pub fn refusal(&self, ticket: Ticket) -> Option<ErrorCode> {
        if let Reply::Refused(code) = self.reply(ticket)? { Some(*code) } else { None }
    }

    pub fn beat(&mut self, member: &Member) -> Result<(), ErrorCode> {
        let request = HeartbeatRequest::default()
            .with_group_id(text(GROUP).into())
            .with_member_id(text(&member.id))
            .with_group_instance_id(member.instance.map(text))
            .with_generation_id(member.generation);
        self.act(|groups, context| groups.heartbeat(context, &request))
    }

    pub fn leave(&mut self, member: &Member) {
        let left =
            self.act(|groups, context| groups.leave(context, GROUP, &[(&member.id, None)], None));
        assert_eq!(left, Ok(vec![Ok(())]));
    }

    /// Takes the members through a whole rebalance.
    pub fn form<const N: usize>(&mut self, mut members: [Member; N]) -> [Member; N] {
        let tickets = members.each_mut().map(|member| self.join(member));
        self.pass(SECOND);
        members
            .iter_mut()
            .zip(tickets)
            .for_each(|(member, ticket)| drop(self.joined(member, ticket)));
        for member in &members {
            self.sync(member, &members.each_ref());
        }
        assert_eq!(self.state(), "Stable");
        members
    }

    pub fn listed(&self) -> impl Iterator<Item = ListedGroup> {
        self.machine.list(&mut Cursor::Start, &mut Default::default())
    }

    pub fn state(&self) -> String {
        self.listed().next().map_or("Dead".into(), |group| group.group_state.to_string())
    }
}

#[test]
fn members_that_start_together_share_the_first_generation() {
    let mut stage = Stage::<Groups>::new();
    let (mut first, mut second) = (Member::new(), Member::new());
    let early = stage.join(&mut first);
    stage.pass(SECOND * 4 / 10);
    let late = stage.join(&mut second);
    stage.pass(SECOND * 4 / 10);
    assert!(stage.reply(early).is_none(), "the second arrival postponed the rebalance");

    stage.pass(SECOND / 10);
    assert_eq!(stage.joined(&mut first, early).members.len(), 2);
    assert_eq!(stage.joined(&mut second, late).members.len(), 0);
    assert_eq!((first.generation, second.generation), (1, 1));

    let waiting = stage.sync(&second, &[]);
    assert!(stage.reply(waiting).is_none());
    stage.sync(&first, &[&first, &second]);
    assert_eq!(stage.assignment(waiting), second.id.as_bytes());
}

#[test]
fn a_failover_forces_no_rebalance() {
    let mut stage = Stage::<Groups>::new();
    let [leader, follower] = stage.form([Member::new(), Member::new()]);
    let before = stage.machine.describe_classic(GROUP);

    stage.pass(9 * SECOND);
    stage.fail_over();
    stage.pass(9 * SECOND);

    assert_eq!((stage.beat(&leader), stage.beat(&follower)), (Ok(()), Ok(())));
    assert_eq!(stage.machine.describe_classic(GROUP), before);
}

#[test]
fn a_rebalance_goes_on_under_the_next_coordinator() {
    let mut stage = Stage::<Groups>::new();
    let [mut stayer, leaver] = stage.form([Member::new(), Member::new()]);
    stage.leave(&leaver);

    // The new coordinator does not wait for the member that has left.
    stage.fail_over();
    assert_eq!(stage.beat(&stayer), Err(RebalanceInProgress));
    let ticket = stage.join(&mut stayer);
    stage.joined(&mut stayer, ticket);

    // Nor does the one after it forget the generation that was handed out.
    stage.fail_over();
    let ticket = stage.sync(&stayer, &[&stayer]);
    assert_eq!((stayer.generation, stage.assignment(ticket)), (2, stayer.id.as_bytes()));
}

#[test]
fn a_silent_member_is_removed_when_its_session_ends() {
    let mut stage = Stage::<Groups>::new();
    let [alive, silent] = stage.form([Member::new(), Member::new()]);
    stage.pass(9 * SECOND);
    assert_eq!(stage.beat(&alive), Ok(()));
    stage.pass(SECOND);
    assert_eq!(stage.beat(&alive), Err(RebalanceInProgress));
    assert_eq!(stage.beat(&silent), Err(UnknownMemberId));
}

#[test]
fn a_member_that_heartbeats_but_never_rejoins_is_left_behind() {
    let mut stage = Stage::<Groups>::new();
    let [stuck] = stage.form([Member::new()]);
    let mut newcomer = Member::new();
    let ticket = stage.join(&mut newcomer);
    for _ in 0..6 {
        assert_eq!(stage.beat(&stuck), Err(RebalanceInProgress));
        stage.pass(5 * SECOND);
    }
    assert_eq!(stage.joined(&mut newcomer, ticket).members.len(), 1);
    assert_eq!(stage.beat(&stuck), Err(UnknownMemberId));
}

#[test]
fn a_leader_that_never_assigns_is_left_behind() {
    let mut stage = Stage::<Groups>::new();
    let (mut leader, mut follower) = (Member::new(), Member::new());
    let tickets = (stage.join(&mut leader), stage.join(&mut follower));
    stage.pass(SECOND);
    stage.joined(&mut leader, tickets.0);
    stage.joined(&mut follower, tickets.1);

    let waiting = stage.sync(&follower, &[]);
    for _ in 0..6 {
        assert_eq!(stage.beat(&leader), Ok(()));
        stage.pass(5 * SECOND);
    }
    assert_eq!(stage.refusal(waiting), Some(RebalanceInProgress));
    assert_eq!(stage.beat(&leader), Err(UnknownMemberId));
}

#[test]
fn a_restarted_static_member_fences_its_old_self_and_keeps_its_assignment() {
    let mut stage = Stage::<Groups>::new();
    let [old, other] = stage.form([Member::fixed("a"), Member::fixed("b")]);

    let mut new = Member::fixed("a");
    let ticket = stage.join(&mut new);
    assert!(stage.joined(&mut new, ticket).skip_assignment);
    stage.fail_over();

    let ticket = stage.sync(&new, &[]);
    assert_eq!(stage.assignment(ticket), old.id.as_bytes());
    assert_eq!((stage.beat(&old), stage.beat(&other)), (Err(FencedInstanceId), Ok(())));
}

#[test]
fn a_static_member_that_restarts_with_other_topics_starts_a_rebalance() {
    let mut stage = Stage::<Groups>::new();
    let [_, other] = stage.form([Member::fixed("a"), Member::fixed("b")]);
    stage.join(&mut Member { topic: "invoices", ..Member::fixed("a") });
    assert_eq!(stage.beat(&other), Err(RebalanceInProgress));
}

#[test]
fn a_group_moves_to_a_new_protocol_once_every_member_speaks_it() {
    let mut stage = Stage::<Groups>::new();
    let upgraded = || Member { protocols: vec!["cooperative-sticky", "range"], ..Member::new() };
    let protocol =
        |stage: &Stage<Groups>| stage.machine.describe_classic(GROUP).unwrap().protocol_data;
    let [new, old] = stage.form([upgraded(), Member::new()]);
    assert_eq!(protocol(&stage), text("range"));

    let hasty = stage.join(&mut Member { protocols: vec!["cooperative-sticky"], ..Member::new() });
    assert_eq!(stage.refusal(hasty), Some(InconsistentGroupProtocol));

    stage.leave(&old);
    stage.form([upgraded(), new]);
    assert_eq!(protocol(&stage), text("cooperative-sticky"));
}

#[test]
fn a_refused_join_leaves_no_trace() {
    let mut stage = Stage::<Groups>::new();
    let good = || Member::new().join_request();
    for (request, code) in [
        (good().with_group_id(text("").into()), InvalidGroupId),
        (good().with_session_timeout_ms(5_999), InvalidSessionTimeout),
        (good().with_member_id(text("stranger")), UnknownMemberId),
        (good().with_protocols(Vec::new()), InconsistentGroupProtocol),
        (good().with_protocol_type(text("")), InconsistentGroupProtocol),
    ] {
        let ticket = stage.send_join(&request);
        assert_eq!(stage.refusal(ticket), Some(code));
    }
    assert_eq!((stage.state().as_str(), stage.log.len()), ("Dead", 0));
}

#[test]
fn members_that_leave_during_a_rebalance_write_little_and_stay_gone_after_a_failover() {
    let mut stage = Stage::<Groups>::new();
    let [mut stayer, first, leavers @ ..] = stage.form([(); 50].map(|()| Member::new()));
    stage.leave(&first);
    let (whole_group, before) = (stage.log.last().unwrap().bytes(), stage.log.len());
    leavers.iter().for_each(|member| stage.leave(member));
    assert!(stage.log[before..].iter().map(Entry::bytes).sum::<usize>() < whole_group);

    stage.fail_over();
    assert_eq!(stage.beat(&leavers[0]), Err(UnknownMemberId));
    let ticket = stage.join(&mut stayer);
    assert_eq!(stage.joined(&mut stayer, ticket).members.len(), 1, "nobody is waited for");
}

#[test]
fn the_next_coordinator_does_not_wait_for_a_member_that_was_never_told_a_generation() {
    let mut stage = Stage::<Groups>::new();
    let [mut old] = stage.form([Member::new()]);
    stage.join(&mut Member::fixed("newcomer"));

    stage.fail_over();
    let ticket = stage.join(&mut old);
    assert_eq!(stage.joined(&mut old, ticket).members.len(), 1);
}
