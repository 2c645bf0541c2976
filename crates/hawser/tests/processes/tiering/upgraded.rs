//! A cluster and its objects as the release f8a60b92 left them. `f8a60b92.sh` has made them.

use super::*;

#[test]
fn the_objects_of_an_earlier_release_are_read_restored_and_expired() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/tiering/f8a60b92.tar.gz");
    run(Command::new("tar").args(["-xzf", archive]).current_dir(&scratch))?;
    let store = scratch.path().join("store");
    let earlier = objects(&store);
    let setting = format!("file://{}", store.display());
    let mut old =
        one_broker().disks(1).set("cluster", "earlier").set("tiering.url", setting).start()?;
    old.down()?;
    old.nodes().iter().try_for_each(|it| old.wipe(it.id))?;
    copy(&scratch.path().join("cluster"), old.dir())?;
    // These stand for the original disks, whose receipt was made with the broker's first sign.
    for path in
        [old.node(1).disks[0].join("object-store")].iter().chain(&objects(&store.join("brokers")))
    {
        fs::File::open(path)?.set_modified(std::time::SystemTime::now())?;
    }
    old.up()?;
    assert_eq!(list_offset(&old, "scans", EARLIEST_LOCAL)?, 3);
    assert_eq!(say(&old, "consume scans --until end")?, "1\n2\n3\n");

    let new = start(&store)?;
    say(&new, "restore scans")?;
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()?;

    // It still runs at that release's feature level.
    feed(&mut command(&old, "produce scans"), "4\n")?;
    wait_for_objects(&old, "scans", 4)?;
    say(&old, &format!("restore {} --as twin", folder_of(&old, "scans", true)?))?;
    assert_eq!(say(&old, "consume twin --until end")?, "1\n2\n3\n4\n");
    delete_records(&old, "scans", 1)?;
    wait_until("a sweep", || earlier.iter().filter(|it| it.exists()).count() == 4)?;

    let warns = || anyhow::Ok(say(&old, "status --wait 1m")?.contains("`hawser features upgrade`"));
    assert!(warns()?);
    say(&old, "features upgrade")?;
    assert!(!warns()?);
    assert_eq!(say(&old, "consume scans --until end")?, "2\n3\n4\n");
    say(&old, "topic settings scans --set retention.bytes=1")?;
    wait_until("the others to expire", || earlier.iter().all(|it| !it.exists()))?;
    wait_until("the local retention to be known", || {
        say(&old, &format!("topic settings scans {OFF}")).is_ok()
    })?;
    old.finish()
}
