//! Migrates the disks of `tests/fixtures`, which the earlier releases wrote, in memory.

mod crashes;
mod damage;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use hawser_controller::Store;
use hawser_migrate::{Folder, Outcome};
use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::batch::{Batch, Kind};
use hawser_replication::ProducerState;
use hawser_storage::fs::{Access, FileSystem, MemoryFileSystem};
use hawser_storage::{Inspection, Owner, Recovered, check_owner};
use serde_json::{Value, json};

const FIXTURES: [&str; 4] =
    ["ab53891-stopped", "ab53891-killed", "5c5b1b09-stopped", "upgraded-killed"];
const BROKERS: [u32; 3] = [1, 2, 3];
const CONTROLLER: u32 = 1001;
const WHOLE: Outcome = Outcome::Converted { warnings: Vec::new() };

struct OldDisk {
    fs: MemoryFileSystem,
    owner: Owner,
    /// What a client read from its cluster.
    expected: Value,
}

/// What a broker finds on a disk.
struct Contents {
    recovered: Recovered,
    /// Each partition's batches and gaps.
    logs: BTreeMap<PartitionId, (Vec<Batch>, Vec<Range<Offset>>)>,
}

impl OldDisk {
    fn of(fixture: &str, node: u32) -> Self {
        let (folder, archive) =
            (tempfile::tempdir().unwrap(), format!("tests/fixtures/{fixture}.tar.gz"));
        let unpacked =
            Command::new("tar").args(["xzf", &archive, "-C"]).arg(folder.path()).status();
        assert!(unpacked.unwrap().success());
        let memory = MemoryFileSystem::new();
        for entry in
            fs::read_dir(folder.path().join(format!("cluster/node-{node}/disk-0"))).unwrap()
        {
            let entry = entry.unwrap();
            let file =
                memory.create(entry.file_name().to_str().unwrap(), Access::Buffered).unwrap();
            file.write_at(0, &fs::read(entry.path()).unwrap()).and_then(|()| file.sync()).unwrap();
        }
        memory.sync_folder().unwrap();
        let expected =
            serde_json::from_slice(&fs::read(folder.path().join("expected.json")).unwrap());
        let owner = Owner { cluster: "harbour".into(), node: NodeId::new(node) };
        Self { fs: memory, owner, expected: expected.unwrap() }
    }

    fn migrate(&self) -> Result<Outcome> {
        Folder::lock(Arc::new(self.fs.clone()))?.migrate(&self.owner, &mut |_, _| {})
    }

    fn files(&self) -> BTreeMap<String, Vec<u8>> {
        self.fs
            .list()
            .unwrap()
            .into_iter()
            .map(|it| (it.clone(), self.fs.read(&it).unwrap()))
            .collect()
    }

    fn contents(&self) -> Contents {
        let (inspection, mut logs) =
            (Inspection::of_files(Arc::new(self.fs.clone())).unwrap(), BTreeMap::new());
        for replica in &inspection.recovered.replicas {
            let mut batches = Vec::new();
            let gaps =
                inspection.read(replica, Offset::ZERO, |it| batches.push(it.clone())).unwrap();
            logs.insert(replica.partition, (batches, gaps));
        }
        Contents { recovered: inspection.recovered.clone(), logs }
    }

    /// All that its node would find.
    fn describe(&self) -> String {
        if self.owner.node.get() == CONTROLLER {
            return format!("{:?}", Store::peek(&self.fs, &self.owner).unwrap());
        }
        let Contents { recovered, logs } = self.contents();
        format!("{recovered:?} {logs:?}")
    }
}

/// As `fixture.py` lists them.
fn records(batches: &[Batch], start: Offset) -> Value {
    let (mut all, text) =
        (Vec::new(), |it: Option<&[u8]>| it.map(|it| String::from_utf8_lossy(it).into_owned()));
    for batch in batches.iter().filter(|it| !matches!(it.header.contents.kind, Kind::Marker { .. }))
    {
        for record in batch.records().unwrap().iter().filter(|it| it.offset >= start) {
            all.push(json!([
                record.offset.get(),
                record.timestamp.get(),
                text(record.key),
                text(record.value)
            ]));
        }
    }
    all.into()
}

