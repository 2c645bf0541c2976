//! What `docs/encryption-at-rest.md` says of the object store.

use std::fs;

use anyhow::Result;
use hawser_harness::{ObjectStore, skip, wait_until};

use super::{EARLIEST_LOCAL, TIERED, list_offset, objects, wait_for_objects};
use crate::one_broker;
use crate::shell::{command, feed, say};

const RECORD: &str = "a secret parcel\n";

/// Reads a record back once only the store has it, and returns whether the store's files show it.
fn is_stored_in_the_clear(store: &ObjectStore) -> Result<bool> {
    let cluster = store.serve(one_broker()).start()?;
    say(&cluster, &format!("topic create scans -p 1 {TIERED} --set local.retention.ms=1"))?;
    feed(&mut command(&cluster, "produce scans"), RECORD)?;
    wait_for_objects(&cluster, "scans", 1)?;
    wait_until("the record to leave the disk", || {
        list_offset(&cluster, "scans", EARLIEST_LOCAL).is_ok_and(|start| start == 1)
    })?;
    assert_eq!(say(&cluster, "consume scans --until end")?, RECORD);
    cluster.finish()?;

    let files = objects(&store.folder).into_iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    Ok(files.iter().any(|it| String::from_utf8_lossy(it).contains(RECORD.trim())))
}

#[test]
fn a_bucket_with_default_encryption_serves_history_and_hides_it_and_a_plain_one_shows_it()
-> Result<()> {
    if !hawser_stock::can_install_minio() {
        return skip("the S3 server comes from conda-forge, and `micromamba` is not installed");
    }
    assert!(is_stored_in_the_clear(&ObjectStore::start()?)?);
    assert!(!is_stored_in_the_clear(&ObjectStore::start_encrypting()?)?);
    Ok(())
}
