//! Tiered storage in a folder, with nothing installed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use hawser_harness::wait_until;

use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

fn objects(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|it| if it.is_dir() { objects(&it) } else { vec![it] }).collect()
}

#[test]
fn verify_names_a_damaged_or_missing_object_and_a_deleted_topic_leaves_none() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let store = scratch.path().join("history");
    let cluster = one_broker().set("tiering.url", format!("file://{}", store.display())).start()?;
    say(
        &cluster,
        "topic create scans --partitions 1 --set remote.storage.enable=true --set segment.ms=100",
    )?;
    for round in 1..=2 {
        feed(&mut command(&cluster, "produce scans"), numbers(0..1))?;
        wait_until("an upload", || {
            ask(&cluster, "verify scans").is_ok_and(|it| it["objects"] == round)
        })?;
    }

    let oldest = objects(&store).into_iter().min().expect("there are two");
    let intact = fs::read(&oldest)?;
    let (cut, flipped) = (&intact[..intact.len() - 1], !intact[intact.len() - 1]);
    for (bytes, finding) in [
        (Some([cut, &[flipped]].concat()), "checksum"),
        (Some(cut.to_vec()), "cut short"),
        (None, "missing"),
    ] {
        bytes.map_or_else(|| fs::remove_file(&oldest), |it| fs::write(&oldest, it))?;
        let output = command(&cluster, "verify").output()?;
        let (said, key) = (String::from_utf8(output.stdout)?, oldest.strip_prefix(&store)?);
        assert_eq!(output.status.code(), Some(2));
        assert!(said.contains(finding) && said.contains(&*key.to_string_lossy()), "{said}");
    }

    say(&cluster, "topic delete scans")?;
    wait_until("the objects to go", || objects(&store).is_empty())?;
    cluster.finish()
}
