//! A cluster on copies or images of another's disks harms neither its objects nor its restore. One that has only
//! changed its disks still deletes.

use std::time::{Duration, SystemTime};

use super::owners::three_brokers;
use super::*;

const LAST_SIGN: &str = "object-store-sign";

/// Deletes the topic `scans`, and returns whether any object goes.
fn purges(cluster: &Cluster, store: &Path) -> Result<bool> {
    let refusals = || -> usize {
        cluster.brokers().map(|it| it.log_text().matches("no object is deleted").count()).sum()
    };
    let (count, earlier) = (whole_objects(store), refusals());
    say(cluster, "topic delete scans")?;
    wait_until("a purge or a refusal", || whole_objects(store) < count || refusals() > earlier)?;
    Ok(whole_objects(store) < count)
}

fn signs(store: &Path, standing: &str) -> Vec<PathBuf> {
    let all = objects(&store.join("brokers")).into_iter();
    all.filter(|it| it.extension().is_some_and(|it| it == standing)).collect()
}

fn last_signs(cluster: &Cluster) -> Vec<PathBuf> {
    objects(cluster.dir()).into_iter().filter(|it| it.ends_with(LAST_SIGN)).collect()
}

/// Puts a backup in the place of a stopped node's disks. As in an image of a device, its last signs keep their inodes.
fn put_image(cluster: &Cluster, image: &Path) -> Result<()> {
    let files = last_signs(cluster);
    let aside = |index: usize| cluster.dir().join(format!("aside-{index}"));
    files.iter().enumerate().try_for_each(|(index, it)| fs::rename(it, aside(index)))?;
    cluster.wipe(1)?;
    files.iter().enumerate().try_for_each(|(index, it)| fs::rename(aside(index), it))?;
    copy(image, cluster.dir()).map(drop)
}

/// Leaves a stopped broker's disks as if they had been written to in another boot of its machine.
fn reboot(cluster: &Cluster, broker: u32) -> Result<()> {
    cluster.node(broker).disks.iter().map(|it| it.join(LAST_SIGN)).try_for_each(|path| {
        let text = fs::read_to_string(&path)?;
        let kept = Vec::from_iter(text.split_whitespace().take(6)).join(" ");
        Ok(fs::write(path, format!("{kept} b007\n"))?)
    })
}

fn move_to_copies(cluster: &mut Cluster) -> Result<()> {
    let backup = tempfile::tempdir()?;
    back_up(cluster, backup.path())?;
    cluster.wipe(1)?;
    copy(backup.path(), cluster.dir())?;
    cluster.up()
}

/// Leaves a stopped cluster as f8a60b92 would, had that run on these brokers' disks after they were copied.
fn as_of_the_earlier_release(cluster: &Cluster, store: &Path, copied: &[u32]) -> Result<()> {
    let (first, renewed): (Vec<_>, Vec<_>) =
        objects(&store.join("brokers")).into_iter().partition(|it| it.extension().is_none());
    renewed.iter().chain(&last_signs(cluster)).try_for_each(fs::remove_file)?;
    for sign in first {
        let is_older = copied.iter().any(|it| sign.ends_with(it.to_string()));
        let age = Duration::from_secs(if is_older { 3600 } else { 0 });
        fs::File::open(sign)?.set_modified(SystemTime::now() - age)?;
    }
    Ok(())
}

#[test]
fn a_copy_on_which_an_earlier_release_has_run_deletes_no_object() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = with_two_objects(store.path())?;
    cluster.down()?;
    as_of_the_earlier_release(&cluster, store.path(), &[1])?;
    cluster.up()?;
    assert!(!purges(&cluster, store.path())?);
    cluster.finish()
}

#[test]
fn nor_does_a_copy_of_such_a_cluster_with_empty_brokers() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = with_two_objects(store.path())?;
    cluster.terminate(1)?;
    as_of_the_earlier_release(&cluster, store.path(), &[])?;
    cluster.wipe(1)?;
    cluster.restart(1)?;
    assert!(!purges(&cluster, store.path())?);
    cluster.finish()
}

