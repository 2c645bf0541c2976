//! Objects go only to the store that the cluster shares, and only their owner deletes them.

use super::*;

fn point_at(cluster: &mut Cluster, broker: u32, store: &Path) -> Result<()> {
    cluster.terminate(broker)?;
    let setting = format!("--set=tiering.url=file://{}", store.display());
    cluster.spawn_with(broker, |it| _ = it.arg(setting))?;
    cluster.wait_until_ready(broker)
}

pub fn three_brokers(store: &Path) -> Result<Cluster> {
    Cluster::builder()
        .controllers(1)
        .disks(1)
        .set("tiering.url", format!("file://{}", store.display()))
        .start()
}

fn has_said(cluster: &Cluster, words: &str) -> bool {
    cluster.brokers().any(|it| it.log_text().contains(words))
}

#[test]
fn nothing_is_uploaded_to_a_copy_of_the_store_that_only_one_broker_has() -> Result<()> {
    let (shared, private) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = three_brokers(shared.path())?;
    say(&cluster, &format!("topic create scans -p 3 --replication-factor 1 {TIERED}"))?;
    let write = |cluster: &Cluster| {
        (0..3).try_for_each(|it| {
            feed(&mut command(cluster, &format!("produce scans --partition {it}")), "1\n").map(drop)
        })
    };
    write(&cluster)?;
    wait_for_objects(&cluster, "scans", 3)?;
    // A broker may replace its sign meanwhile.
    retry_for(PATIENCE, || copy(shared.path(), private.path()))?;

    point_at(&mut cluster, 1, private.path())?;
    write(&cluster)?;
    wait_until("an upload or a refusal", || {
        whole_objects(private.path()) > 3 || has_said(&cluster, "no sign of these brokers: 2, 3")
    })?;
    assert_eq!(whole_objects(private.path()), 3);

    point_at(&mut cluster, 1, shared.path())?;
    wait_for_objects(&cluster, "scans", 6)?;
    cluster.finish()
}

