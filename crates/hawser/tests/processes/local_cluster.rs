//! `hawser cluster up` and `down`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use anyhow::Result;
use hawser_harness::{Cluster, Ports};
use rustix::process::{Pid, Signal, kill_process};

use crate::{client, complaint_of, hawser, one_broker};

#[test]
fn it_is_laid_out_as_promised_and_starts_again_with_its_data() -> Result<()> {
    let mut cluster = Cluster::builder().start()?;
    let ids: Vec<_> = cluster.nodes().iter().map(|node| node.id).collect();
    assert_eq!(ids, [1, 2, 3, 1001, 1002, 1003]);
    assert_eq!(cluster.node(2).disks[1], cluster.dir().join("node-2/disk-1"));
    assert_eq!(cluster.node(1002).disks, [cluster.dir().join("node-1002/disk-0")]);
    for address in cluster.bootstrap().split(',') {
        TcpStream::connect(address)?;
    }
    client::write(cluster.bootstrap(), "parcel-17")?;
    assert!(cluster.up().unwrap_err().to_string().contains("running already"));

    cluster.down()?;
    for node in cluster.nodes() {
        assert!(!cluster.is_running(node.id));
        // Another thread may still log something afterwards.
        assert!(node.log_text().contains(" stopped\n"), "{} did not stop cleanly", node.id);
    }
    cluster.up()?;
    client::expect(cluster.bootstrap(), &["parcel-17"])?;
    cluster.finish()
}

#[test]
fn down_stops_nodes_restarted_by_hand_or_paused_and_spares_a_recycled_pid() -> Result<()> {
    let mut cluster = one_broker().start()?;
    let mut bystander = Command::new("sleep").arg("600").spawn()?;
    let path = cluster.dir().join("cluster.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
    manifest["nodes"][0]["pid"] = bystander.id().into();
    fs::write(&path, manifest.to_string())?;
    cluster.kill(1)?;
    cluster.restart(1)?;
    cluster.pause(1001)?;

    let stopped = cluster.down();
    let was_spared = bystander.try_wait()?.is_none();
    bystander.kill()?;
    bystander.wait()?;
    stopped?;
    assert!(was_spared && !cluster.is_running(1) && !cluster.is_running(1001));
    cluster.finish()
}

#[test]
fn in_the_foreground_it_says_where_to_connect_and_stops_on_ctrl_c() -> Result<()> {
    let cluster = one_broker().start()?;
    cluster.down()?;
    let mut command = hawser();
    command.args(["cluster", "up", "--dir"]).arg(cluster.dir());
    let mut up = command.stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains(cluster.bootstrap())));
    client::write(cluster.bootstrap(), "parcel-17")?;

    kill_process(Pid::from_child(&up), Signal::INT)?;
    assert!(up.wait()?.success());
    assert!(cluster.nodes().iter().all(|node| node.get("/health").is_err()));
    cluster.finish()
}

#[test]
fn a_bad_setting_is_refused_before_anything_is_written() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let arguments = ["cluster", "up", "--set", "broker.stall_timout=1s", "--dir"];
    let complaint = complaint_of(hawser().args(arguments).arg(dir.path()));
    assert!(complaint.contains("did you mean `broker.stall_timeout`"), "{complaint}");
    assert_eq!(fs::read_dir(dir.path())?.count(), 0);
    Ok(())
}

#[test]
fn a_taken_port_is_named_and_no_node_is_left_running() -> Result<()> {
    let (dir, ports) = (tempfile::tempdir()?, Ports::reserve(18)?);
    let taken = ports.base() + 1;
    let squatter = TcpListener::bind(("127.0.0.1", taken))?;
    let mut up = hawser();
    up.args(["cluster", "up", "--detach", "--base-port", &ports.base().to_string(), "--dir"]);
    let complaint = complaint_of(up.arg(dir.path()));
    assert!(complaint.contains(&format!("listen on {}", squatter.local_addr()?)), "{complaint}");
    let answers = |&port: &u16| TcpStream::connect(("127.0.0.1", port)).is_ok();
    assert_eq!(Vec::from_iter(ports.range().filter(answers)), [taken]);
    Ok(())
}

#[test]
fn down_in_a_copy_of_the_folder_leaves_the_original_running() -> Result<()> {
    let (cluster, copy) = (one_broker().start()?, tempfile::tempdir()?);
    fs::copy(cluster.dir().join("cluster.json"), copy.path().join("cluster.json"))?;
    hawser_harness::run(hawser().args(["cluster", "down", "--dir"]).arg(copy.path()))?;
    assert!(cluster.is_running(1) && cluster.is_running(1001));
    cluster.finish()
}
