//! Stopping and starting a whole cluster, as docs/runbooks/restart.md says.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use crate::shell::{ask, command, feed, numbers, say};

#[test]
fn a_restart_without_one_broker_waits_for_one_command_and_skips_no_offset() -> Result<()> {
    let mut cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    for id in [1, 2, 3, 1001] {
        cluster.terminate(id)?;
        cluster.wait_for_exit(id)?;
    }
    [1001, 2, 3].into_iter().try_for_each(|id| cluster.spawn(id))?;
    wait_until("the status to give the command", || {
        let status = command(&cluster, "status").output().expect("it runs");
        let said = String::from_utf8_lossy(&status.stdout);
        said.lines().nth(1).is_some_and(|line| line.contains("`hawser resume --without 1`"))
    })?;

    assert!(say(&cluster, "resume").is_err() && say(&cluster, "resume --without 9").is_err());
    assert!(say(&cluster, "resume --empty-disks")?.contains("still offline"));
    assert!(say(&cluster, "resume --without 1 --plan")?.contains("resumed at the next offset"));
    assert!(say(&cluster, "resume --without 1")?.contains("resumed at the next offset"));

    feed(&mut command(&cluster, "produce scans"), numbers(10..12))?;
    cluster.spawn(1)?;
    assert_eq!(ask(&cluster, "status --wait 60s")?["skipped_offsets"], serde_json::json!([]));
    assert_eq!(say(&cluster, "consume scans --from -5 --until end")?, numbers(7..12));
    cluster.finish()
}
