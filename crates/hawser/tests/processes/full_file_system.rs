//! Controllers and brokers that share one file system, which fills up and stays full.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hawser_harness::{
    Cluster, FileSystem, Mishap, PATIENCE, Refused, Sandbox, Volumes, retry_for, skip, wait_until,
};

use crate::client;
use crate::shell::{ask, command, feed, say};
use crate::tiering::{LATEST_UPLOADED, list_offset};

const TOPIC_BYTES: u64 = 16 << 20;
/// More than a controller writes between two snapshots.
const METADATA_CHANGES: u32 = 400;

macro_rules! on_each_file_system {
    ($($test:ident,)*) => {
        on_each_file_system!(ext4(Ext4): $($test)*);
        on_each_file_system!(xfs(Xfs): $($test)*);
    };
    ($module:ident($kind:ident): $($test:ident)*) => {
        mod $module {$(
            #[test]
            fn $test() -> anyhow::Result<()> {
                super::$test(hawser_harness::FileSystem::$kind)
            }
        )*}
    };
}

on_each_file_system! {
    retention_frees_space_however_long_it_has_been_full,
    a_topic_can_be_deleted_however_long_it_has_been_full,
    an_empty_disk_that_was_full_at_the_start_opens_once_it_has_space,
    so_does_a_controller_whose_folder_could_not_be_made_on_it,
    the_status_asks_for_space_only_while_the_disks_are_full,
    a_restore_of_more_than_the_disks_hold_ends,
    a_reserve_can_grow_although_less_than_its_size_is_free,
}

fn free_bytes(path: &Path) -> u64 {
    rustix::fs::statvfs(path).map_or(0, |space| space.f_bavail * space.f_frsize)
}

