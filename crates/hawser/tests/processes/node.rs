//! One node's start and end.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, PATIENCE, Refused, Sandbox, skip, wait_until};
use serde_json::json;

use crate::{client, complaint_of, hawser, one_broker};

#[test]
fn a_broker_that_is_not_ready_refuses_clients_but_answers_http() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    cluster.spawn(1)?;
    wait_until("its health", || cluster.node(1).get("/health").is_ok())?;
    assert!(!cluster.node(1).is_ready());
    assert_eq!(cluster.node(1).metrics()?.sum("hawser_ready"), Some(0.0));
    let refusal = TcpStream::connect(cluster.bootstrap()).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);

    cluster.spawn(1001)?;
    cluster.wait_until_ready(1)?;
    assert_eq!(cluster.node(1).post("/admin", &json!("Barrier"))?, json!("Done"));
    cluster.finish()
}

#[test]
fn systemd_is_told_once_clients_can_connect() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.terminate(1)?;
    let path = cluster.dir().join("notify");
    let systemd = UnixDatagram::bind(&path)?;
    systemd.set_read_timeout(Some(PATIENCE))?;
    cluster.spawn_with(1, |command| _ = command.env("NOTIFY_SOCKET", &path))?;

    let mut message = [0; 64];
    let length = systemd.recv(&mut message)?;
    assert_eq!(&message[..length], b"READY=1\n");
    TcpStream::connect(cluster.bootstrap())?;
    cluster.finish()
}

#[test]
fn the_check_of_a_running_nodes_configuration_reads_the_files_that_it_names() -> Result<()> {
    let cluster = one_broker().start()?;
    let check = |settings: &[&str]| {
        let mut check = hawser();
        check.args(&cluster.node(1).command[1..]).arg("--check");
        check.args(settings.iter().flat_map(|setting| ["--set", setting]));
        check
    };
    assert!(check(&[]).status()?.success());
    let secret = cluster.dir().join("secret");
    fs::write(&secret, "0123456789abcdef".repeat(4))?;
    let secret = format!("security.node_secret_file={}", secret.display());
    for settings in [
        &["security.node_secret_file=missing"][..],
        &["security.sasl=SCRAM-SHA-512", &secret, "security.admin_password_file=missing"],
        &["tls.certificate=missing", "tls.key=missing"],
    ] {
        assert!(complaint_of(&mut check(settings)).contains("cannot read"), "{settings:?}");
    }
    cluster.finish()
}

#[test]
fn the_check_of_a_running_nodes_configuration_refuses_addresses_and_disks_of_others() -> Result<()>
{
    let cluster = one_broker().start()?;
    let same_port = format!("listen.kafka={}", cluster.node(1).peer);
    let port = cluster.node(1).peer.to_string().rsplit(':').next().unwrap().to_owned();
    let wildcard = format!("listen.http=0.0.0.0:{port}");
    for (id, settings, complaint) in [
        // A multicast address of one link is no machine's own.
        (
            1,
            &["listen.kafka=[ff02::1]:9092", "security.allow_unauthenticated=true"][..],
            "cannot listen",
        ),
        (1, &[&same_port], "address of its own"),
        (1, &[&wildcard, "security.allow_unauthenticated=true"], "address of its own"),
        (1, &["id=2"], "belongs to node 1"),
        (1001, &["cluster=other"], "refusing the disk"),
    ] {
        let mut check = hawser();
        check.args(&cluster.node(id).command[1..]).arg("--check");
        assert!(check.status()?.success());
        check.args(settings.iter().flat_map(|setting| ["--set", setting]));
        assert!(complaint_of(&mut check).contains(complaint), "{settings:?}");
    }
    cluster.finish()
}

#[test]
fn the_check_refuses_a_low_port_unless_it_has_the_capability_to_bind_one() -> Result<()> {
    Sandbox::install_tools()?;
    let binary = hawser_harness::binary()?;
    // A new network reserves the ports below 1024, whatever the machine's own does.
    let _sandbox = match Sandbox::enter() {
        Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
        entered => entered?,
    };
    let cluster = one_broker().start()?;
    let check = |capability: &str| {
        let mut check = Command::new("setpriv");
        check.args(["--inh-caps=-all", "--bounding-set", capability]).arg(&binary);
        check.args(&cluster.node(1).command[1..]).arg("--check");
        check.arg("--set=listen.http=127.0.0.1:80");
        check
    };
    assert!(complaint_of(&mut check("-net_bind_service")).contains("CAP_NET_BIND_SERVICE"));
    assert!(check("+net_bind_service").status()?.success());
    cluster.finish()
}