#[test]
fn every_disk_of_both_earlier_releases_has_each_record_at_its_offset() {
    for (fixture, node) in FIXTURES.into_iter().flat_map(|it| BROKERS.map(|node| (it, node))) {
        let disk = OldDisk::of(fixture, node);

        assert_eq!(disk.migrate().unwrap(), WHOLE, "{fixture}");

        let Contents { recovered, logs } = disk.contents();
        assert!(!recovered.lossy && !recovered.damaged_end);
        assert_eq!(recovered.closed_by.is_some(), fixture.ends_with("stopped"));
        let mut found = Vec::new();
        for replica in recovered.replicas {
            let (batches, gaps) = &logs[&replica.partition];
            assert!(gaps.is_empty() && !replica.lost_tail);
            assert!(ProducerState::restore(&replica.state.unwrap().saved).unwrap().is_some());
            found.push(records(batches, replica.start));
        }
        for (partition, expected) in disk.expected["read_uncommitted"].as_object().unwrap() {
            assert!(found.contains(expected), "{partition} on broker {node} of {fixture}");
        }
    }
}

#[test]
fn a_second_migration_changes_no_file() {
    for node in [1, CONTROLLER] {
        let disk = OldDisk::of("upgraded-killed", node);
        disk.migrate().unwrap();
        let before = disk.files();

        assert_eq!(disk.migrate().unwrap(), Outcome::AlreadyCurrent);

        assert!(disk.files() == before);
    }
}

#[test]
fn a_disk_that_is_in_use_or_another_nodes_is_refused_untouched() {
    for node in [1, CONTROLLER] {
        let mut disk = OldDisk::of("ab53891-stopped", node);
        let (before, claim) = (disk.files(), disk.fs.lock().unwrap());
        assert!(disk.migrate().is_err());
        drop(claim);
        disk.owner.node = NodeId::new(7);

        assert!(disk.migrate().unwrap_err().to_string().contains("belongs to node"));

        assert!(disk.files() == before);
    }
}

#[test]
fn a_disk_with_too_little_space_is_refused_untouched_and_three_mib_are_enough() {
    for fixture in FIXTURES {
        let disk = OldDisk::of(fixture, 1);
        let before = disk.files();
        disk.fs.set_capacity(Some(disk.fs.used_bytes()));

        assert!(Folder::lock(Arc::new(disk.fs.clone())).unwrap().check(&disk.owner).is_err());
        assert!(disk.migrate().unwrap_err().to_string().contains("3 MiB more free space"));

        let refusal = check_owner(Arc::new(disk.fs.clone()), &disk.owner).unwrap_err();
        assert!(refusal.to_string().contains("hawser migrate") && disk.files() == before);
        disk.fs.set_capacity(Some(disk.fs.used_bytes() + (3 << 20)));
        assert_eq!(disk.migrate().unwrap(), WHOLE);
    }
}

#[test]
fn a_check_changes_no_file_and_a_migration_none_that_is_somebody_elses() {
    const FOREIGN: [&str; 6] = [
        "terraform.state",
        "notes.journal",
        "2027.journal",
        "index",
        "a-1.segment",
        "00000001.journal.bak",
    ];
    for node in [1, CONTROLLER] {
        let disk = OldDisk::of("upgraded-killed", node);
        FOREIGN.iter().for_each(|name| drop(disk.fs.create(name, Access::Buffered)));
        let before = disk.files();

        Folder::lock(Arc::new(disk.fs.clone())).unwrap().check(&disk.owner).unwrap();
        assert!(disk.files() == before);

        assert_eq!(disk.migrate().unwrap(), WHOLE);
        assert!(FOREIGN.iter().all(|&name| disk.files().contains_key(name)));
    }
}
