//! Whether a node may be stopped now, as an operator and Kubernetes' disruption budget ask it.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use crate::shell::{command, feed, say};

/// The exit code, and what was printed.
fn may_stop(cluster: &Cluster, node: u32) -> (Option<i32>, String) {
    let output = command(cluster, &format!("may-stop {node}")).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn is_in_sync(cluster: &Cluster, node: u32) -> bool {
    cluster.node(node).get("/ready?in-sync").is_ok()
}

#[test]
fn while_a_ready_broker_is_behind_it_is_not_counted_and_only_it_may_stop() -> Result<()> {
    let builder = Cluster::builder().controllers(1).set("controller.self_heal", false);
    let cluster = builder.disks(2).set("testing.fault_injection", true).start()?;
    say(&cluster, "topic create scans --partitions 6")?;
    say(&cluster, "may-stop 1 --wait 1m")?;
    wait_until("all in sync", || (1..=3).all(|it| is_in_sync(&cluster, it)))?;

    cluster.hawser(&["fault", "--http", &cluster.node(3).http, "--disk", "0", "eio"])?;
    let keys = String::from_iter((0..100).map(|it| format!("{it}=parcel\n")));
    feed(&mut command(&cluster, "produce scans --key-separator ="), keys)?;

    wait_until("broker 3 to be behind", || !is_in_sync(&cluster, 3))?;
    assert!(cluster.node(3).is_ready());
    wait_until("the others in sync", || (1..=2).all(|it| is_in_sync(&cluster, it)))?;
    say(&cluster, "may-stop 3 --wait 1m")?;
    for needed in [1, 2] {
        let (code, said) = may_stop(&cluster, needed);
        assert!(code == Some(2) && said.contains("would refuse writes"), "{said}");
    }
    let (code, said) = may_stop(&cluster, 9);
    assert!(code == Some(1) && said.contains("there is no node 9"), "{said}");
    cluster.finish()
}

#[test]
fn a_controller_may_not_stop_while_another_is_missing() -> Result<()> {
    let mut cluster = Cluster::builder().brokers(1).controllers(3).start()?;
    say(&cluster, "may-stop 1001 --wait 1m")?;

    cluster.kill(1002)?;

    wait_until("an objection", || may_stop(&cluster, 1001).1.contains("are missing: 1002"))?;
    say(&cluster, "may-stop 1002 --wait 1m")?;
    cluster.restart(1002)?;
    say(&cluster, "may-stop 1001 --wait 1m")?;
    cluster.finish()
}

#[test]
fn neither_of_two_controllers_may_ever_stop() -> Result<()> {
    let cluster = Cluster::builder().brokers(1).controllers(2).start()?;
    for node in [1001, 1002] {
        let output = command(&cluster, &format!("may-stop {node} --wait 1h")).output()?;
        let said = String::from_utf8(output.stdout)?;
        assert!(
            output.status.code() == Some(2) && said.contains("however long you wait"),
            "{said}"
        );
    }
    cluster.finish()
}
