//! A cluster is lost, or goes back to a backup, and forgets a purge that was due, or an upload.

use super::*;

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

#[test]
#[should_panic(expected = "an uploaded record was given up")]
fn an_unclean_election_keeps_what_was_uploaded_after_the_controllers_backup() {
    let read = || -> Result<String> {
        let (store, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let mut cluster = with_two_objects(store.path())?;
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
            _ = say(&cluster, "elect-unclean scans 0");
            say(&cluster, "elect-unclean scans 0 --accept-loss")
        })?;
        let found = retry_for(PATIENCE, || say(&cluster, "consume scans --until end"))?;
        cluster.finish().map(|()| found)
    };
    assert!(read().unwrap() == "1\n2\n3\n", "an uploaded record was given up");
}
