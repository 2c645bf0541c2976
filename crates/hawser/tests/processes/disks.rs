//! Disks that are refused, broken, hung and repaired.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, Node, Ports, Refused, Sandbox, run, skip, wait_until};

use crate::{client, complaint_of, contents, hawser, one_broker};

fn disk_states(node: &Node) -> Vec<String> {
    let health: serde_json::Value = serde_json::from_str(&node.get("/health").unwrap()).unwrap();
    let disks = health["disks"].as_array().unwrap();
    disks.iter().map(|disk| disk["state"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_disk_of_another_node_or_cluster_or_in_use_stops_the_node_with_nothing_touched() -> Result<()> {
    let (cluster, ports) = (one_broker().start()?, Ports::reserve(3)?);
    let (node, empty) = (cluster.node(1), tempfile::tempdir()?);
    let intrude = |setting: &str| {
        let mut intruder = hawser();
        intruder.args(&node.command[1..]).args(["--set", setting]);
        intruder.arg(format!("--set=disks={},{}", empty.path().display(), node.disks[0].display()));
        for (name, port) in ["kafka", "peer", "http"].into_iter().zip(ports.range()) {
            intruder.arg(format!("--set=listen.{name}=127.0.0.1:{port}"));
        }
        let complaint = complaint_of(&mut intruder);
        assert!(complaint.contains(&format!("refusing the disk {}", node.disks[0].display())));
        assert!(contents(empty.path()).is_empty(), "the empty disk was labelled");
    };
    intrude("id=1");

    cluster.down()?;
    let before = contents(&node.disks[0]);
    intrude("id=2");
    intrude("cluster=another");
    assert!(contents(&node.disks[0]) == before, "the refused disk was changed");
    cluster.finish()
}

#[test]
fn a_broker_starts_without_an_unreadable_disk_and_opens_it_once_repaired() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let broken = dir.path().join("node-1/disk-0");
    fs::create_dir_all(dir.path().join("node-1/disk-1/lost+found"))?;
    fs::write(&broken, "a file where a folder should be")?;
    let cluster = one_broker().dir(dir.path()).start()?;
    assert_eq!(disk_states(cluster.node(1)), ["failed", "open"]);
    client::write(cluster.bootstrap(), "parcel-17")?;

    let open = ["disk", "open", "-b", cluster.bootstrap(), "--broker=1", broken.to_str().unwrap()];
    assert!(cluster.hawser(&open).is_err());
    fs::remove_file(&broken)?;
    cluster.hawser(&open)?;
    assert_eq!(disk_states(cluster.node(1)), ["open", "open"]);
    assert!(cluster.hawser(&open).unwrap_err().to_string().contains("open already"));
    cluster.finish()
}

#[test]
fn the_status_shows_a_configured_disk_that_has_never_opened_but_no_mistyped_path() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let broken = dir.path().join("node-1/disk-0");
    fs::create_dir_all(dir.path().join("node-1"))?;
    fs::write(&broken, "a file where a folder should be")?;
    let cluster = one_broker().dir(dir.path()).start()?;
    let status = || hawser().args(["status", "-b", cluster.bootstrap()]).output().unwrap();
    let open = |path: &Path| {
        cluster.hawser(&["disk", "open", "--http", &cluster.node(1).http, path.to_str().unwrap()])
    };

    wait_until("the status to be degraded", || status().status.code() == Some(2))?;
    let text = String::from_utf8(status().stdout)?;
    assert!(text.lines().any(|it| it.contains("disk-0") && it.contains("failed")), "{text}");

    let drained = cluster.hawser(&["drain", "1", "--disk", "disk-0", "-b", cluster.bootstrap()]);
    let complaint = format!("{:#}", drained.unwrap_err());
    assert!(complaint.contains("has never been opened"), "{complaint}");

    assert!(open(&dir.path().join("dsik")).is_err());
    fs::remove_file(&broken)?;
    open(&broken)?;
    wait_until("both disks, and no third, to be online", || {
        let status = status();
        status.status.success() && String::from_utf8_lossy(&status.stdout).contains(" 2/2 ")
    })?;
    cluster.finish()
}

#[test]
fn a_disk_that_failed_comes_back_with_its_data_and_no_restart() -> Result<()> {
    let cluster = one_broker().disks(1).set("testing.fault_injection", true).start()?;
    let node = cluster.node(1);
    client::write(cluster.bootstrap(), "before")?;
    cluster.hawser(&["fault", "--http", &node.http, "--disk", "0", "eio"])?;
    wait_until("the disk to fail", || disk_states(node) == ["failed"])?;

    cluster.hawser(&["fault", "--http", &node.http, "heal"])?;
    cluster.hawser(&["disk", "open", "--http", &node.http, node.disks[0].to_str().unwrap()])?;
    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.finish()
}

#[test]
fn disks_whose_fsyncs_ran_out_of_memory_come_back_unaided() -> Result<()> {
    let cluster = one_broker().disks(1).set("testing.fault_injection", true).start()?;
    client::write(cluster.bootstrap(), "before")?;
    for node in cluster.nodes() {
        cluster.hawser(&["fault", "--http", &node.http, "out-of-memory"])?;
    }
    std::thread::scope(|scope| {
        let write = scope.spawn(|| client::write(cluster.bootstrap(), "during"));
        for node in cluster.nodes() {
            wait_until("an fsync to fail", || node.log_text().contains("an fsync failed"))?;
        }
        for node in cluster.nodes() {
            cluster.hawser(&["fault", "--http", &node.http, "heal"])?;
        }
        write.join().unwrap()
    })?;
    client::expect(cluster.bootstrap(), &["before", "during"])?;
    cluster.finish()
}

#[test]
fn a_copy_of_an_open_disk_and_a_mistyped_path_are_refused() -> Result<()> {
    let mut cluster = one_broker().disks(1).start()?;
    client::write(cluster.bootstrap(), "before")?;
    cluster.terminate(1)?;
    let (disk, copy) = (cluster.node(1).disks[0].clone(), cluster.dir().join("copy"));
    fs::create_dir(&copy)?;
    for (path, bytes) in contents(&disk) {
        fs::write(copy.join(path.file_name().unwrap()), bytes)?;
    }
    let (untouched, both) = (contents(&copy), format!("{},{}", copy.display(), disk.display()));
    let mut with_both = hawser();
    with_both.args(&cluster.node(1).command[1..]).arg(format!("--set=disks={both}"));
    assert!(complaint_of(&mut with_both).contains("a copy of the other"));
    cluster.restart(1)?;
    client::write(cluster.bootstrap(), "after")?;

    let (open, mistyped) =
        (["disk", "open", "--http", &cluster.node(1).http], cluster.dir().join("dsik"));
    assert!(complaint_of(hawser().args(open).arg(&copy)).contains("a copy of the other"));
    assert!(complaint_of(hawser().args(open).arg(&mistyped)).contains("must be mounted"));

    assert!(contents(&copy) == untouched && !mistyped.exists());
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.finish()
}

/// Makes node 1 of a new cluster its only controller too.
fn start_standalone(cluster: &mut Cluster, disks: &[&PathBuf]) -> Result<()> {
    spawn_standalone(cluster, disks)?;
    cluster.wait_until_ready(1)
}

fn found_standalone(cluster: &mut Cluster, disks: &[&PathBuf]) -> Result<()> {
    cluster.init(1, &standalone_settings(cluster, disks).each_ref().map(String::as_str))?;
    start_standalone(cluster, disks)
}

fn spawn_standalone(cluster: &mut Cluster, disks: &[&PathBuf]) -> Result<()> {
    let settings = standalone_settings(cluster, disks);
    cluster.spawn_with(1, |command| {
        command.args(&settings);
    })
}

fn standalone_settings(cluster: &Cluster, disks: &[&PathBuf]) -> [String; 3] {
    let controllers = format!("--set=controllers=1@{}", cluster.node(1).peer);
    let disks = Vec::from_iter(disks.iter().map(|it| it.to_str().unwrap())).join(",");
    ["--set=roles=broker,controller".into(), controllers, format!("--set=disks={disks}")]
}

#[test]
fn the_disk_with_the_controllers_store_is_retired_only_once_that_has_been_moved() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    cluster.wipe(1)?;
    let (old, new) = (&cluster.node(1).disks[0].clone(), &cluster.node(1).disks[1].clone());
    let bootstrap = cluster.bootstrap().to_owned();
    let drain = ["drain", "1", "--disk", "disk-0", "-b", &bootstrap];
    found_standalone(&mut cluster, &[old, new])?;
    client::write(&bootstrap, "before")?;
    assert!(complaint_of(hawser().args(drain)).contains("the cluster's metadata"));

    cluster.terminate(1)?;
    fs::rename(old.join("controller"), new.join("controller"))?;
    start_standalone(&mut cluster, &[old, new])?;
    cluster.hawser(&drain)?;
    cluster.terminate(1)?;
    start_standalone(&mut cluster, &[new])?;

    client::expect(&bootstrap, &["before"])?;
    cluster.finish()
}

