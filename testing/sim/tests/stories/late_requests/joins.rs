//! A JoinGroup that arrives late speaks for no member that has joined again since.

use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::{HeartbeatRequest, JoinGroupRequest, SyncGroupRequest};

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
fn a_late_join_neither_gives_up_what_its_member_owns_nor_fences_it() {
    for instance in [None, Some("sorter".into())] {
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
        assert_eq!(
            sim.request_on(&abandoned, &late, 5).unwrap().error_code,
            0,
            "a repeat is taken"
        );
    }
}
