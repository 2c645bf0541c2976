//! Whose a disk is, and what opening it costs.

use std::sync::Arc;

use hawser_model::{DiskId, NodeId, Now};
use hawser_storage::fs::{FileSystem, MemoryFileSystem};
use hawser_storage::{Disk, OpenError, Options, Owner, Recovered, check_owner};

use crate::rig::{PLACES, Rig, owner, quiet};

fn open(fs: &MemoryFileSystem, owner: &Owner, id: u64) -> Result<Recovered, OpenError> {
    let opened =
        Disk::open(Arc::new(fs.clone()), owner, DiskId::new(id), Options::tiny(), Now::default());
    opened.map(|(_, recovered)| recovered)
}

fn contents(fs: &MemoryFileSystem) -> Vec<(Vec<u8>, String)> {
    fs.list().unwrap().into_iter().map(|name| (fs.read(&name).unwrap(), name)).collect()
}

#[test]
fn a_disk_keeps_its_identity_until_it_is_emptied() {
    let fs = MemoryFileSystem::new();
    assert_eq!(open(&fs, &owner(), 1).unwrap().disk, DiskId::new(1));
    assert_eq!(open(&fs, &owner(), 2).unwrap().disk, DiskId::new(1));
    fs.wipe();
    assert_eq!(open(&fs, &owner(), 3).unwrap().disk, DiskId::new(3));
}

#[test]
fn another_nodes_or_clusters_disk_is_refused_and_left_untouched() {
    let mut rig = Rig::new();
    rig.append(0..10);
    rig.memory.crash();
    let before = contents(&rig.memory);

    for other in
        [Owner { node: NodeId::new(2), ..owner() }, Owner { cluster: "dock".into(), ..owner() }]
    {
        assert!(matches!(check_owner(&rig.memory, &other), Err(OpenError::Refused(_))));
        assert!(matches!(open(&rig.memory, &other, 2), Err(OpenError::Refused(_))));
    }

    assert!(check_owner(&rig.memory, &owner()).is_ok());
    assert!(contents(&rig.memory) == before);
}

#[test]
fn a_disk_in_use_is_refused() {
    let rig = Rig::new();
    assert!(matches!(open(&rig.memory, &owner(), 2), Err(OpenError::Refused(_))));
}

#[test]
fn a_newer_format_is_refused() {
    let mut rig = Rig::new();
    let mut checkpoint = rig.memory.read("a.checkpoint").unwrap();
    checkpoint[12] += 1;
    let size = u64::from_le_bytes(checkpoint[16..24].try_into().unwrap()) as usize;
    let sum = crc_fast::crc32_iscsi(&checkpoint[12..24 + size]);
    checkpoint[8..12].copy_from_slice(&sum.to_le_bytes());
    rig.overwrite("a.checkpoint", 0, &checkpoint);

    assert!(matches!(rig.try_restart(), Err(OpenError::Refused(why)) if why.contains("format 3")));
}

#[test]
fn the_work_of_recovery_does_not_grow_with_the_log() {
    for place in PLACES {
        let operations_to_recover = |batches: u64| {
            let mut rig = Rig::keeping_in(place, quiet());
            (0..batches / 10).for_each(|n| rig.append(10 * n..10 * n + 10));
            rig.save(batches, b"state");
            rig.checkpoint();
            let before = rig.memory.operations();
            rig.restart();
            rig.memory.operations() - before
        };
        assert!(operations_to_recover(10_000) <= operations_to_recover(1000) + 10);
    }
}