/// A stopped standalone node that has one record, and its two disks. The store is on the second.
fn with_the_store_on_its_second_disk() -> Result<(Cluster, [PathBuf; 2])> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    cluster.wipe(1)?;
    let [first, second] = [0, 1].map(|index| cluster.node(1).disks[index].clone());
    found_standalone(&mut cluster, &[&second, &first])?;
    client::write(cluster.bootstrap(), "before")?;
    cluster.terminate(1)?;
    Ok((cluster, [first, second]))
}

#[test]
fn no_second_store_is_made_while_a_disk_is_not_mounted() -> Result<()> {
    Sandbox::install_tools()?;
    let _sandbox = match Sandbox::enter() {
        Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
        entered => entered?,
    };
    let (mut cluster, [first, late]) = with_the_store_on_its_second_disk()?;
    run(Command::new("mount").args(["-t", "tmpfs", "-o", "ro", "none"]).arg(&late))?;

    spawn_standalone(&mut cluster, &[&first, &late])?;
    let node = cluster.node(1);
    wait_until("the controller to wait or to go on", || {
        node.log_text().contains("may not be mounted") || first.join("controller").exists()
    })?;
    assert!(!first.join("controller").exists());

    wait_until("the disk to fail", || node.get("/health").is_ok_and(|it| it.contains("failed")))?;
    wait_until("both to be tried", || disk_states(node) == ["open", "failed"])?;
    run(Command::new("umount").arg("--lazy").arg(&late))?;
    cluster.hawser(&["disk", "open", "--http", &node.http, late.to_str().unwrap()])?;
    cluster.wait_until_ready(1)?;
    client::expect(cluster.bootstrap(), &["before"])?;
    cluster.finish()
}

