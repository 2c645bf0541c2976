//! What one user's share groups may take from the others.

use super::*;
use crate::share_members::{GROUP, set};

#[test]
fn naming_a_topic_for_dead_letters_takes_the_right_to_write_there() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let rights =
        [on_group(Operation::AlterConfigs, "jobs:odd"), on_topic(Operation::Write, "dlq.own")];
    locked.log_in("admin")?.set_acls(&rights, &[])?;
    let mut truck = locked.log_in("truck")?;
    let mut name = |topic| set(&mut truck, "errors.deadletterqueue.topic.name", topic);
    assert!(name("dlq.others")?.is_some());
    assert_eq!([name("dlq.own")?, name("")?], [None, None]);
    locked.finish()
}

#[test]
fn the_user_with_most_share_sessions_gives_way_to_one_with_fewer() -> Result<()> {
    let locked = Locked::with_truck(one_broker().set("broker.coordinator.share.max_sessions", 4))?;
    let mut admin = locked.log_in("admin")?;
    admin.set_acls(&[on_group(Operation::Read, "jobs:odd")], &[])?;
    let mut truck = locked.log_in("truck")?;
    let is_served = |connection: &mut Connection, member: u32, epoch| {
        let request = ShareFetchRequest::default()
            .with_group_id(Some(GROUP.into()))
            .with_member_id(Some(name(&member.to_string())))
            .with_share_session_epoch(epoch);
        connection.call(&request, 2).unwrap().error_code == 0
    };
    assert_eq!(
        [0, 1, 2, 3, 4].map(|it| is_served(&mut admin, it, 0)),
        [true, true, true, true, false]
    );
    assert!(is_served(&mut admin, 0, 1));
    assert_eq!([5, 6, 7].map(|it| is_served(&mut truck, it, 0)), [true, true, false]);
    assert!(!is_served(&mut admin, 1, 0));
    assert_eq!(
        [(0, 2), (2, 1), (3, 1)].map(|it| is_served(&mut admin, it.0, it.1)),
        [true, false, true]
    );
    locked.finish()
}