#[test]
fn a_deleted_topic_is_purged_though_the_first_broker_has_another_store() -> Result<()> {
    let (shared, private) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = three_brokers(shared.path())?;
    upload_numbers(&cluster, "scans", 1)?;
    point_at(&mut cluster, 1, private.path())?;

    say(&cluster, "topic delete scans")?;

    wait_until("the objects to go", || objects(shared.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn the_runbook_moves_a_cluster_to_another_store_while_it_uploads() -> Result<()> {
    let (old, new) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let page = include_str!("../../../../../docs/runbooks/object-store.md")
        .replace("/mnt/old/history", &old.path().to_string_lossy())
        .replace("/mnt/new/history", &new.path().to_string_lossy());
    let mut cluster = three_brokers(old.path())?;
    say(&cluster, &format!("topic create scans -p 3 {TIERED} --set local.retention.ms=1"))?;
    let mut count = 0;
    let mut upload = |cluster: &Cluster| {
        for partition in 0..3 {
            count += 1;
            let mut produce = command(cluster, &format!("produce scans --partition {partition}"));
            feed(&mut produce, numbers(count..count + 1))?;
        }
        // The leaders in one of the stores must wait.
        let is_last = |it: &PathBuf| it.to_string_lossy().contains(&format!("/{:020}-", count / 3));
        let has_it = |store: &&Path| main_keys(store).iter().any(is_last);
        wait_until("an upload", || [old.path(), new.path()].iter().any(has_it))
    };
    upload(&cluster)?;
    wait_for_objects(&cluster, "scans", 3)?;

    let printed = Vec::from_iter(page.lines().filter_map(|it| it.strip_prefix("       ")));
    let [first_copy, check, _restart, status, second_copy, verify] = printed[..] else {
        panic!("{printed:?}")
    };
    let shell = |line| retry_for(PATIENCE, || run(Command::new("sh").args(["-c", line])));
    let words = |line: &str| line.replace("hawser ", "");
    shell(first_copy)?;
    for broker in 1..=3 {
        let file = cluster.node(broker).command.last().expect("it has a file").clone();
        let [from, to] = [&old, &new].map(|it| it.path().to_string_lossy());
        fs::write(&file, fs::read_to_string(&file)?.replace(&*from, &to))?;
        say(&cluster, &words(check).replace("FILE", &file))?;
        cluster.terminate(broker)?;
        cluster.restart(broker)?;
        say(&cluster, &words(status))?;
        if broker == 1 {
            upload(&cluster)?;
        }
    }
    shell(second_copy)?;
    say(&cluster, &words(verify))?;
    upload(&cluster)?;

    old.close()?;
    wait_until("the records to leave the disks", || {
        list_offset(&cluster, "scans", EARLIEST_LOCAL).is_ok_and(|it| it == 3)
    })?;
    let read = say(&cluster, "consume scans --until end")?;
    let mut read = Vec::from_iter(read.split_inclusive('\n'));
    read.sort_unstable();
    assert_eq!(read.concat(), numbers(1..10));
    say(&cluster, "topic delete scans")?;
    wait_until("the objects to go", || {
        !main_keys(new.path()).iter().any(|it| it.to_string_lossy().contains("/0/"))
    })?;
    cluster.finish()
}

#[test]
fn a_topic_that_is_deleted_amid_a_change_of_stores_leaves_no_object() -> Result<()> {
    let (old, new) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = with_two_objects(old.path())?;
    upload_numbers(&cluster, "bills", 1)?;
    upload_numbers(&cluster, "kept", 1)?;
    let copy_store = || retry_for(PATIENCE, || copy(old.path(), new.path()));
    copy_store()?;
    say(&cluster, "topic delete scans")?;
    wait_until("the purge of the old store", || whole_objects(old.path()) == 2)?;
    point_at(&mut cluster, 1, new.path())?;
    let bills = new.path().join(folder_of(&cluster, "bills", true)?);
    say(&cluster, "topic delete bills")?;
    wait_until("the purge of the new one", || objects(&bills).is_empty())?;

    copy_store()?;

    wait_until("the objects to go again", || whole_objects(new.path()) == 1)?;
    say(&cluster, "verify kept")?;
    cluster.finish()
}

#[test]
fn a_purge_takes_what_a_killed_upload_has_staged() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = with_two_objects(store.path())?;
    fs::write(format!("{}#1", objects(store.path())[0].display()), "records")?;

    say(&cluster, "topic delete scans")?;

    wait_until("the objects to go", || objects(store.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn a_missing_object_stops_no_other_topics_uploads() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = with_two_objects(store.path())?;
    fs::remove_file(&main_keys(store.path())[1])?;
    upload_numbers(&cluster, "bills", 1)?;
    cluster.finish()
}

#[test]
fn a_copy_of_a_cluster_deletes_no_object_until_it_is_told_that_it_is_alone() -> Result<()> {
    for is_image in [false, true] {
        let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let mut cluster = with_two_objects(store.path())?;
        cluster.down()?;
        copy(cluster.dir(), backup.path())?;
        let signs =
            objects(cluster.dir()).into_iter().filter(|it| it.ends_with("object-store-sign"));
        // In an image of a device the file stays the same one, so the original must have run since.
        let (sign, aside) = (signs.filter(|_| is_image).min(), cluster.dir().join("aside"));
        if let Some(sign) = &sign {
            cluster.up()?;
            upload_numbers(&cluster, "later", 1)?;
            cluster.down()?;
            fs::hard_link(sign, &aside)?;
        }
        cluster.wipe(1)?;
        sign.iter().try_for_each(|it| fs::rename(&aside, it))?;
        copy(backup.path(), cluster.dir())?;
        let count = whole_objects(store.path());

        cluster.up()?;
        say(&cluster, "topic delete scans")?;
        wait_until("a purge or a refusal", || {
            whole_objects(store.path()) < count || has_said(&cluster, "no object is deleted")
        })?;
        assert_eq!(whole_objects(store.path()), count);

        cluster.down()?;
        declare_alone(&cluster)?;
        cluster.up()?;
        wait_until("the purge", || whole_objects(store.path()) == count - 2)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn nor_does_a_copy_with_empty_brokers_or_with_the_disks_of_an_earlier_release() -> Result<()> {
    for is_earlier in [false, true] {
        let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let mut cluster = with_two_objects(store.path())?;
        cluster.terminate(1)?;
        let node = cluster.dir().join("node-1");
        copy(&node, backup.path())?;
        cluster.wipe(1)?;
        if is_earlier {
            copy(backup.path(), &node)?;
            let notes =
                objects(cluster.dir()).into_iter().filter(|it| it.ends_with("object-store-sign"));
            let signs = objects(&store.path().join("brokers")).into_iter();
            notes
                .chain(signs.filter(|it| it.extension().is_some()))
                .try_for_each(fs::remove_file)?;
        }

        cluster.restart(1)?;
        say(&cluster, "topic delete scans")?;
        wait_until("a purge or a refusal", || {
            whole_objects(store.path()) < 2 || has_said(&cluster, "no object is deleted")
        })?;
        assert_eq!(whole_objects(store.path()), 2);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn the_loss_of_all_objects_of_the_only_topic_stops_no_other_topics_uploads() -> Result<()> {
    let store = tempfile::tempdir()?;
    let cluster = with_two_objects(store.path())?;
    fs::remove_dir_all(store.path().join(folder_of(&cluster, "scans", true)?))?;
    upload_numbers(&cluster, "bills", 1)?;
    cluster.finish()
}

#[test]
fn nothing_is_uploaded_to_a_wrong_store_that_all_brokers_have() -> Result<()> {
    let (store, wrong) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = with_two_objects(store.path())?;
    point_at(&mut cluster, 1, wrong.path())?;
    say(&cluster, &format!("topic create bills -p 1 {TIERED}"))?;
    feed(&mut command(&cluster, "produce bills"), "1\n")?;
    let overdue = || cluster.node(1).metrics().ok()?.sum("hawser_tier_upload_overdue_seconds");
    wait_until("an upload, or its delay", || {
        !objects(wrong.path()).is_empty() || overdue() >= Some(3.0)
    })?;
    assert!(objects(wrong.path()).is_empty());
    cluster.finish()
}

#[test]
fn a_cluster_whose_disks_are_replaced_by_copies_one_by_one_still_deletes() -> Result<()> {
    let store = tempfile::tempdir()?;
    let mut cluster = three_brokers(store.path())?;
    upload_numbers(&cluster, "scans", 1)?;
    let are_heirs = |cluster: &Cluster| {
        let signs =
            objects(cluster.dir()).into_iter().filter(|it| it.ends_with("object-store-sign"));
        signs.flat_map(fs::read_to_string).filter(|it| it.contains("heir")).collect::<Vec<_>>()
    };
    wait_until("the signs", || are_heirs(&cluster).len() == 3)?;
    for broker in 1..=3 {
        cluster.terminate(broker)?;
        let (backup, disk) = (tempfile::tempdir()?, cluster.node(broker).disks[0].clone());
        let before = fs::read_to_string(disk.join("object-store-sign"))?;
        copy(&disk, backup.path())?;
        cluster.wipe(broker)?;
        copy(backup.path(), &disk)?;
        cluster.restart(broker)?;
        wait_until("the others to vouch for it", || {
            are_heirs(&cluster).iter().filter(|&it| *it != before).count() == 3
        })?;
    }

    say(&cluster, "topic delete scans")?;

    wait_until("the objects to go", || objects(store.path()).is_empty())?;
    cluster.finish()
}

#[test]
fn no_two_topics_share_a_folder_after_the_cluster_has_gone_back_to_a_backup() -> Result<()> {
    let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut cluster = start(store.path())?;
    back_up(&cluster, backup.path())?;
    cluster.up()?;
    upload_numbers(&cluster, "bills", 2)?;
    cluster.down()?;
    cluster.wipe(1)?;
    copy(backup.path(), cluster.dir())?;
    declare_alone(&cluster)?;
    cluster.up()?;

    upload_numbers(&cluster, "scans", 1)?;
    say(&cluster, "topic delete scans")?;
    wait_until("the purge", || whole_objects(store.path()) < 3)?;

    say(&cluster, "restore bills")?;
    assert_eq!(say(&cluster, "consume bills --until end")?, "1\n2\n");
    cluster.finish()
}