#[test]
fn of_two_stores_neither_is_used_until_one_is_moved_away() -> Result<()> {
    let (mut cluster, [first, second]) = with_the_store_on_its_second_disk()?;
    let (backup, homes) =
        (cluster.dir().join("backup"), [&second, &first].map(|it| it.join("controller")));
    run(Command::new("cp").arg("-a").arg(&homes[0]).arg(&backup))?;
    start_standalone(&mut cluster, &[&first, &second])?;
    client::write(cluster.bootstrap(), "later")?;
    cluster.terminate(1)?;
    fs::rename(&backup, &homes[1])?;
    let logs = || homes.each_ref().map(|it| fs::read(it.join("metadata.log")).unwrap());
    let (before, settings) = (logs(), standalone_settings(&cluster, &[&first, &second]));

    cluster.spawn_with(1, |command| _ = command.args(settings))?;
    let has_failed = || cluster.node(1).get("/health").is_ok_and(|it| it.contains("failed"));
    wait_until("the controller to fail", has_failed)?;
    cluster.kill(1)?;
    assert!(logs() == before);

    // Even the wrong choice loses nothing, since the broker's disks have the metadata.
    fs::rename(&homes[0], &backup)?;
    start_standalone(&mut cluster, &[&first, &second])?;
    client::expect(cluster.bootstrap(), &["before", "later"])?;
    cluster.finish()
}