/// `frees_space` is the command that is given once every node has been restarted.
fn once_it_is_full(kind: FileSystem, frees_space: &str) -> Result<()> {
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let folder = tempfile::tempdir()?;
    let shared = folder.path().join("shared");
    let volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![shared.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    let mut cluster = Cluster::builder().disks(1).dir(shared.join("cluster")).start()?;
    say(&cluster, "topic create scans --partitions 1 --set segment.bytes=1048576")?;
    let line = format!("{}\n", "x".repeat(1023));
    feed(&mut command(&cluster, "produce scans"), line.repeat(TOPIC_BYTES as usize / 1024))?;

    volumes.suffer(&shared, Mishap::Fill)?;
    for change in 0..METADATA_CHANGES {
        let change = format!("topic settings scans --set max.message.bytes={}", 2000 + change);
        retry_for(Duration::from_secs(10), || say(&cluster, &change))?;
    }
    let ids: Vec<_> = cluster.nodes().iter().map(|node| node.id).collect();
    cluster.kill_together(&ids)?;
    ids.iter().try_for_each(|&id| cluster.spawn(id))?;

    let free_before = free_bytes(&shared);
    retry_for(PATIENCE, || say(&cluster, frees_space))?;
    wait_until("the records to go", || free_bytes(&shared) > free_before + 2 * TOPIC_BYTES)?;
    cluster.finish()
}

fn retention_frees_space_however_long_it_has_been_full(kind: FileSystem) -> Result<()> {
    once_it_is_full(kind, "topic settings scans --set retention.ms=1000")
}

fn a_topic_can_be_deleted_however_long_it_has_been_full(kind: FileSystem) -> Result<()> {
    once_it_is_full(kind, "topic delete scans")
}

fn an_empty_disk_that_was_full_at_the_start_opens_once_it_has_space(
    kind: FileSystem,
) -> Result<()> {
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let folder = tempfile::tempdir()?;
    let disk = folder.path().join("node-1/disk-1");
    let volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![disk.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    volumes.suffer(&disk, Mishap::Fill)?;
    let cluster = crate::one_broker().dir(folder.path()).start()?;
    client::write(cluster.bootstrap(), "parcel-17")?;
    assert!(cluster.node(1).log_text().contains("No space left"));

    volumes.make_room(&disk)?;

    let are_both_online = || say(&cluster, "status").is_ok_and(|it| it.contains(" 2/2 "));
    wait_until("the disk to be opened", are_both_online)?;
    assert_eq!(cluster.node(1).log_text().matches("a disk has failed").count(), 1);
    cluster.finish()
}

fn so_does_a_controller_whose_folder_could_not_be_made_on_it(kind: FileSystem) -> Result<()> {
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let folder = tempfile::tempdir()?;
    let disk = folder.path().join("full");
    let volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![disk.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    let mut cluster = crate::one_broker().start()?;
    cluster.down()?;
    volumes.suffer(&disk, Mishap::Fill)?;
    let itself = format!("--set=controllers=1@{}", cluster.node(1).peer);
    let disks = format!("--set=disks={}", disk.display());
    let settings = ["--set=roles=broker,controller", &itself, &disks];
    cluster.spawn_with(1, |command| _ = command.args(settings))?;
    let has_tried = || cluster.node(1).log_text().contains("the controller's disk");
    wait_until("the controller to try its disk", has_tried)?;
    assert!(!disk.join("controller").exists());

    volumes.make_room(&disk)?;
    cluster.init(1, &settings)?;

    cluster.wait_until_ready(1)?;
    client::write(cluster.bootstrap(), "parcel-17")?;
    cluster.finish()
}

fn the_status_asks_for_space_only_while_the_disks_are_full(kind: FileSystem) -> Result<()> {
    const ADVICE: &str = "A full disk takes no new records. Unless retention or a move frees it, \
                          delete topics or records, free space on its file system, or add a disk";
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let folder = tempfile::tempdir()?;
    let shared = folder.path().join("shared");
    let volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![shared.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    let cluster = crate::one_broker().dir(shared.join("cluster")).start()?;
    let status = || {
        let output = command(&cluster, "status").output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stdout).contains(ADVICE))
    };
    client::write(cluster.bootstrap(), "parcel-17")?;

    volumes.suffer(&shared, Mishap::Fill)?;
    wait_until("the status to ask for space", || status() == (false, true))?;

    volumes.make_room(&shared)?;
    wait_until("the status to be healthy", || status() == (true, false))?;
    client::write(cluster.bootstrap(), "parcel-18")?;
    cluster.finish()
}

fn a_restore_of_more_than_the_disks_hold_ends(kind: FileSystem) -> Result<()> {
    const FREE_BYTES: u64 = 192 << 20;
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let folder = tempfile::tempdir()?;
    let small = folder.path().join("small");
    let _volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![small.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    let url = format!("file://{}/store", folder.path().display());
    let builder = || crate::one_broker().disks(1).set("tiering.url", url.clone());
    let (old, records) = (builder().start()?, FREE_BYTES as usize / 1000);
    let configs =
        "--set remote.storage.enable=true --set local.retention.ms=86400000 --set segment.ms=100";
    say(&old, &format!("topic create scans --partitions 1 {configs}"))?;
    feed(&mut command(&old, "produce scans"), format!("{}\n", "x".repeat(1023)).repeat(records))?;
    wait_until("the last record's upload", || {
        list_offset(&old, "scans", LATEST_UPLOADED).is_ok_and(|last| last + 1 == records as i64)
    })?;
    wait_until("the store to list more than the new disk will hold", || {
        ask(&old, "restore").is_ok_and(|it| it[0]["bytes"].as_u64() > Some(FREE_BYTES))
    })?;
    old.finish()?;

    let filler = std::fs::File::create(small.join("filler"))?;
    rustix::fs::fallocate(
        filler,
        rustix::fs::FallocateFlags::empty(),
        0,
        free_bytes(&small) - FREE_BYTES,
    )?;
    let new = builder().dir(small.join("cluster")).start()?;
    wait_until("the disk to report its space", || {
        ask(&new, "status")
            .is_ok_and(|it| it["brokers"][0]["disks"][0]["free_bytes"].as_u64() > Some(0))
    })?;
    let mut restore = command(&new, "restore scans").spawn()?;
    let ended = wait_until("the restore", || restore.try_wait().is_ok_and(|it| it.is_some()));
    restore.kill()?;
    assert!(restore.wait()?.success(), "{ended:?}");
    assert_eq!(say(&new, "consume scans --until end --format %o")?.lines().count(), records);
    // The local retention still keeps the records that only the store has.
    let off = "--set remote.storage.enable=false --set remote.log.delete.on.disable=true";
    let complaint = crate::complaint_of(&mut command(&new, &format!("topic settings scans {off}")));
    assert!(complaint.contains("would delete offsets 0 to"), "{complaint}");
    new.finish()
}

fn a_reserve_can_grow_although_less_than_its_size_is_free(kind: FileSystem) -> Result<()> {
    use hawser_storage::fs::{Access, FileSystem as _, RealFileSystem};
    Sandbox::install_tools()?;
    let folder = tempfile::tempdir()?;
    let disk = folder.path().join("disk");
    let _volumes =
        match Sandbox::enter().and_then(|it| Volumes::mount_as(&it, vec![disk.clone()], kind)) {
            Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
            mounted => mounted?,
        };
    let reserve = RealFileSystem::new(&disk).create("reserve", Access::Buffered)?;
    let (first, second) = (free_bytes(&disk) / 4 * 3, free_bytes(&disk) / 8 * 7);
    reserve.allocate(first)?;

    reserve.allocate(second)?;

    assert!(reserve.size()? == second && reserve.used_bytes()? >= second);
    Ok(())
}
