//! When the broker hears of a compacted log's size.

use std::time::Duration;

use hawser_storage::{Command, Completion};

use super::{holding, long_log, order};
use crate::rig::{REPLICA, Rig};

#[test]
fn a_compacted_logs_size_is_reported_without_waiting_for_a_tick() {
    let (mut rig, end) = holding(&long_log());
    let last_size = |rig: &mut Rig| {
        let sizes = rig.take(|it| match it {
            Completion::Usage { replicas, .. } => replicas.first().map(|&(_, bytes)| bytes),
            _ => None,
        });
        *sizes.last().unwrap()
    };
    rig.pass(Duration::from_secs(1));
    let before = last_size(&mut rig);

    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
    rig.run();

    assert!(last_size(&mut rig) < before / 10);
}
