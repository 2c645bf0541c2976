//! A restore fixes its plan once, and its result equals that.

use std::process::Child;

use hawser_model::{ProducerEpoch, ProducerId, Sequence};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_tiering::Withheld;

use super::torn::{TIME, commit, record, upload};
use super::*;

/// A restore in the background, which does not outlive its test.
struct Running(Child, tempfile::NamedTempFile);

impl Running {
    fn start(cluster: &Cluster, words: &str) -> Result<Self> {
        let said = tempfile::NamedTempFile::new()?;
        Ok(Self(command(cluster, words).stderr(said.reopen()?).spawn()?, said))
    }

    fn wait_to_hear(&self, words: &str) -> Result<()> {
        wait_until(words, || fs::read_to_string(&self.1).is_ok_and(|it| it.contains(words)))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Begins a restore that stops at the second of three objects, which is missing. Returns that.
fn stop_halfway(store: &Path, new: &Cluster) -> Result<(PathBuf, Vec<u8>)> {
    let second = main_keys(store).remove(1);
    let intact = fs::read(&second)?;
    fs::remove_file(&second)?;
    Running::start(new, "restore scans")?.wait_to_hear("--accept-loss")?;
    Ok((second, intact))
}

fn with_three_objects(store: &Path) -> Result<Cluster> {
    let old = start(store)?;
    upload_numbers(&old, "scans", 3).map(|()| old)
}

#[test]
fn a_repeated_restore_keeps_its_plan_though_its_source_goes_on() -> Result<()> {
    let store = tempfile::tempdir()?;
    let (old, mut new) = (with_three_objects(store.path())?, start(store.path())?);
    let (second, intact) = stop_halfway(store.path(), &new)?;
    new.kill(1)?;
    fs::write(second, intact)?;
    feed(&mut command(&old, "produce scans"), "4\n")?;
    wait_for_objects(&old, "scans", 4)?;

    new.restart(1)?;
    let told = ask(&new, "restore scans")?;

    assert_eq!(told["partitions"], serde_json::json!([{ "start": 0, "end": 3 }]));
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    old.finish().and(new.finish())
}

#[test]
fn a_restore_keeps_what_it_has_copied_of_a_source_that_is_deleted_and_names_the_rest() -> Result<()>
{
    let store = tempfile::tempdir()?;
    let (old, new) = (with_three_objects(store.path())?, start(store.path())?);
    let (second, _) = stop_halfway(store.path(), &new)?;
    say(&old, "topic delete scans")?;
    wait_until("the purge", || !second.parent().is_some_and(Path::exists))?;

    let told = ask(&new, "restore scans --accept-loss")?;

    assert_eq!(told["losses"][0]["offsets"], serde_json::json!({ "start": 1, "end": 3 }));
    assert_eq!(say(&new, "consume scans --until end")?, "1\n");
    old.finish().and(new.finish())
}

#[test]
fn a_restore_keeps_what_its_source_expires_later_and_names_what_that_expires_first() -> Result<()> {
    let store = tempfile::tempdir()?;
    let (old, new) = (with_three_objects(store.path())?, start(store.path())?);
    let first = main_keys(store.path()).remove(0);
    stop_halfway(store.path(), &new)?;
    delete_records(&old, "scans", 2)?;
    wait_until("the sweep", || !first.exists())?;

    let told = ask(&new, "restore scans")?;

    assert_eq!(told["losses"][0]["offsets"], serde_json::json!({ "start": 1, "end": 2 }));
    assert_eq!(say(&new, "consume scans --until end")?, "1\n3\n");
    old.finish().and(new.finish())
}

#[test]
fn a_restore_that_was_promoted_halfway_is_never_called_whole() -> Result<()> {
    let store = tempfile::tempdir()?;
    let (old, new) = (with_three_objects(store.path())?, start(store.path())?);
    stop_halfway(store.path(), &new)?;
    let unforced =
        crate::complaint_of(&mut command(&new, "mirror promote restore-scans --wait 1s"));
    say(&new, "mirror promote restore-scans --force")?;
    feed(&mut command(&new, "produce scans"), "7\n8\n9\n")?;

    let complaint = crate::complaint_of(&mut command(&new, "restore scans"));

    assert!(complaint.contains("before it was restored in full"), "{complaint}");
    assert!(unforced.contains("run its `hawser restore` again"), "{unforced}");
    old.finish().and(new.finish())
}

#[test]
fn a_restore_gives_up_nothing_while_its_share_is_away() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [store, away] = ["store", "away"].map(|it| scratch.path().join(it));
    with_three_objects(&store)?.finish()?;
    let new = start(&store)?;
    let second = main_keys(&store).remove(1);
    let (intact, key) = (fs::read(&second)?, second.strip_prefix(&store)?);
    stop_halfway(&store, &new)?;
    fs::rename(&store, &away).and_then(|()| fs::create_dir_all(&store))?;
    fs::write(away.join(key), intact)?;
    wait_until("the broker to say why it waits", || {
        new.node(1).get("/api/mirrors").is_ok_and(|it| it.contains("See that it is mounted"))
    })?;
    assert!(say(&new, "restore scans --accept-loss").is_err());

    fs::remove_dir_all(&store).and_then(|()| fs::rename(&away, &store))?;
    assert_eq!(ask(&new, "restore scans --accept-loss")?["losses"], serde_json::json!([]));
    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\n3\n");
    new.finish()
}

#[test]
fn a_repeated_restore_names_what_an_earlier_run_has_given_up() -> Result<()> {
    let store = tempfile::tempdir()?;
    with_three_objects(store.path())?.finish()?;
    fs::write(&main_keys(store.path())[1], "damaged")?;
    let new = start(store.path())?;
    // It cannot print its result.
    let mut first = command(&new, "restore scans --accept-loss");
    assert!(!first.stdout(fs::File::create("/dev/full")?).output()?.status.success());

    let output = command(&new, "restore scans").output()?;

    let said = String::from_utf8(output.stderr)?;
    assert!(output.status.success() && said.contains("Given up: offsets 1 to 2"), "{said}");
    new.finish()
}

#[test]
fn a_restore_does_not_choose_between_its_own_topic_and_a_namesake() -> Result<()> {
    let store = tempfile::tempdir()?;
    with_two_objects(store.path())?.finish()?;
    let own = with_three_objects(store.path())?;

    let complaint = crate::complaint_of(&mut command(&own, "restore scans --as copy"));

    assert!(complaint.contains("give one's folder"), "{complaint}");
    say(&own, &format!("restore {} --as copy", folder_of(&own, "scans", true)?))?;
    assert_eq!(say(&own, "consume copy --until end")?, "1\n2\n3\n");
    own.finish()
}

#[test]
fn a_restore_takes_the_last_of_several_changes_of_configs() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_two_objects(store.path())?;
    for (count, bytes) in [(3, 77_777_777), (4, 5555)] {
        say(&old, &format!("topic settings scans --set max.message.bytes={bytes}"))?;
        wait_until("the new configs", || whole_objects(store.path()) == count)?;
    }
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans")?;
    assert!(say(&new, "topic settings scans")?.contains("5555"));
    new.finish()
}