#[test]
fn the_check_finds_the_store_and_a_copied_disk_as_a_start_does() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    let check = |id, settings: &[&str]| {
        let mut check = hawser();
        check.args(&cluster.node(id).command[1..]).arg("--check");
        check.args(settings.iter().flat_map(|setting| ["--set", setting]));
        check
    };
    let (disk, alias) = (&cluster.node(1).disks[0], cluster.dir().join("alias"));
    std::os::unix::fs::symlink(disk, &alias)?;
    let twice = format!("disks={},{}", disk.display(), alias.display());
    assert!(complaint_of(&mut check(1, &[&twice])).contains("a copy of the other"));
    let both = "roles=broker,controller";
    assert!(complaint_of(&mut check(1001, &[both])).contains("move the `metadata.*` files"));

    // A node that had both roles, and is now only a controller.
    let alone = format!("controllers=1@{}", cluster.node(1).peer);
    let one_disk = format!("disks={}", disk.display());
    let mut demoted = check(1, &["roles=controller", &alone, &one_disk]);
    assert!(complaint_of(&mut demoted).contains("holds a broker's data"));
    cluster.wipe(1)?;
    cluster.init(1, &["--set", both])?;
    cluster.spawn_with(1, |command| {
        command.args(["--set", both, "--set", &alone]);
    })?;
    cluster.wait_until_ready(1)?;
    assert!(demoted.status()?.success());
    cluster.finish()
}

#[test]
fn one_node_can_hold_both_roles() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    cluster.wipe(1)?;
    cluster.init(1, &["--set=roles=broker,controller"])?;
    let both = format!("--set=controllers=1@{}", cluster.node(1).peer);
    for expected in [&["before"][..], &["before", "after"]] {
        cluster.spawn_with(1, |command| {
            command.args(["--set=roles=broker,controller", &both]);
        })?;
        cluster.wait_until_ready(1)?;
        client::write(cluster.bootstrap(), expected.last().unwrap())?;
        client::expect(cluster.bootstrap(), expected)?;
        cluster.terminate(1)?;
        assert!(cluster.exit_status(1).unwrap().success());
    }
    assert!(fs::read_dir(cluster.node(1).disks[0].join("controller"))?.count() > 0);
    cluster.finish()
}

/// With the timeouts out of reach, only a hand-over or a refused connection can move a leader.
#[test]
fn a_leader_that_stops_or_dies_is_replaced_without_waiting_for_silence() -> Result<()> {
    let shape = Cluster::builder().controllers(1).set("controller.broker_session_timeout", "1h");
    let mut cluster = shape.set("broker.stall_timeout", "1h").start()?;
    let bootstrap = cluster.bootstrap().to_owned();
    client::write(&bootstrap, "first")?;

    let stopped = client::leader(&bootstrap)?;
    cluster.terminate(stopped)?;
    client::write(&bootstrap, "second")?;
    cluster.restart(stopped)?;
    wait_until("three in sync", || client::in_sync(&bootstrap) == Some(3))?;

    cluster.kill(client::leader(&bootstrap)?)?;
    client::write(&bootstrap, "third")?;
    client::expect(&bootstrap, &["first", "second", "third"])?;
    cluster.finish()
}

#[test]
fn sigterm_ends_a_node_whose_disks_hang_and_whose_controller_is_gone() -> Result<()> {
    let shape = one_broker().set("testing.fault_injection", true);
    let cluster = shape.set("process.stop_timeout", "1s").start()?;
    client::write(cluster.bootstrap(), "parcel-17")?;
    cluster.hawser(&["fault", "--http", &cluster.node(1).http, "hang"])?;
    cluster.kill(1001)?;
    cluster.terminate(1)?;
    cluster.finish()
}

#[test]
fn a_controller_is_not_ready_while_its_disk_hangs() -> Result<()> {
    let cluster = Cluster::builder().brokers(1).set("testing.fault_injection", true).start()?;
    let node = cluster.node(1002);

    cluster.hawser(&["fault", "--http", &node.http, "hang"])?;
    wait_until("it not to be ready", || !node.is_ready())?;
    wait_until("it to say why", || node.log_text().contains("the controller's disk is stalled"))?;

    cluster.hawser(&["fault", "--http", &node.http, "heal"])?;
    cluster.wait_until_ready(1002)?;
    cluster.finish()
}

#[test]
fn an_emptied_controller_is_not_ready_until_it_has_caught_up() -> Result<()> {
    let mut cluster = Cluster::builder().brokers(1).start()?;
    [1001, 1002, 1003].into_iter().try_for_each(|id| cluster.kill(id))?;
    cluster.wipe(1001)?;
    cluster.spawn(1001)?;
    wait_until("it to wait", || {
        cluster.node(1001).log_text().contains("start controllers 1002, 1003")
    })?;
    assert!(!cluster.node(1001).is_ready());

    cluster.spawn(1002)?;
    cluster.spawn(1003)?;
    cluster.wait_until_ready(1001)?;
    cluster.finish()
}
