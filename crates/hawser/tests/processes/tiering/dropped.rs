//! A cluster is lost, or goes back to a backup, and forgets a purge that was due, or an upload.

use super::*;
use crate::security::{Locked, password};

/// A broker deletes nothing for 15 s after a restart.
fn with_purges_held_up(store: &Path) -> Result<Cluster> {
    let mut cluster = with_two_objects(store)?;
    cluster.kill(1)?;
    cluster.restart(1).map(|()| cluster)
}

fn has_mark(store: &Path) -> bool {
    objects(&store.join("brokers")).iter().any(|it| it.file_prefix() == Some("dropped".as_ref()))
}

#[test]
fn a_restore_passes_over_the_folder_from_before_tiering_was_turned_off_and_on() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_purges_held_up(store.path())?;
    say(&old, &format!("topic settings scans {OFF}"))?;
    feed(&mut command(&old, "produce scans"), "3\n")?;
    say(&old, &format!("topic settings scans {TIERED}"))?;
    wait_until("the upload", || {
        list_offset(&old, "scans", LATEST_UPLOADED).is_ok_and(|it| it == 2)
    })?;
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans")?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()
}

#[test]
fn a_deleted_topic_comes_back_only_by_its_folder() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut old = with_purges_held_up(store.path())?;
    say(&old, "topic delete scans")?;
    wait_until("the mark", || has_mark(store.path()))?;
    old.kill(1)?;

    let new = start(store.path())?;
    let complaint = crate::complaint_of(&mut command(&new, "restore scans"));
    assert!(complaint.contains("was deleted"), "{complaint}");
    say(&new, &format!("restore {}", folder_of(&new, "scans", false)?))?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n");
    new.finish()?;

    old.restart(1)?;
    wait_until("the mark to go with the objects", || !has_mark(store.path()))?;
    old.finish()
}

#[test]
fn a_topic_that_a_backup_has_brought_back_is_no_longer_deleted_once_it_uploads() -> Result<()> {
    let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut old = with_two_objects(store.path())?;
    back_up(&old, backup.path())?;
    old.up()?;
    say(&old, "topic delete scans")?;
    wait_until("the mark", || has_mark(store.path()))?;
    old.down()?;
    old.wipe(1)?;
    copy(backup.path(), old.dir())?;
    declare_alone(&old)?;
    old.up()?;
    feed(&mut command(&old, "produce scans"), "3\n")?;
    wait_for_objects(&old, "scans", 3)?;
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans")?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()
}

/// Every disk is lost after the third record's upload. The controller gets its backup, which knows of two.
fn with_a_forgotten_upload(store: &Path) -> Result<Cluster> {
    let (backup, mut cluster) = (tempfile::tempdir()?, with_two_objects(store)?);
    back_up(&cluster, backup.path())?;
    cluster.up()?;
    feed(&mut command(&cluster, "produce scans"), "3\n")?;
    wait_for_objects(&cluster, "scans", 3)?;
    cluster.down()?;
    let ids = Vec::from_iter(cluster.nodes().iter().map(|it| it.id));
    ids.iter().try_for_each(|&id| cluster.wipe(id))?;
    copy(backup.path(), cluster.dir())?;
    cluster.wipe(1)?;
    ids.iter().try_for_each(|&id| cluster.spawn(id))?;
    retry_for(PATIENCE, || {
        _ = say(&cluster, "controller recover");
        let plan = say(&cluster, "elect-unclean scans 0 --accept-loss --plan")?;
        ensure!(plan.contains("the object store keeps the records before offset"), "{plan}");
        Ok(())
    })?;
    Ok(cluster)
}

#[test]
fn an_unclean_election_keeps_what_was_uploaded_after_the_controllers_backup() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = with_a_forgotten_upload(store.path())?;

    let said = say(&cluster, "elect-unclean scans 0 --accept-loss")?;

    assert!(said.contains("keeps the records before offset 3"), "{said}");
    feed(&mut command(&cluster, "produce scans"), "4\n")?;
    wait_for_objects(&cluster, "scans", 4)?;
    assert_eq!(say(&cluster, "consume scans --until end")?, "1\n2\n3\n4\n");
    cluster.finish()
}

#[test]
fn an_unclean_election_does_without_the_store_only_if_it_is_told_to() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [store, away] = ["store", "away"].map(|it| scratch.path().join(it));
    let cluster = with_a_forgotten_upload(&store)?;
    fs::rename(&store, &away).and_then(|()| fs::create_dir_all(&store))?;

    let complaint =
        crate::complaint_of(&mut command(&cluster, "elect-unclean scans 0 --accept-loss"));

    assert!(complaint.contains("--skip-store"), "{complaint}");
    // Its plan has kept the third record.
    let mut unplanned = command(&cluster, "elect-unclean scans 0 --accept-loss --skip-store");
    assert!(crate::complaint_of(&mut unplanned).contains("more than its last plan"));
    let said = crate::shell::elect_unclean(|it| say(&cluster, it), "scans 0 --skip-store")?;
    assert!(said.contains("keeps the records before offset 2"), "{said}");
    cluster.finish()
}

