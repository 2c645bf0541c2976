//! A JoinGroup that arrives late speaks for no member that has joined again since.

use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::leave_group_request::MemberIdentity;
use hawser_protocol::kafka::messages::{
    HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest, SyncGroupRequest,
};

use crate::groups::{GROUP, billing};
use crate::stage::*;
use crate::transactions::result;

/// A cooperative assignor gives away at once whatever a member does not say that it owns.
fn join(owned: &'static str) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_name("cooperative".into());
    JoinGroupRequest::default()
        .with_group_id(GROUP.into())
        .with_session_timeout_ms(10_000)
        .with_protocol_type("connect".into())
        .with_protocols(vec![protocol.with_metadata(owned.into())])
}

#[test]
fn a_late_join_gives_up_nothing_that_its_member_owns() {
    join_behind_a_proxy(None);
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "left: Err(UnknownMemberId)"]
fn a_late_first_join_behind_a_proxy_fences_no_static_member() {
    join_behind_a_proxy(Some("sorter"));
}

fn join_behind_a_proxy(instance: Option<&'static str>) {
    let instance = instance.map(Into::into);
    let (mut sim, _, _, coordinator) = billing();
    let join = |owned| join(owned).with_group_instance_id(instance.clone());
    let abandoned = sim.open(coordinator);
    let first = sim.request_on(&abandoned, &join("nothing"), 5).unwrap().member_id;
    // A static member that has got no answer asks for another id.
    let id = if instance.is_some() { Default::default() } else { first };
    let [late, latest] = ["nothing", "scans-0"].map(|it| join(it).with_member_id(id.clone()));
    let joined = sim.request(coordinator, &latest, 5).unwrap();
    let (member, generation) = (joined.member_id, joined.generation_id);
    let sync = SyncGroupRequest::default().with_group_id(GROUP.into());
    let sync = sync.with_member_id(member.clone()).with_generation_id(generation);
    assert_eq!(sim.request(coordinator, &sync, 3).unwrap().error_code, 0);

    sim.begin_on(&abandoned, &late, 5);
    sim.run_for(seconds(1));

    let beat = HeartbeatRequest::default().with_group_id(GROUP.into());
    let beat = beat.with_member_id(member).with_generation_id(generation);
    assert_eq!(result(sim.request(coordinator, &beat, 3).unwrap().error_code), Ok(()));
    assert_eq!(sim.request_on(&abandoned, &late, 5).unwrap().error_code, 0, "a repeat is taken");
}

#[test]
fn a_replaced_static_member_is_told_so_and_costs_its_successor_no_connection() {
    let (mut sim, _, _, coordinator) = billing();
    let join = join("nothing").with_group_instance_id(Some("sorter".into()));
    let [older, live, newer] = [(); 3].map(|()| sim.open(coordinator));
    let [replaced, successor] =
        [&older, &live].map(|on| sim.request_on(on, &join, 5).unwrap().member_id);

    for (on, member, expected) in [
        (&older, &replaced, Err(ErrorCode::FencedInstanceId)),
        (&newer, &replaced, Err(ErrorCode::FencedInstanceId)),
        (&live, &successor, Ok(())),
    ] {
        let joined = sim.request_on(on, &join.clone().with_member_id(member.clone()), 5);
        assert_eq!(result(joined.unwrap().error_code), expected);
    }
}

#[test]
fn neither_an_abandoned_first_join_nor_an_abandoned_removal_ousts_a_static_member() {
    let (mut sim, _, _, coordinator) = billing();
    let instance = Some("sorter".into());
    let removed = MemberIdentity::default().with_group_instance_id(instance.clone());
    let removal = LeaveGroupRequest::default().with_group_id(GROUP.into());
    let join = join("nothing").with_group_instance_id(instance);
    let [joiner, operator] = [(); 2].map(|()| sim.open(coordinator));
    sim.abandon(&joiner, &join, 5, seconds(5));
    sim.abandon(&operator, &removal.with_members(vec![removed]), 3, seconds(5));
    let member = sim.request(coordinator, &join, 5).unwrap().member_id;

    sim.run_for(seconds(6));

    let again = sim.request(coordinator, &join.with_member_id(member), 5).unwrap();
    assert_eq!(result(again.error_code), Ok(()));
}