#[test]
fn a_restore_does_not_take_a_folder_that_it_cannot_read_for_an_empty_one() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_two_objects(store.path())?;
    say(&old, "topic grow scans --partitions 2")?;
    feed(&mut command(&old, "produce scans --partition 0"), "3\n")?;
    wait_for_objects(&old, "scans", 3)?;
    old.finish()?;
    // Modes would not stop root. This stands for a folder on a share that is away.
    let first = main_keys(store.path()).remove(0);
    std::os::unix::fs::symlink("away", first.parent().expect("a folder").with_file_name("1"))?;

    let new = start(store.path())?;
    let complaint = crate::complaint_of(&mut command(&new, "restore scans"));
    assert!(complaint.contains("No such file"), "{complaint}");
    new.finish()
}

#[test]
fn a_restore_past_a_lost_object_shows_no_part_of_a_transaction() -> Result<()> {
    let second = |producer| {
        let (id, sequence) = (ProducerId::new(producer), Some(Sequence::ZERO.plus(1)));
        let batch =
            Builder::new().transactional(Stamp { id, epoch: ProducerEpoch::new(0), sequence });
        Some(batch.record(TIME, None, Some(b"credit")).finish())
    };
    // The first spans the lost offset, the second begins there, and the third comes after it.
    let log =
        [record(1), record(2), record(3), second(1), commit(1), second(2), commit(2), commit(3)];
    for keys in [&[""][..], &["", ".head"]] {
        let store = tempfile::tempdir()?;
        upload(store.path(), &log, 0, &Withheld::default())?;
        let lost = main_keys(store.path()).remove(1);
        keys.iter().try_for_each(|it| fs::remove_file(format!("{}{it}", lost.display())))?;
        let cluster = start(store.path())?;
        say(&cluster, "restore scans --accept-loss")?;
        assert_eq!(say(&cluster, "consume scans --until end --format %o")?, "2\n");
        cluster.finish()?;
    }
    Ok(())
}