#[test]
fn a_resume_on_a_restored_disk_keeps_what_was_uploaded_after_the_backup() -> Result<()> {
    let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let url = format!("file://{}", store.path().display());
    let mut cluster = Cluster::builder().controllers(1).set("tiering.url", url).start()?;
    upload_numbers(&cluster, "scans", 2)?;
    back_up(&cluster, backup.path())?;
    cluster.up()?;
    feed(&mut command(&cluster, "produce scans"), "3\n")?;
    wait_for_objects(&cluster, "scans", 3)?;
    cluster.down()?;
    let ids = Vec::from_iter(cluster.nodes().iter().map(|it| it.id));
    ids.iter().try_for_each(|&id| cluster.wipe(id))?;
    copy(backup.path(), cluster.dir())?;
    [2, 3].into_iter().try_for_each(|id| cluster.wipe(id))?;
    ids.iter().try_for_each(|&id| cluster.spawn(id))?;

    retry_for(PATIENCE, || {
        _ = say(&cluster, "controller recover");
        let said = say(&cluster, "resume --empty-disks --restored");
        let said = said.unwrap_or_else(|it| format!("{it:#}"));
        ensure!(said.contains("`hawser elect-unclean scans 0` looks there"), "{said}");
        Ok(())
    })?;

    crate::shell::elect_unclean(|it| say(&cluster, it), "scans 0")?;
    assert_eq!(retry_for(PATIENCE, || say(&cluster, "consume scans --until end"))?, "1\n2\n3\n");
    cluster.finish()
}

#[test]
fn a_restore_does_not_go_on_with_another_topic_that_was_given_its_name() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_two_objects(store.path())?;
    upload_numbers(&old, "bills", 1)?;
    old.finish()?;
    let new = start(store.path())?;
    // It cannot print its result, and so keeps its plan.
    let mut first = command(&new, "restore scans --as bills");
    assert!(!first.stdout(fs::File::create("/dev/full")?).output()?.status.success());

    let complaint = crate::complaint_of(&mut command(&new, "restore bills"));

    assert!(complaint.contains("by another plan"), "{complaint}");
    say(&new, "restore scans --as bills")?;
    new.finish()
}

#[test]
fn verify_names_a_lost_newest_object_and_checks_all_before_it() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = start(store.path())?;
    upload_numbers(&cluster, "scans", 4)?;
    cluster.down()?;
    let keys = main_keys(store.path());
    fs::remove_file(&keys[1])?;
    fs::remove_file(&keys[3])?;
    fs::remove_file(format!("{}.head", keys[3].display()))?;
    cluster.up()?;

    let said = String::from_utf8(command(&cluster, "verify scans").output()?.stdout)?;

    for lost in [&keys[1], &keys[3]] {
        assert!(said.contains(&*lost.strip_prefix(store.path())?.to_string_lossy()), "{said}");
    }
    cluster.finish()
}

#[test]
fn the_store_is_not_passed_over_for_a_user_who_may_not_read_the_configs() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [store, away] = ["store", "away"].map(|it| scratch.path().join(it));
    let mut locked =
        Locked::start(one_broker().set("tiering.url", format!("file://{}", store.display())))?;
    feed(&mut locked.hawser("admin", "user set operator"), password("operator"))?;
    run(&mut locked.hawser("admin", "acl add operator all --cluster"))?;
    run(&mut locked.hawser("admin", "acl add operator read --topic *"))?;
    run(&mut locked.hawser("admin", &format!("topic create scans --partitions 1 {TIERED}")))?;
    feed(&mut locked.hawser("admin", "produce scans"), "1\n")?;
    wait_until("the upload", || {
        run(&mut locked.hawser("admin", "verify scans")).is_ok_and(|it| it.contains("1 object"))
    })?;

    fs::remove_file(&main_keys(&store)[0])?;
    assert_eq!(locked.hawser("operator", "verify scans").output()?.status.code(), Some(2));

    locked.cluster.kill(1)?;
    locked.cluster.wipe(1)?;
    locked.cluster.spawn(1)?;
    let elect = || locked.hawser("operator", "elect-unclean scans 0 --accept-loss --plan");
    retry_for(PATIENCE, || run(&mut elect()))?;
    fs::rename(&store, &away).and_then(|()| fs::create_dir_all(&store))?;
    assert!(crate::complaint_of(&mut elect()).contains("--skip-store"));
    locked.cluster.finish()
}

#[test]
#[should_panic(expected = "it waits although the disks have room")]
fn a_restore_that_fits_the_disks_ends_while_the_store_takes_no_uploads() {
    let waits = || -> Result<bool> {
        let (store, said) = (tempfile::tempdir()?, tempfile::NamedTempFile::new()?);
        let old = start(store.path())?;
        say(&old, &format!("topic create scans -p 1 {TIERED} --set local.retention.ms=86400000"))?;
        let records = format!("{}\n", "x".repeat(1023)).repeat(50_000);
        feed(&mut command(&old, "produce scans"), records)?;
        wait_until("the uploads", || {
            list_offset(&old, "scans", LATEST_UPLOADED).is_ok_and(|it| it == 49_999)
        })?;
        old.finish()?;
        let (new, signs) = (start(store.path())?, store.path().join("brokers"));
        wait_until("its first sign", || main_keys(&signs).len() == 2)?;
        // Modes would not stop root. A file takes the place of the new cluster's folder.
        for cluster in fs::read_dir(&signs)? {
            let folder = store.path().join(cluster?.file_name());
            if !folder.exists() {
                fs::write(folder, "")?;
            }
        }

        let mut restore = command(&new, "restore scans").stderr(said.reopen()?).spawn()?;
        let waits = || fs::read_to_string(&said).is_ok_and(|it| it.contains("for its uploads"));
        let outcome = wait_until("an end or a wait", || {
            waits() || restore.try_wait().is_ok_and(|it| it.is_some())
        });
        let status = restore.kill().and_then(|()| restore.wait())?;
        ensure!(status.success() || waits(), "{}", fs::read_to_string(&said)?);
        outcome.and(new.finish()).map(|()| waits())
    };
    assert!(!waits().unwrap(), "it waits although the disks have room");
}