#[test]
fn a_store_that_is_also_seen_through_a_link_is_not_its_own_rival() -> Result<()> {
    let (mut cluster, [first, second]) = with_the_store_on_its_second_disk()?;
    let mut homes = [second.join("controller"), first.join("controller")];
    for _ in 0..2 {
        let [store, link] = &homes;
        std::os::unix::fs::symlink(store, link)?;

        start_standalone(&mut cluster, &[&first, &second])?;

        client::expect(cluster.bootstrap(), &["before"])?;
        assert!(homes.iter().all(|it| it.join("metadata.log").exists()));
        cluster.terminate(1)?;
        fs::remove_file(link)?;
        fs::rename(store, link)?;
        homes.reverse();
    }
    cluster.finish()
}

#[test]
fn the_stores_of_two_clusters_are_left_to_the_operator_and_the_check_says_so() -> Result<()> {
    let (mut cluster, [_, second]) = with_the_store_on_its_second_disk()?;
    let new = cluster.dir().join("new");
    found_standalone(&mut cluster, &[&new])?;
    cluster.terminate(1)?;

    let mut check = hawser();
    check.args(&cluster.node(1).command[1..]).arg("--check");
    check.args(standalone_settings(&cluster, &[&new, &second]));

    assert!(complaint_of(&mut check).contains("holds a controller's store"));
    cluster.finish()
}

#[test]
fn a_controller_whose_disk_failed_comes_back_with_no_restart() -> Result<()> {
    let mut cluster = one_broker().disks(1).set("testing.fault_injection", true).start()?;
    cluster.down()?;
    cluster.wipe(1)?;
    let disk = cluster.node(1).disks[0].clone();
    found_standalone(&mut cluster, &[&disk])?;
    let node = cluster.node(1);
    client::write(cluster.bootstrap(), "before")?;
    cluster.hawser(&["fault", "--http", &node.http, "eio"])?;
    wait_until("both to fail", || {
        disk_states(node) == ["failed"] && node.log_text().contains("controller's disk has failed")
    })?;

    cluster.hawser(&["fault", "--http", &node.http, "heal"])?;
    cluster.hawser(&["disk", "open", "--http", &node.http, disk.to_str().unwrap()])?;

    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.finish()
}

#[test]
fn writes_go_on_when_the_leaders_disks_hang() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).set("testing.fault_injection", true).start()?;
    client::write(cluster.bootstrap(), "before")?;
    let leader = cluster.node(client::leader(cluster.bootstrap())?);
    cluster.hawser(&["fault", "--http", &leader.http, "hang"])?;
    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.terminate(leader.id)?;
    cluster.finish()
}

#[test]
fn a_power_cut_kills_the_node_and_keeps_what_was_acknowledged() -> Result<()> {
    let mut cluster = one_broker().set("testing.fault_injection", true).start()?;
    client::write(cluster.bootstrap(), "parcel-17")?;
    for id in [1, 1001] {
        cluster.hawser(&["fault", "--http", &cluster.node(id).http, "power-cut"])?;
        cluster.wait_for_exit(id)?;
    }
    cluster.up()?;
    client::expect(cluster.bootstrap(), &["parcel-17"])?;
    cluster.finish()
}

#[test]
fn faults_are_refused_unless_the_configuration_allows_them() -> Result<()> {
    let cluster = one_broker().start()?;
    for fault in ["eio", "power-cut"] {
        let complaint =
            complaint_of(hawser().args(["fault", "--http", &cluster.node(1).http, fault]));
        assert!(complaint.contains("testing.fault_injection"), "{complaint}");
    }
    client::write(cluster.bootstrap(), "parcel-17")?;
    cluster.finish()
}