#[test]
fn one_disk_that_was_copied_for_the_upgrade_is_outvoted() -> Result<()> {
    let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = three_brokers(store.path())?;
    upload_numbers(&cluster, "scans", 1)?;
    wait_until("the signs", || signs(store.path(), "heir").len() >= 3)?;
    cluster.down()?;
    as_of_the_earlier_release(&cluster, store.path(), &[1])?;
    let disk = cluster.node(1).disks[0].clone();
    copy(&disk, backup.path())?;
    cluster.wipe(1)?;
    copy(backup.path(), &disk)?;
    cluster.up()?;

    say(&cluster, "topic delete scans")?;

    wait_until("the objects to go", || objects(store.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn a_cluster_whose_disks_were_all_replaced_while_it_ran_still_deletes() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = with_two_objects(store.path())?;
    let new = cluster.dir().join("new-disk");
    fs::create_dir(&new)?;
    say(&cluster, &format!("disk open --broker 1 {}", new.display()))?;
    let before = signs(store.path(), "heir");
    wait_until("the disk's receipt, or a renewal without it", || {
        let serial =
            |it: &PathBuf| it.file_name()?.to_str()?.split('.').nth(1)?.parse::<u64>().ok();
        let [before, now] =
            [&before, &signs(store.path(), "heir")].map(|it| it.iter().flat_map(serial).max());
        fs::read(new.join("object-store")).is_ok_and(|it| !it.is_empty())
            || before.is_some_and(|it| now > Some(it + 1))
    })?;
    cluster.terminate(1)?;
    cluster.spawn_with(1, |it| _ = it.arg(format!("--set=disks={}", new.display())))?;
    cluster.wait_until_ready(1)?;
    assert!(purges(&cluster, store.path())?);
    cluster.finish()
}

#[test]
fn an_image_that_is_mounted_elsewhere_deletes_no_object() -> Result<()> {
    for is_other_host in [false, true] {
        let store = tempfile::tempdir()?;
        let url = format!("file://{}", store.path().display());
        let mut cluster = one_broker().disks(1).set("tiering.url", url).start()?;
        upload_numbers(&cluster, "scans", 1)?;
        cluster.terminate(1)?;
        let (node, mount) = (cluster.node(1), cluster.dir().join("image"));
        let setting = if is_other_host {
            format!("--set=advertise.peer={}", node.peer.replace("127.0.0.1", "localhost"))
        } else {
            fs::rename(&node.disks[0], &mount)?;
            format!("--set=disks={}", mount.display())
        };
        cluster.spawn_with(1, |it| _ = it.arg(setting))?;
        cluster.wait_until_ready(1)?;
        assert!(!purges(&cluster, store.path())?);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_image_that_ran_first_deletes_no_object_once_its_original_has_started() -> Result<()> {
    let [store, original, image] =
        [tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?];
    let mut cluster = with_two_objects(store.path())?;
    back_up(&cluster, original.path())?;
    cluster.up()?;
    upload_numbers(&cluster, "rehearsed", 1)?;
    back_up(&cluster, image.path())?;

    put_image(&cluster, original.path())?;
    cluster.up()?;
    assert!(!purges(&cluster, store.path())?);
    wait_until("its verdict", || signs(store.path(), "behind").is_empty())?;
    cluster.down()?;

    put_image(&cluster, image.path())?;
    cluster.up()?;
    assert!(!purges(&cluster, store.path())?);
    retry_for(PATIENCE, || say(&cluster, "claim-store"))?;
    wait_until("the purge", || whole_objects(store.path()) == 1)?;
    cluster.finish()
}

#[test]
fn an_image_of_a_running_broker_waits_for_its_originals_next_sign() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = with_two_objects(store.path())?;
    wait_until("the sign", || !signs(store.path(), "heir").is_empty())?;
    cluster.terminate(1)?;
    let last = signs(store.path(), "heir").remove(0);
    let name = last.file_name().and_then(|it| it.to_str()?.splitn(3, '.').last());
    let next = last.with_file_name(format!("1.1000.{}", name.expect("it has a serial")));
    // The original renews its sign by the clock, whatever the image does.
    let original = std::thread::spawn(|| {
        std::thread::sleep(Duration::from_secs(7));
        fs::write(next, "")
    });
    cluster.restart(1)?;

    assert!(!purges(&cluster, store.path())?);

    original.join().expect("it does not panic")?;
    cluster.finish()
}

#[test]
fn a_clone_of_a_whole_machine_deletes_no_object_while_its_original_is_stopped() -> Result<()> {
    let (store, image) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = with_two_objects(store.path())?;
    back_up(&cluster, image.path())?;
    put_image(&cluster, image.path())?;
    reboot(&cluster, 1)?;
    cluster.up()?;
    cluster.down().and_then(|()| cluster.up())?;

    assert!(!purges(&cluster, store.path())?);

    wait_until("the status to name the command", || {
        let status = command(&cluster, "status").output();
        status.is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains("`hawser claim-store`"))
    })?;
    say(&cluster, "claim-store")?;
    wait_until("the purge", || objects(store.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn one_machine_that_has_not_rebooted_vouches_for_the_others() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = three_brokers(store.path())?;
    upload_numbers(&cluster, "scans", 1)?;
    wait_until("the signs", || signs(store.path(), "heir").len() >= 3)?;
    cluster.down()?;
    [1, 2].into_iter().try_for_each(|it| reboot(&cluster, it))?;
    cluster.up()?;

    say(&cluster, "topic delete scans")?;

    wait_until("the objects to go", || objects(store.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn the_store_cannot_be_claimed_while_another_process_signs_as_the_broker() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = with_two_objects(store.path())?;
    let sign =
        hawser_harness::wait_for("the sign", PATIENCE, || signs(store.path(), "heir").pop())?;
    fs::write(sign.with_file_name("1.1000.abc.0.0.heir"), "")?;

    let complaint = crate::complaint_of(&mut command(&cluster, "claim-store"));

    assert!(complaint.contains("another process has just signed"), "{complaint}");
    cluster.finish()
}

#[test]
fn a_restore_does_not_take_what_a_copy_did_for_the_originals_history() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut rehearsal = with_two_objects(store.path())?;
    move_to_copies(&mut rehearsal)?;
    delete_records(&rehearsal, "scans", 2)?;
    wait_until("its manifest", || whole_objects(store.path()) == 3)?;
    say(&rehearsal, "topic grow scans --partitions 3")?;
    wait_until("another", || whole_objects(store.path()) >= 4)?;
    rehearsal.finish()?;

    let new = start(store.path())?;
    let complaint = crate::complaint_of(&mut command(&new, "restore scans"));
    assert!(complaint.contains("--history original"), "{complaint}");
    // This one cannot print its result, and so keeps its plan.
    let mut first = command(&new, "restore scans --as other --history original");
    assert!(!first.stdout(fs::File::create("/dev/full")?).output()?.status.success());
    let complaint =
        crate::complaint_of(&mut command(&new, "restore scans --as other --history newest"));
    assert!(complaint.contains("by another plan"), "{complaint}");
    say(&new, "restore scans --as other --history original")?;

    let told = ask(&new, "restore scans --history original")?;
    assert_eq!(told["partitions"], serde_json::json!([{ "start": 0, "end": 2 }]));
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n");
    new.finish()
}

#[test]
fn what_an_original_uploads_beside_a_later_clone_is_still_the_originals_history() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_two_objects(store.path())?;
    let sign =
        hawser_harness::wait_for("the sign", PATIENCE, || signs(store.path(), "heir").pop())?;
    fs::write(sign.with_file_name("1.9.abc.0.0.rival"), "")?;
    feed(&mut command(&old, "produce scans"), "3\n")?;
    wait_for_objects(&old, "scans", 3)?;
    assert!(!purges(&old, store.path())?);
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans --history original")?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()
}

#[test]
fn a_moved_cluster_has_one_history_once_it_is_told_that_it_is_alone() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut old = with_two_objects(store.path())?;
    move_to_copies(&mut old)?;
    feed(&mut command(&old, "produce scans"), "3\n")?;
    wait_for_objects(&old, "scans", 3)?;
    old.down().and_then(|()| old.up())?;
    upload_numbers(&old, "bills", 1)?;
    old.down()?;
    let earlier = signs(store.path(), "heir");
    declare_alone(&old)?;
    old.up()?;
    wait_until("its sign as an heir", || {
        let now = signs(store.path(), "heir");
        !now.is_empty()
            && !now.iter().any(|it| earlier.contains(it))
            && signs(store.path(), "new").is_empty()
    })?;
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans")?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()
}

#[test]
fn a_copy_whose_brokers_are_replaced_by_new_ones_deletes_no_object() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = three_brokers(store.path())?;
    wait_until("the signs", || signs(store.path(), "heir").len() >= 3)?;
    // These two come back as brokers that the store has never seen.
    for broker in [2, 3] {
        cluster.terminate(broker)?;
        retry_for(PATIENCE, || say(&cluster, &format!("remove-broker {broker}")))?;
        cluster.wipe(broker)?;
        let all = objects(&store.path().join("brokers")).into_iter();
        all.filter(|it| it.file_prefix().is_some_and(|it| *it == *broker.to_string()))
            .try_for_each(fs::remove_file)?;
    }
    say(&cluster, &format!("topic create scans -p 1 --replication-factor 1 {TIERED}"))?;
    feed(&mut command(&cluster, "produce scans"), "1\n")?;
    wait_for_objects(&cluster, "scans", 1)?;
    let (backup, disk) = (tempfile::tempdir()?, cluster.node(1).disks[0].clone());
    cluster.down()?;
    copy(&disk, backup.path())?;
    cluster.wipe(1)?;
    copy(backup.path(), &disk)?;
    cluster.up()?;
    say(&cluster, "move scans 0 --to 2")?;
    cluster.terminate(1)?;
    retry_for(PATIENCE, || say(&cluster, "remove-broker 1"))?;

    assert!(!purges(&cluster, store.path())?);
    cluster.finish()
}

#[test]
fn an_original_leaves_the_signs_by_which_its_copy_knows_itself() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = start(store.path())?;
    let own = || {
        hawser_harness::wait_for("a sign", PATIENCE, || {
            signs(store.path(), "heir").into_iter().max()
        })
    };
    let of_copy = own()?.with_file_name(format!("1.9.{0:016x}.{0:016x}.{0:016x}.copy", 7));
    fs::write(&of_copy, "")?;
    for _ in ["a renewal that may have been under way", "the next"] {
        let sign = own()?;
        wait_until("a renewal", || !sign.exists())?;
    }
    cluster.finish()?;
    assert!(of_copy.exists());
    Ok(())
}
